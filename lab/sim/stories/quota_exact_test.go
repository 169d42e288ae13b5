package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) trimAtTheQuota() {
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
}

// takeOffsets has a neighbour take so many thousands of offsets.
func (s *story) takeOffsets(stream string, thousands int) {
	for range thousands {
		events := make([]string, 1000)
		for i := range events {
			events[i] = s.client.Unique()
		}
		s.client.Append(stream, events...).Must()
	}
}

func TestAQuotaTrimsNothingThatFitsAndOtherwiseAboutASixteenth(t *testing.T) {
	const under, over, least = quotaEvents * 90 / 100, quotaEvents * 105 / 100, quotaEvents * 91 / 100
	recount := func(s *story) { s.client.Delete("busy/other", nil).Must() }
	restart := func(s *story) {
		s.Run(time.Minute) // Until there are checkpoints.
		for _, n := range s.Nodes {
			n.Restart()
			s.Run(10 * time.Second)
		}
	}
	neighbour := func(s *story) { s.takeOffsets(orders, 30) }
	jump := func(s *story) {
		s.until(s.raiseFloor().IsFinal)
	}
	nothing := func(*story) {}
	for name, c := range map[string]struct {
		shards, streams int
		before, between func(*story)
	}{
		"a neighbour and a recount":     {1, 1, neighbour, recount},
		"a neighbour and restarts":      {1, 1, neighbour, restart},
		"a jump in offsets":             {1, 1, jump, recount},
		"a write or two in each shard":  {256, over, nothing, nothing},
		"many shards, with all of that": {16, 40, func(s *story) { jump(s); neighbour(s) }, func(s *story) { restart(s); recount(s) }},
	} {
		t.Run(name, func(t *testing.T) {
			s, sent := begin(t, sim.Config{Shards: c.shards}), 0
			fillTo := func(count int) (left int) {
				var burst []*sim.Op
				for ; sent < count; sent++ {
					burst = append(burst, s.appendKilobyte(fmt.Sprint("busy/", sent%c.streams)))
				}
				for _, op := range burst {
					op.Must()
				}
				s.Run(10 * time.Second)
				for i := range c.streams {
					left += len(s.client.Read(fmt.Sprint("busy/", i)))
				}
				return left
			}
			s.trimAtTheQuota()
			c.before(s)
			fillTo(under)
			c.between(s)
			left := fillTo(under)
			s.expect(left == under, "under the quota, %d of %d events are left", left, under)
			left = fillTo(over)
			s.expect(least <= left && left <= quotaEvents, "over the quota, %d of %d events are left", left, over)
		})
	}
}

// strandABatch half fills the namespace, and leaves its writer a batch that was never committed.
func (s *story) strandABatch(bytes uint64) {
	s.appendKilobytes("busy/kept", quotaEvents/2)
	writer := s.Writer(0)
	for _, n := range s.Nodes {
		if n != writer {
			n.Pause()
		}
	}
	s.Dial(writer).Send(&api.Request{Write: &api.Write{Producer: 7, Sequence: 1, Floor: 1, Name: "busy/lost", Events: [][]byte{make([]byte, bytes)}}})
	s.Run(100 * time.Millisecond)
	for _, n := range s.Nodes {
		n.Kill()
	}
	for _, n := range s.Nodes {
		if n != writer {
			n.Start()
		}
	}
	s.appendKilobytes("busy/kept", 10)
	s.Run(time.Minute)
	writer.Start()
	s.RunUntil(5*time.Minute, func() bool { return s.Writer(0) == writer })
	s.Run(10 * time.Second)
}

func TestAQuotaRefusesNothingForEventsThatWereNeverCommitted(t *testing.T) {
	s := begin(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.strandABatch(*quotaBytes * 48 / 100)
	err := s.appendKilobyte("busy/kept").Wait().Err
	s.expect(err == nil, "at 55%% of the quota, an append gives %v", err)
}

func TestAQuotaTrimsNothingForEventsThatWereNeverCommitted(t *testing.T) {
	s := begin(t, sim.Config{})
	s.trimAtTheQuota()
	s.strandABatch(*quotaBytes * 3 / 4)
	left := len(s.client.Read("busy/kept"))
	s.expect(left == quotaEvents/2+10, "%d events are left", left)
}

func TestAQuotaCountsTheFirstWritesAfterAPause(t *testing.T) {
	const shards = 64
	s := begin(t, sim.Config{Shards: shards})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 45_000}, Confirm: true})
	for i := range 2 * shards {
		s.takeOffsets(fmt.Sprint("other/", i), 1)
	}
	s.Run(5 * time.Minute)
	stored := 0
	for i := range 2 * shards {
		if s.client.Append(fmt.Sprint("busy/", i), fmt.Sprintf("%-50000s", s.client.Unique())).Wait().Err == nil {
			stored++
		}
		s.Run(300 * time.Millisecond)
	}
	s.expect(stored >= 3 && stored <= 5, "%d events were stored, of which four fill the quota", stored)
}

// Each recount is over before the next deletion, and out of date by the next report.
func TestAQuotaTrimsThoughEachQuickRecountIsSoonOutOfDate(t *testing.T) {
	s := begin(t, sim.Config{})
	s.trimAtTheQuota()
	s.Every(100*time.Millisecond, func() { s.client.Delete("busy/"+s.client.Unique(), nil) })
	for range 5 {
		s.appendKilobytes("busy/big", 2*quotaEvents)
		s.Run(4 * time.Second)
		left := len(s.client.Read("busy/big"))
		s.expect(left <= quotaEvents && left >= quotaEvents*91/100, "%d events are left", left)
	}
}

func TestNamespacesThatStayOverTheirQuotasKeepNoOtherFromTrimming(t *testing.T) {
	s := begin(t, sim.Config{})
	for i := range 6 {
		prefix := fmt.Sprint("a", i, "/")
		s.SetNamespace(&api.SetNamespaceRequest{Prefix: prefix, QuotaBytes: new(uint64(100)), WhenFull: api.WhenFull_TRIM, Confirm: true})
		s.appendKilobytes(prefix+"large", 1)
	}
	s.trimAtTheQuota()
	s.appendKilobytes("busy/big", 2*quotaEvents)
	s.Run(15 * time.Second)
	left := len(s.client.Read("busy/big"))
	s.expect(left <= quotaEvents && left >= quotaEvents*91/100, "%d events are left", left)
}
