package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// A wrong MTU drops every full packet, and with it all that follows on that connection. Heartbeats and seals
// pass. So the writer reports a longer tail than its followers, and nobody can fetch it.
func TestAWrongMTUCostsUnderASecondOnce(t *testing.T) {
	const mtu = 1400
	s := begin(t, five)
	var longest time.Duration
	for shard := range record.ShardID(len(s.Map().Shards)) {
		s.Every(50*time.Millisecond, func() {
			sent := s.Now()
			s.client.Append(s.NameIn(shard), s.client.Unique()+strings.Repeat("x", mtu)).Then = func(*sim.Op) { longest = max(longest, s.Now()-sent) }
		})
	}
	s.Run(time.Second)
	bad := s.Nodes[0]
	stuckUntil := map[[3]any]time.Duration{}
	s.Drop(func(m sim.Message) bool {
		connection := [3]any{m.From, m.To, m.Lane}
		if m.Weight() > mtu && (m.From == bad || m.To == bad) && s.Now() > stuckUntil[connection] {
			stuckUntil[connection] = s.Now() + 500*time.Millisecond // Then it is dialled again.
		}
		return s.Now() <= stuckUntil[connection]
	})
	// So the writer's answer to a seal comes before the second follower's.
	s.delay(2*time.Millisecond, func(m sim.Message) bool { return len(m.Sealed) > 0 && m.From != bad })
	s.Run(4 * time.Second)
	atMost(s, "the longest wait at first", longest, time.Second)
	longest = 0
	s.Run(20 * time.Second)
	atMost(s, "the longest wait afterwards", longest, calmWait)
}

// A longer route delays every ping, as a queue does. If it were taken for one, repair would crawl for good.
func TestRepairDoesNotYieldToDistance(t *testing.T) {
	s := begin(t, sim.Config{})
	longer := s.delay(10*time.Millisecond, anything)
	s.Run(10 * time.Second)
	_, _, away := s.cast()
	away.Pause()
	longer.Release()
	lost := s.Drop(to(away))
	s.delay(10*time.Millisecond, anything)
	for range 40 {
		s.save(s.client.Unique() + strings.Repeat("x", 100<<10))
	}
	s.Run(5 * time.Second)
	lost.Release()
	away.Resume()
	s.Run(5 * time.Second)
	s.expect(away.Status().RepairBacklog == 0, "%d records are still to be copied", away.Status().RepairBacklog)
}
