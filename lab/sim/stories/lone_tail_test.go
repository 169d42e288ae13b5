package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// After a tail that only the writer had, a cursor at the start of the empty planned epoch passes for a forgotten epoch's.
func TestAWatcherIsGivenNoCursorHalfwayThroughALeap(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, survivor, other := s.cast()
	epoch := s.Epoch(0)
	config := watchFrom(s.client.Append(orders, "before").Must().Response)
	r := &api.Request{Subscribe: &api.Subscribe{Filter: config.Filter, From: config.From, Credit: 1 << 20}}
	call := s.Dial(survivor).Send(r)
	s.Drop(all(from(writer), records))
	s.offer(writer, "stranded")
	s.until(func() bool { return s.tail(writer, epoch) == 2 })
	writer.Terminate()
	s.until(func() bool { return survivor.Map().Shards[0].Planned != nil })
	s.Run(10 * time.Millisecond)
	writer.Reboot()
	other.Reboot()
	s.Heal()
	secondClose := s.Hold(func(m sim.Message) bool {
		return slices.ContainsFunc(m.Seals, func(seal peer.At) bool { return seal.Epoch > epoch })
	})
	s.until(func() bool { return survivor.Map().Shards[0].IsHalfwayThroughLoneLeap() })
	s.Run(100 * time.Millisecond)
	config.From = new(call.Answers[len(call.Answers)-1].Next)
	secondClose.Release()
	s.save("after")
	resumed := s.client.Subscribe(config)
	s.Run(time.Second)
	s.expect(resumed.Resyncs == 0, "a watcher that has missed nothing was told to resync")
	s.expectList(resumed.Events(), "after")
	s.expectList(s.client.Read(orders), "before", "stranded", "after")
}

// The only follower that had the last record comes back with an old disk. The other has accepted no takeover, so there was none.
func TestAHandoversCursorOutlivesAPowerCutBesideAnOldDisk(t *testing.T) {
	if knownbug.Expect(t, "old-disk-makes-a-handovers-cursor-resync", `is said to have lost the records`) {
		return
	}
	s := beginApart(t, sim.Config{})
	writer, restored, behind := s.cast()
	s.save("before")
	s.Run(time.Second)
	old := restored.Disk.Clone()
	s.Drop(all(to(behind), records))
	s.save("last")
	epoch := s.Epoch(0)
	s.dropCloses()
	s.propose(shardmap.Command{Plans: []shardmap.Plan{{Epoch: epoch, Replicas: s.Map().Shards[0].Open().Replicas, Reason: shardmap.FloorRaised}}})
	s.until(func() bool { return writer.Map().IsAhead(0) })
	end := s.Dial(writer).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait().Next
	s.expect(end == 2+shardmap.EpochSkip && s.tail(behind, epoch) == 1, "the story is not staged: the cursor is at %d", end)
	for _, n := range s.Nodes {
		n.Crash()
	}
	restored.Disk = old
	s.Heal()
	s.startAll()
	s.save("after")
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: &end, History: new(uint64)}).Must().Response
	s.expectList(payloads(page.Entries), "after")
}
