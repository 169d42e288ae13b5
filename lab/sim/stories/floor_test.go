package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories the shards skip to a floor, as at the start of a restore. No reader may notice.

const floor = 1 << 50

func (s *story) raiseFloor() *sim.Call {
	s.WaiveLost() // The checkers know only of logs without gaps.
	return s.Repeat(s.Leader(), &api.Admin{RaiseFloorAbove: new(uint64(floor - 1))}, sim.Patience)
}

// expectNoGap wants a stream to read the same forwards, backwards and in a watch, with no word of a loss.
func (s *story) expectNoGap(want ...string) {
	s.t.Helper()
	entries, gaps := s.surviving(orders)
	s.expectList(payloads(entries), want...)
	s.expect(gaps == 0, "a reader met %d losses", gaps)

	var backward []string
	for to := (*uint64)(nil); to == nil || *to > 0; {
		page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), To: to, Backward: true, Limit: 1}).Must().Response
		s.expect(page.Horizon == 0, "the history is said to begin at %d", page.Horizon)
		backward, to = append(payloads(page.Entries), backward...), &page.Next
	}
	s.expectList(backward, want...)

	w := s.resume(sim.Stream(orders), 0)
	s.until(func() bool { return len(w.Entries) >= len(want) })
	s.expectList(w.Events(), want...)
	s.expect(w.Resyncs == 0, "a watcher had to resync")
}

func TestARaisedFloorCostsNoRecordLeaseOrResync(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	events, registry := s.client.Watch(sim.Stream(orders)), s.client.Watch(sim.Service(billing))
	s.client.Keep(s.client.Register(billing, "older", ttl).Must())
	last := s.client.Append(orders, "before").Must().Response
	s.until(s.raiseFloor().IsFinal)

	token := s.client.Register(billing, "newer", time.Hour).Must().Renewal().Incarnation
	s.expect(token > floor, "the fencing token is %d", token)
	s.client.AppendIf(orders, last.Offset+1, "after").Must()
	s.client.AppendIf("new", 0, "first").Must()
	s.until(func() bool { return slices.Contains(events.Events(), "after") })
	s.expect(events.Resyncs+registry.Resyncs == 0, "a watcher had to resync")
	s.expectNoGap("before", "after")

	// Each replica replays across the gap, and then each disk in turn is filled again across it.
	for _, n := range s.Nodes {
		n.Restart()
	}
	for _, n := range s.Nodes {
		s.AwaitCleanStatus()
		replaceDisks(n)
		s.Run(time.Second)
	}
	s.Settle()
	s.expectList(s.client.Discover(billing), "newer", "older")
	s.expectNoGap("before", "after")
}

// The cut-off writer has a record at the first offset that is skipped.
func TestARecordPastTheEndStaysVoidBelowARaisedFloor(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer := s.Writer(0)
	s.strand("stranded")
	s.Isolate(writer)
	s.until(s.raiseFloor().IsFinal)
	s.save("after")
	s.Heal()
	s.Settle()
	s.expect(s.Writer(0) == writer, "the shard has not gone back")
	s.expectNoGap("before", "after")
}

func TestRetentionPassesARaisedFloor(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	seen := s.client.Append(orders, "before").Must().Response.Offset + 1
	s.until(s.raiseFloor().IsFinal)
	s.until(func() bool { return s.Map().Shards[0].Horizon == floor })
	s.save("after")
	w := s.resume(sim.Stream(orders), seen)
	s.until(func() bool { return len(w.Entries) > 0 })
	s.expect(w.Resyncs == 0, "a watcher that had missed nothing had to resync")
	s.AwaitCleanStatus()
}
