//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

func TestTimersFromTwoEpochsAgoAreNotAdopted(t *testing.T) {
	const ttl, awayAfter = 10 * time.Second, 20 * time.Second
	for name, held := range map[string]time.Duration{"the killed writer is back": 0, "it stays down": ttl/2 + awayAfter} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
			registration := s.client.Register(billing, "a", ttl).Must()
			s.Run(ttl / 2)
			timers := s.Hold(func(m sim.Message) bool { return len(m.Timers) > 0 })
			stopped := s.Writer(0)
			stopped.Stop()
			timers.Wait()
			timers.Discard()

			s.client.Renew(registration).Must()
			epoch := s.Epoch(0)
			killed := s.Writer(0)
			killed.Kill()
			s.untilClosed(epoch)
			if held == 0 {
				killed.Start()
			}
			late := timers.Caught[0]
			late.To = s.Writer(0)
			s.Run(100 * time.Millisecond)
			adopted := s.Reached[string(coverage.TimersAdopted)]
			s.Deliver(late)
			s.Run(10 * time.Millisecond)
			s.expect(s.Reached[string(coverage.TimersAdopted)] == adopted, "the timers were adopted")
			stopped.Start()
			took := s.untilGone(billing)
			s.expect(took > held+ttl-time.Second && took < held+ttl+time.Second, "it lived %v after its renewal", took)
		})
	}
}

// Two replicas are a quorum, though the holder can reach neither.
func TestAWriterThatIsCutOffWithAFollowerEvictsNobody(t *testing.T) {
	for name, config := range map[string]sim.Config{"five nodes": {Nodes: 5}, "large": large} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, config)
			shard := s.ShardOf(billing)
			s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
			s.client.Register(billing, "dead", ttl).Must()
			s.Unplug(s.Replicas(shard)[:2]...)
			s.Run(time.Minute)
			s.untilSaid("leases don't run down")

			s.Heal()
			s.Run(2 * ttl)
			s.expectList(s.client.Discover(billing), "live")
		})
	}
}

// The writer misses only far nodes and the leader, and a far one is suspected late.
func TestAWriterThatIsCutOffWithItsPartnersEvictsNobody(t *testing.T) {
	s := begin(t, large)
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	rack := s.Replicas(s.ShardOf(billing))
	partners := s.Map().Partners(rack[0].ID())
	for _, n := range s.Others(slices.Concat(rack, s.Voters())...) {
		if partners[n.ID()] && len(rack) < 6 {
			rack = append(rack, n)
		}
	}
	s.unplug(rack...)
	s.expectList(s.client.Discover(billing), "live")
}
