package calls

import (
	"cmp"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

type service = api.TidelineServer

// All has a row for each rpc of api/tideline.proto.
//
// Of the names in a oneof all but one are empty, so their sum is that one. A whole shard has
// no name, and so needs the right to all of them.
var All = []*Call{
	unary("Append", "POST /v1/append", service.Append, writes((*api.AppendRequest).GetStream)),
	pipeline("AppendPipeline", each((*api.AppendManyRequest).GetAppends, writes((*api.AppendRequest).GetStream))),
	unary("Read", "GET /v1/read", service.Read, reads((*api.ReadRequest).GetStream)).large(),
	unary("ReadLast", "GET /v1/read-last", service.ReadLast, reads((*api.ReadLastRequest).GetStream)).large(),
	unary("ListStreams", "GET /v1/streams", service.ListStreams, reads((*api.ListStreamsRequest).GetPrefix)).large(),
	unary("TrimStream", "POST /v1/trim-stream", service.TrimStream, needs(access.Admin, (*api.TrimStreamRequest).GetStream)),
	unary("DeleteStream", "POST /v1/delete-stream", service.DeleteStream, needs(access.Admin, (*api.DeleteStreamRequest).GetStream)),
	streaming("Watch", "GET /v1/watch", service.Watch, reads(func(r *api.WatchRequest) string {
		return r.GetStream() + r.GetStreams() + r.GetService() + r.GetPrefix() + r.GetValues()
	})),
	pipeline("WatchPipeline", anyToken[*api.WatchManyRequest]), // Each of its watches is a call of Watch.
	pipeline("Standby", anyToken[*api.StandbyRequest]),

	unary("Register", "POST /v1/register", service.Register, writes(serviceOf[*api.RegisterRequest])),
	unary("Renew", "POST /v1/renew", service.Renew, writes((*api.LeaseRequest).GetService)),
	unary("RenewMany", "POST /v1/renew-many", service.RenewMany, renewsMany),
	pipeline("RenewPipeline", renewsMany),
	unary("Update", "POST /v1/update", service.Update, writes(serviceOf[*api.UpdateRequest])),
	unary("Deregister", "POST /v1/deregister", service.Deregister, writes((*api.LeaseRequest).GetService)),
	unary("DrainInstance", "POST /v1/drain-instance", service.DrainInstance, uses((*api.DrainInstanceRequest).GetService)),
	unary("EvictInstance", "POST /v1/evict-instance", service.EvictInstance, uses((*api.EvictInstanceRequest).GetService)),
	unary("Discover", "GET /v1/discover", service.Discover, reads(discovered)).large(),
	streaming("DiscoverPages", "GET /v1/discover-pages", service.DiscoverPages, reads(discovered)),

	unary("SaveCursor", "POST /v1/save-cursor", service.SaveCursor, writes((*api.SaveCursorRequest).GetName)),
	unary("LoadCursor", "GET /v1/load-cursor", service.LoadCursor, reads((*api.LoadCursorRequest).GetName)).large(),

	unary("RaiseFence", "POST /v1/raise-fence", service.RaiseFence, writes(guardedBy)),
	unary("RemoveFence", "POST /v1/remove-fence", service.RemoveFence, writes(guardedBy)),
	unary("ListFences", "GET /v1/fences", service.ListFences, reads((*api.ListFencesRequest).GetPrefix)).large(),

	unary("Put", "POST /v1/put", service.Put, writes((*api.PutRequest).GetKey)),
	unary("Delete", "POST /v1/delete", service.Delete, writes((*api.DeleteRequest).GetKey)),
	unary("Get", "GET /v1/get", service.Get, reads((*api.GetRequest).GetKey)).large(),
	unary("ListValues", "GET /v1/values", service.ListValues, reads((*api.ListValuesRequest).GetPrefix)).large(),

	unary("SetTimer", "POST /v1/set-timer", service.SetTimer, writes((*api.SetTimerRequest).GetStream)),
	unary("CancelTimer", "POST /v1/cancel-timer", service.CancelTimer, writes((*api.CancelTimerRequest).GetStream)),
	unary("ListTimers", "GET /v1/timers", service.ListTimers, reads(func(r *api.ListTimersRequest) string { return r.GetPrefix() + r.GetStream() })).large(),

	unary("Lock", "POST /v1/lock", service.Lock, uses((*api.LockRequest).GetLock)),
	unary("Unlock", "POST /v1/unlock", service.Unlock, writes((*api.LockRequest).GetLock)),
	unary("GetLock", "GET /v1/lock", service.GetLock, reads((*api.GetLockRequest).GetLock)).large(),
	streaming("WatchLock", "GET /v1/watch-lock", service.WatchLock, reads((*api.GetLockRequest).GetLock)),

	// Only a group's definition says which streams it has, so the nodes check the right to those.
	streaming("Consume", "POST /v1/consume", service.Consume, uses((*api.ConsumeRequest).GetGroup)),
	unary("Acknowledge", "POST /v1/acknowledge", service.Acknowledge, writes((*api.AcknowledgeRequest).GetMember)), // That begins with its group's name.
	unary("Groups", "GET /v1/groups", service.Groups, reads(func(r *api.GroupsRequest) string { return r.GetGroup() + r.GetPrefix() })).large(),
	unary("ListPending", "GET /v1/pending", service.ListPending, reads((*api.ListPendingRequest).GetGroup)).large(),
	unary("CreateGroup", "POST /v1/create-group", service.CreateGroup, uses((*api.Group).GetGroup)).large(),
	unary("UpdateGroup", "POST /v1/update-group", service.UpdateGroup, uses((*api.Group).GetGroup)),
	unary("ResetGroup", "POST /v1/reset-group", service.ResetGroup, uses((*api.Group).GetGroup)).large(),
	unary("DeleteGroup", "POST /v1/delete-group", service.DeleteGroup, uses((*api.Group).GetGroup)).large(),
	unary("Parked", "GET /v1/parked", service.Parked, reads((*api.ParkedRequest).GetGroup)).large(),
	unary("RetryParked", "POST /v1/retry-parked", service.RetryParked, uses((*api.ParkedRequest).GetGroup)).large(),
	unary("DiscardParked", "POST /v1/discard-parked", service.DiscardParked, uses((*api.ParkedRequest).GetGroup)).large(),

	unary("SetNamespace", "POST /v1/set-namespace", service.SetNamespace, admins).large(),
	unary("Namespaces", "GET /v1/namespaces", service.Namespaces, func(rights *access.Rights, r *api.NamespacesRequest) error {
		return rights.SeeNamespaces(r.Prefix)
	}).large(),

	// A mark has only offsets, which every session learns from its routes and pings.
	unary("Mark", "GET /v1/mark", service.Mark, anyToken).large(),
	unary("Status", "GET /v1/status", service.Status, monitors),
	streaming("Backup", "", service.Backup, admins),
}

var renewsMany = each((*api.RenewManyRequest).GetLeases, writes((*api.LeaseRequest).GetService))

func serviceOf[R interface{ GetRegistration() *api.Registration }](r R) string {
	return r.GetRegistration().GetService()
}

func discovered(r *api.DiscoverRequest) string { return r.GetService() + r.GetPrefix() }

func guardedBy(r *api.FenceRequest) string { return r.GetStream() + r.GetCursorName() }

func reads[R any](name func(R) string) rule[R]  { return needs(access.Read, name) }
func writes[R any](name func(R) string) rule[R] { return needs(access.Write, name) }

// uses needs the rights to read and to write.
func uses[R any](name func(R) string) rule[R] {
	return func(rights *access.Rights, request R) error {
		return cmp.Or(reads(name)(rights, request), writes(name)(rights, request))
	}
}
