//go:build slow

package stories

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// These stories time a recovery, from the death of the writer until its shards serve again.

// takeoverSync is the most that is added to a disk operation in them, which then takes 3.5 ms on average.
const takeoverSync = 6 * time.Millisecond

// meanTakeover kills a victim in each of several clusters, and returns the last with the mean time that its shards were down.
func meanTakeover(t *testing.T, victim func(*story) *sim.Node) (s *story, mean time.Duration) {
	t.Parallel()
	const clusters = 40
	for i := range uint64(clusters) {
		s = newStory(t, sim.Config{Nodes: 5, Shards: 60, Tuning: withoutAgreements.Tuning, Seed: *seed*clusters + i})
		s.slowDisks(takeoverSync)
		mean += s.timeTakeover(victim(s)) / clusters
	}
	return s, mean
}

// timeTakeover kills a writer while each of its shards has a record that only one follower holds.
func (s *story) timeTakeover(victim *sim.Node) time.Duration {
	orphans := s.writtenBy(victim)
	s.Drop(all(to(victim), acks))
	s.Drop(all(from(victim), func(m sim.Message) bool {
		m.Replicates = slices.DeleteFunc(m.Replicates, func(r peer.Replicate) bool { return m.To == s.Replicas(r.Run.Shard)[1+r.Run.Shard%2] })
		return false
	}))
	for _, shard := range orphans {
		request := write(s.Rand.Uint64()|1, s.client.Unique())
		request.Shard, request.Write.Name = uint32(shard), s.NameIn(shard)
		s.Dial(victim).Send(request)
	}
	s.Run(2 * takeoverSync)

	victim.Kill()
	began := s.Now()
	s.until(func() bool {
		return !slices.ContainsFunc(orphans, func(shard record.ShardID) bool { return s.Writer(shard) == victim || !s.serves(shard) })
	})
	return s.Now() - began
}

// serves reports whether the writer of a shard's newest epoch has taken it up, and caught up with it.
func (s *story) serves(shard record.ShardID) bool {
	writer := s.Writer(shard)
	open := writer.Map().Shards[shard].Open()
	return open.Epoch == s.Epoch(shard) && writer.Applied(shard) >= open.Start
}

func TestATakeoverCostsAFewSyncs(t *testing.T) {
	t.Parallel()
	for _, tails := range []string{"shared", "fetched"} {
		t.Run("tails are "+tails, func(t *testing.T) {
			s, mean := meanTakeover(t, func(s *story) *sim.Node {
				if tails == "fetched" {
					s.loseSharedTails()
				}
				return s.bystander()
			})
			atMost(s, "mean time without a writer", mean, 18500*time.Microsecond)
		})
	}
}

func TestAnElectionAddsLittleToATakeover(t *testing.T) {
	s, mean := meanTakeover(t, (*story).Leader)
	atMost(s, "mean time without a writer", mean, 21*time.Millisecond)
}

func TestAVoterWithALongerLogStandsWithoutWaitingItsTurn(t *testing.T) {
	s := beginApart(t, sim.Config{})
	leader := s.Leader()
	others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
	first := slices.MinFunc(others, func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) })
	s.Drop(all(from(leader), to(first), raft))
	epoch := s.Epoch(0)
	s.Writer(0).Kill()
	s.untilClosed(epoch)

	killed := s.Now()
	leader.Kill()
	s.until(func() bool { return s.Leader() != nil })
	s.expect(s.Leader() != first, "%v leads, though it lacks the close", first)
	atMost(s, "time without a leader", s.Now()-killed, 15*time.Millisecond)
}
