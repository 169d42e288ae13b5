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
