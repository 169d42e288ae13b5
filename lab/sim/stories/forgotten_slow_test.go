//go:build slow

package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// One voter is down or cut off through a spell of faults, and the other two then lose their Raft logs or disks.
func TestARebuildKeepsEveryAcknowledgedEventThatADiskStillHas(t *testing.T) {
	const shards = 3
	for run := range uint64(12) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, sim.Config{Seed: *seed<<32 + run, Nodes: 3 + int(run%3), Shards: shards})
			s.Weather.Torn, s.client.Timeout = true, time.Second
			s.WaiveLost()
			acknowledged := s.stumble(shards)
			s.Heal()
			s.Run(s.Between(0, 2*time.Second))
			voters := s.Voters()
			s.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			if s.Isolate(voters[2]); run%2 == 0 {
				voters[2].Crash()
			}
			s.appendAtRandom(acknowledged)
			for range 3 {
				n := s.Others(voters[2])[s.Rand.IntN(len(s.Nodes)-1)]
				if s.Chance(0.5) {
					n.Restart()
				} else {
					s.Isolate(n)
				}
				s.appendAtRandom(acknowledged)
				s.Heal()
				s.Isolate(voters[2])
				if s.Chance(0.2) {
					s.Run(35 * time.Second) // Checkpoints are saved.
				}
				s.appendAtRandom(acknowledged)
			}

			for _, n := range s.Others(voters[2]) {
				n.Crash()
			}
			for _, n := range s.Others(voters[2]) {
				// The others' maps would be newer, and a fourth voter may have been chosen.
				if n.Disk.DamageRaftLog(1 << 20); n == voters[0] && s.Chance(0.5) {
					n.Wipe()
				}
			}
			left := make([][]*api.Entry, shards)
			for shard, events := range acknowledged {
				left[shard] = slices.DeleteFunc(slices.Clone(events), func(e *api.Entry) bool {
					return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool {
						return n.Disk.Intact(record.ShardID(shard), record.Epoch(e.Epoch)).Has(record.Offset(e.Offset))
					})
				})
			}
			s.Heal()
			for _, n := range s.Nodes {
				if !n.Running() {
					n.Start()
				}
			}
			s.untilSaid(noQuorum)
			s.client.Timeout = sim.Patience
			s.recover()
			s.Run(3 * time.Second)
			for deadline := s.Now() + time.Minute; len(s.Losses()) > 0; s.Run(3 * time.Second) {
				s.acceptLoss()
				s.expect(s.Now() < deadline, "there are still losses: %v", s.Losses())
			}
			check := func() {
				s.Settle()
				for shard := range record.ShardID(shards) {
					s.expectKept(shard, left[shard], acknowledged[shard])
				}
			}
			check()
			// Repair has made copies, and the epochs outlast a restart.
			s.Run(s.Between(0, 40*time.Second))
			for _, n := range s.Nodes {
				n.Restart()
			}
			s.Settle()
			replaceDisks(voters[1])
			check()
		})
	}
}

func (s *story) appendAtRandom(acknowledged [][]*api.Entry) {
	for range 15 {
		shard, event := s.Rand.IntN(len(acknowledged)), s.client.Unique()
		s.client.Append(s.NameIn(record.ShardID(shard)), event).Then = func(op *sim.Op) {
			if op.Err == nil {
				acknowledged[shard] = append(acknowledged[shard], &api.Entry{Epoch: op.Response.Epoch, Offset: op.Response.Offset, Data: []byte(event)})
			}
		}
		s.Run(50 * time.Millisecond)
	}
}

// expectKept checks that the events that were left are at their positions, that no sure event has
// the offset of another that was acknowledged, and that the shard goes on beyond them all.
func (s *story) expectKept(shard record.ShardID, left, acknowledged []*api.Entry) {
	s.t.Helper()
	next := s.client.Append(s.NameIn(shard), s.client.Unique()).Must().Response
	entries, _ := s.readPastLosses(s.NameIn(shard), true)
	sure, _ := s.readPastLosses(s.NameIn(shard), false)
	s.expectList(payloads(sure), payloads(slices.DeleteFunc(slices.Clone(entries), (*api.Entry).GetUnsure))...)
	for _, was := range acknowledged {
		same := func(e *api.Entry) bool {
			return e.Epoch == was.Epoch && e.Offset == was.Offset && string(e.Data) == string(was.Data)
		}
		usurps := func(e *api.Entry) bool { return e.Offset == was.Offset && !same(e) }
		s.expect(next.Offset > was.Offset && next.Epoch > was.Epoch, "%v came after %v", next, was)
		s.expect(!slices.Contains(left, was) || slices.ContainsFunc(entries, same), "%v was on a disk, and can't be read", was)
		s.expect(!slices.ContainsFunc(sure, usurps), "a sure event has the offset of %v", was)
		s.expect(slices.ContainsFunc(sure, same) || s.Map().Shards[shard].LostOrUnsure().Has(record.Offset(was.Offset)), "%v is missing in silence", was)
	}
}
