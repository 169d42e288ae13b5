package test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

// worstRequests has, for each call, the request that makes a node hold most, given the state that crowd makes.
func worstRequests() map[string]proto.Message {
	long := strings.Repeat("x", 60<<10)
	large := &api.AppendRequest{Stream: "app/refused", Events: [][]byte{make([]byte, 256<<10)}, IfLast: new("")}
	renewals := &api.RenewManyRequest{Leases: slices.Repeat([]*api.LeaseRequest{{Service: "app/ "}}, api.MaxManyRequests)}
	lease := &api.LeaseRequest{Service: "app/service", Instance: "none", Incarnation: 1}
	registration := &api.Registration{Service: "app/other", Instance: "a", Incarnation: 1, Endpoint: long}
	everyService := &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{Prefix: "app/"}}
	fence := &api.FenceRequest{Guards: &api.FenceRequest_Stream{Stream: "app/fenced"}, Fence: &api.FencingToken{Lock: "app/lock", Token: 1}, Force: true}
	parked := &api.ParkedRequest{Group: "app/idle", Force: true}
	everyStream := &api.WatchRequest{Source: &api.WatchRequest_Streams{Streams: "app/"}, Since: "oldest"}
	watches := new(api.WatchManyRequest)
	for id := range uint64(100) {
		watches.Changes = append(watches.Changes, &api.WatchManyRequest_Change{Id: id, Start: everyStream, Credit: 1 << 30})
	}
	return map[string]proto.Message{
		"Append":         large,
		"AppendPipeline": &api.AppendManyRequest{Appends: slices.Repeat([]*api.AppendRequest{{Stream: "app/ "}}, api.MaxManyRequests)},
		"Read":           &api.ReadRequest{Source: &api.ReadRequest_Stream{Stream: "app/large/0"}},
		"ReadLast":       &api.ReadLastRequest{Stream: "app/large/0", Count: 1000},
		"ListStreams":    &api.ListStreamsRequest{Prefix: "app/", Limit: api.MaxListedStreams},
		"TrimStream":     &api.TrimStreamRequest{Stream: "app/refused", Before: long},
		"DeleteStream":   &api.DeleteStreamRequest{Stream: "app/deleted", Force: true},
		"Watch":          everyStream,
		"WatchPipeline":  watches,
		"Standby":        &api.StandbyRequest{Node: long},
		"Register":       &api.RegisterRequest{Registration: registration, IfAbsent: true},
		"Renew":          lease,
		"RenewMany":      &api.RenewManyRequest{Leases: slices.Repeat([]*api.LeaseRequest{lease}, api.MaxManyRequests)},
		"RenewPipeline":  renewals,
		"Update":         &api.UpdateRequest{Registration: registration},
		"Deregister":     lease,
		"DrainInstance":  &api.DrainInstanceRequest{Service: "app/service", Instance: "none"},
		"EvictInstance":  &api.EvictInstanceRequest{Service: "app/service", Instance: "none"},
		"Discover":       everyService,
		"DiscoverPages":  everyService,
		"SaveCursor":     &api.SaveCursorRequest{Name: "app/values/0", Cursor: long, Revision: new(uint64(0))},
		"LoadCursor":     &api.LoadCursorRequest{Name: "app/values/0"},
		"RaiseFence":     fence,
		"RemoveFence":    fence,
		"ListFences":     &api.ListFencesRequest{Prefix: "app/"},
		"Put":            &api.PutRequest{Key: "app/values/0", Data: &api.PutRequest_Text{Text: long}, Revision: new(uint64(0))},
		"Delete":         &api.DeleteRequest{Key: "app/values/0", Revision: new(uint64(0))},
		"Get":            &api.GetRequest{Key: "app/values/0"},
		"ListValues":     &api.ListValuesRequest{Prefix: "app/"},
		"SetTimer":       &api.SetTimerRequest{Stream: "app/timed", Id: "a", When: &api.SetTimerRequest_AfterMs{AfterMs: 3_600_000}, Data: make([]byte, api.MaxTimerBytes), Force: true},
		"CancelTimer":    &api.CancelTimerRequest{Stream: "app/timed", Id: "none"},
		"ListTimers":     &api.ListTimersRequest{Source: &api.ListTimersRequest_Prefix{Prefix: "app/"}, Limit: api.MaxListedTimers},
		"Lock":           &api.LockRequest{Lock: "app/lock"},
		"Unlock":         &api.LockRequest{Lock: "app/lock", Ticket: "none", Token: 1},
		"GetLock":        &api.GetLockRequest{Lock: "app/lock"},
		"WatchLock":      &api.GetLockRequest{Lock: "app/lock"},
		"Consume":        &api.ConsumeRequest{Group: "app/busy", Streams: new("app/large/"), TtlMs: 60_000},
		"Acknowledge":    &api.AcknowledgeRequest{Member: "app/busy#none", Ids: make([]uint64, 30<<10)},
		"Groups":         &api.GroupsRequest{Source: &api.GroupsRequest_Prefix{Prefix: "app/"}},
		"ListPending":    &api.ListPendingRequest{Group: "app/idle"},
		"CreateGroup":    &api.Group{Group: "app/idle", Streams: new("app/small/"), From: "now"},
		"UpdateGroup":    &api.Group{Group: "app/idle", ParkAfter: 1, Force: true},
		"ResetGroup":     &api.Group{Group: "app/idle", From: "now", Force: true},
		"DeleteGroup":    &api.Group{Group: "app/crowded"},
		"Parked":         parked,
		"RetryParked":    parked,
		"DiscardParked":  parked,
		"SetNamespace":   &api.SetNamespaceRequest{Prefix: "other/", Rate: new(uint64(1)), Force: true},
		"Namespaces":     &api.NamespacesRequest{},
		"Mark":           &api.MarkRequest{},
		"Status":         &api.StatusRequest{Shards: true},
		"Backup":         &api.BackupRequest{Format: api.BackupFormat},
	}
}

func TestEveryCallHasAWorstRequest(t *testing.T) {
	worst := worstRequests()
	for _, kind := range calls.All {
		if proto.MessageName(worst[path.Base(kind.Method)]) != proto.MessageName(kind.NewRequest()) {
			t.Errorf("%s has no case in worstRequests", kind.Method)
		}
	}
}
