package stories

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a recovery leaves it to the operator whether events are removed.

func (s *story) confirmRecovery() {
	s.t.Helper()
	if recovery := s.Leader().Status().UnconfirmedRecovery; recovery != 0 {
		s.order(&api.Admin{ConfirmRecovery: recovery})
	}
	s.confirmState()
}

// unsureTrims returns each as its stream, and the offset below which it asked to remove events.
func (s *story) unsureTrims() (trims []string) {
	for from := uint64(0); ; {
		command := &api.Command{Operation: api.OpUnsureTrims, Args: binary.AppendUvarint(nil, from)}
		page := s.client.LookupWith(0, &api.Lookup{Filter: &api.Filter{}, Command: command}).Must().Response
		for _, e := range page.Entries {
			before, _ := binary.Uvarint(e.Data)
			trims = append(trims, fmt.Sprint(e.Name, " ", before))
		}
		if from = page.Revision; from == 0 {
			return trims
		}
	}
}

// Only the lost nodes knew that the events were to stay.
func TestStaleSettingsDropNoEventUntilTheRecoveryIsConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		stale    *api.SetNamespaceRequest
		maxBytes uint64
	}{
		"a retention": {stale: &api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 20_000}, Confirm: true}},
		"a quota":     {stale: &api.SetNamespaceRequest{QuotaBytes: new(uint64(10_000)), WhenFull: api.WhenFull_TRIM, Confirm: true}},
		"a limit":     {stale: &api.SetNamespaceRequest{WhenFull: api.WhenFull_TRIM, Confirm: true}, maxBytes: 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.SetNamespace(c.stale)
			s.Run(2 * time.Second)
			survivor := s.Others(s.Leader(), s.Writer(0))[0]
			s.Drop(func(m sim.Message) bool {
				if m.To == survivor {
					m.Raft, m.RaftStatus, m.Map = nil, nil, nil
				}
				return false
			})
			keep := &api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_Forever{Forever: true}, QuotaBytes: new(uint64), WhenFull: api.WhenFull_REFUSE}
			s.repeat(s.Leader(), &api.Admin{SetNamespace: &api.NamespaceChange{Id: 1, Revision: new(uint64(1)), Request: keep}})
			for range 50 {
				s.appendKilobyte(orders).Must()
			}
			s.Run(time.Second)
			s.expect(survivor.Map().TableRevision < s.Map().TableRevision, "the survivor's map is not stale")
			s.rebuildFrom(survivor)
			survivor.Volume.MaxBytes = c.maxBytes

			s.expectCode(s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{Hold: s.Map().UnconfirmedRecovery(), ReleaseHold: true}}), api.Code_INVALID)
			s.Leader().Restart()
			s.Run(90 * time.Second)
			s.expect(s.Map().Shards[0].Aged == 0, "the events below %d are given up", s.Map().Shards[0].Aged)
			s.confirmRecovery()
			s.RunUntil(time.Minute, func() bool { return s.Map().Shards[0].Horizon > 0 })
		})
	}
}

func TestALateConfirmationDoesNotCoverTheNextRecovery(t *testing.T) {
	s := begin(t, sim.Config{})
	s.rebuildFrom(s.Nodes[0])
	late := &api.Admin{ConfirmRecovery: s.Leader().Status().UnconfirmedRecovery}
	s.rebuildFrom(s.Nodes[0])
	s.expectRefused(s.Leader(), late, "recovered again")
	s.confirmRecovery()
	s.confirmLocks()
	s.expect(len(s.Map().Pins) == 0 && len(s.Leader().Status().Advice) == 0, "something still waits for a confirmation")
}

func TestAnUnsureTrimIsListedUntilItIsRepeated(t *testing.T) {
	s := begin(t, sim.Config{PackRecords: 3})
	s.save("first", "second")
	s.client.Append("secrets", "old").Must()
	survivor, _ := s.deposeWith(
		&api.Write{Name: orders, Command: &api.Command{Operation: api.OpTrimStream, Args: binary.AppendUvarint(nil, 1)}},
		&api.Write{Name: "secrets", Command: &api.Command{Operation: api.OpDeleteStream}})
	s.rebuildFrom(survivor)
	s.replaceEveryDisk()
	s.expectList(s.unsureTrims(), "orders 1", "secrets 5")

	s.client.Trim("secrets", 5).Must()
	s.expectList(s.unsureTrims(), "orders 1")
	s.untilPurged("secrets", 5)
}

func TestUnsureChangesOfGroupsAndFencesAreListedUntilTheyAreRepeated(t *testing.T) {
	s := begin(t, sim.Config{})
	listed := func() (changes []string) {
		for from := uint64(0); ; {
			command := &api.Command{Operation: api.OpUnsureChanges, Args: binary.AppendUvarint(nil, from)}
			page := s.client.LookupWith(0, &api.Lookup{Filter: &api.Filter{}, Command: command}).Must().Response
			for _, e := range page.Entries {
				changes = append(changes, fmt.Sprintf("%s %d %s", e.Name, e.Data[0], e.Data[1:]))
			}
			if from = page.Revision; from == 0 {
				return changes
			}
		}
	}
	fence := func(ofCursor, remove bool) *api.Write {
		return &api.Write{Name: "reports", Fence: &api.Fence{Lock: "job", Token: 50}, FenceChange: &api.FenceChange{Remove: remove, OfCursor: ofCursor}}
	}
	change := func(operation, name string, start uint64) *api.Write {
		g := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: name, Streams: orders, Start: []uint64{1}})
		args, _ := (&api.GroupDefinition{Name: name, Streams: orders, Generation: g.Generation, Start: []uint64{start}}).MarshalVT()
		return &api.Write{Name: name, Command: &api.Command{Operation: operation, Args: args}}
	}
	s.save("first", "second")
	s.client.Write(fence(false, false)).Must()
	s.client.Write(fence(true, false)).Must()
	deletion := change(api.OpDeleteGroup, "deleted", 1)
	writes := []*api.Write{deletion, change(api.OpResetGroup, "forwards", 2), change(api.OpResetGroup, "backwards", 0), fence(false, true), fence(true, true)}
	survivor, epoch := s.Writer(0), s.Epoch(0)
	caller := s.NewGatewayOf(survivor)
	s.Run(50 * time.Millisecond)
	s.Isolate(survivor)
	for _, w := range writes {
		caller.WriteAsIs(w)
	}
	s.untilClosed(epoch)
	s.rebuildFrom(survivor)
	want := []string{
		fmt.Sprintf("deleted %d ", api.UnsureGroupDeletion), fmt.Sprintf("forwards %d ", api.UnsureGroupReset),
		fmt.Sprintf("reports %d job", api.UnsureStreamFenceRemoval), fmt.Sprintf("reports %d job", api.UnsureCursorFenceRemoval),
	}
	s.expectList(listed(), want...)

	s.confirmRecovery()
	s.client.Write(&api.Write{Name: deletion.Name, Command: deletion.Command}).Must()
	s.client.Write(fence(true, true)).Must()
	s.expectList(listed(), want[1:3]...)
}
