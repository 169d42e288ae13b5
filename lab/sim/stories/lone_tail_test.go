package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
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
