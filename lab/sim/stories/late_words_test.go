package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// runAmid runs the cluster while copies of old messages keep arriving, as from a queue that a cut has left behind.
func (s *story) runAmid(late []sim.Message, length time.Duration) {
	const gap = 20 * time.Millisecond
	for range length / gap {
		s.deliver(late, anything)
		s.Run(gap)
	}
}

// strangersTo returns the nodes that share no shard with one.
func (s *story) strangersTo(n *sim.Node) []*sim.Node {
	partners := s.Map().Partners(n.ID())
	strangers := slices.DeleteFunc(s.Others(n), func(other *sim.Node) bool { return partners[other.ID()] })
	s.expect(len(strangers) > 0, "every node is a partner")
	return strangers
}

func TestLateMessagesFromANodeThatSharesNoShardCostNoLease(t *testing.T) {
	const ttl = time.Second
	s := begin(t, sim.Config{Nodes: 9, Shards: 1})
	writer := s.Writer(0)
	strangers := s.strangersTo(writer)
	with := strangers[len(strangers)-1]
	holder := s.machines(1, ttl, 0)[0]
	sent := s.overhear(all(from(with), to(writer), heartbeats))
	s.Run(3 * ttl)
	s.Isolate(with)
	holder.Cut(s.Others(with)...)
	s.runAmid(*sent, 3*time.Second)
	s.cutMachines([]*sim.Client{holder}, 3*ttl, s.Others(with)...)
	s.expectNoExpiry()
}

// A node that is back from a clean stop has as long to answer as any other, and no longer.
func TestLateMessagesFromANodeThatHasJustReturnedCostNoLease(t *testing.T) {
	const ttl = time.Second
	s := begin(t, sim.Config{Nodes: 9, Shards: 1})
	writer := s.Writer(0)
	strangers := s.strangersTo(writer)
	with := strangers[len(strangers)-1]
	holder := s.machines(1, ttl, 0)[0]
	s.Run(3 * ttl)
	with.Stop()
	s.Run(ttl)
	sent := s.overhear(all(from(with), to(writer), heartbeats))
	with.Start()
	s.Run(200 * time.Millisecond)
	s.Isolate(with)
	holder.Cut(s.Others(with)...)
	s.runAmid(*sent, 3*time.Second)
	s.cutMachines([]*sim.Client{holder}, 3*ttl, s.Others(with)...)
	s.expectNoExpiry()
}

// A hold would keep only the incarnation. The mark would give the holder's lock away.
func TestLateMessagesHideNoMinority(t *testing.T) {
	const ttl = time.Second
	s := begin(t, sim.Config{Nodes: 9, Shards: 1})
	rack := s.Replicas(0)
	s.machines(1, ttl, 0)
	sent := s.overhear(all(from(s.Others(rack...)...), to(s.Writer(0)), heartbeats))
	s.Run(3 * ttl)
	s.Unplug(rack...)
	s.runAmid(*sent, 3*time.Second)
	s.Run(3 * ttl)
	s.Heal()
	s.expectNoExpiry()
	marked := slices.ContainsFunc(s.Log(0), func(e record.Entry) bool { return e.Record.Kind() == record.Updated })
	s.expect(!marked, "the lease was marked")
}
