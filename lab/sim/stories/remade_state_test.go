package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/lab/sim"
)

// These stories lose every checkpoint of a log from which records have been purged.

func (s *story) remakeState() {
	s.t.Helper()
	s.WaiveLost()
	s.loseEveryCheckpointOfOldEpochs()
	s.untilSaid("every copy", "accept-loss")
	s.expectStopped()
	s.acceptLoss()
	s.Settle()
}

func (s *story) expectLeft(stream string, events ...string) {
	s.t.Helper()
	conn, left := s.Dial(s.Writer(0)), []*api.Entry(nil)
	for next := uint64(0); ; {
		page := conn.Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(stream), From: new(next)}}).Wait()
		if left = append(left, page.Entries...); page.Code == api.Code_OK && page.Next >= page.End {
			break
		}
		s.expect(max(page.Next, page.Horizon) > next, "a scan from %d was answered %v", next, page)
		next = max(page.Next, page.Horizon)
	}
	s.expectList(payloads(left), events...)
}

func TestEventsBetweenPurgesOutlastEveryCheckpoint(t *testing.T) {
	s := begin(t, sim.Config{})
	var kept []string
	for i := range 20 {
		s.client.Append("other", s.client.Unique(), s.client.Unique()).Must()
		kept = append(kept, s.closeEpochs(1+i%2)...)
		if i == 10 {
			s.client.Register(billing, "old", time.Hour).Must()
		}
	}
	s.client.Delete("other", nil).Must()
	s.untilPurged("other", history.Unbounded)
	kept = append(kept, s.closeEpochs(8)...)
	s.remakeState()
	s.expectLeft(orders, kept...)
	s.expectList(s.client.Discover(billing), "old")
	s.expectError(s.client.AppendIf(orders, 0, "begun again"), clientcore.ErrConflict)

	kept = append(kept, s.closeEpochs(8)...)
	s.loseEveryCheckpointOfOldEpochs()
	s.acceptUntilServed()
	s.expectLeft(orders, kept...)
}

// The default namespace's retention has passed the trim's record, and the disks still have its events.
func TestATrimOutlastsEveryCheckpointAndTheDefaultRetention(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "ledger/", Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	for _, n := range s.Nodes {
		n.Volume.PutsOffDrops = true
	}
	s.save("ages out")
	for i := range 4 {
		s.client.Append("ledger/a", fmt.Sprint(i)).Must()
	}
	s.client.Trim("ledger/a", 3).Must()
	s.closeEpochs(8)
	s.until(func() bool { return s.Map().Floors(0).Of(nil) > 6 })
	s.remakeState()
	s.expectLeft("ledger/a", "2", "3")
}
