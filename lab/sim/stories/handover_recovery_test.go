package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// Most voters' disks are lost while handovers are planned, or made and not yet in the Raft log.
func TestARecoveryInsideAHandoverHidesNoLoss(t *testing.T) { recoverInside(t, (*story).beginHandover) }

// recoverInside loses those disks in a change of epoch, of which begin plays the first part.
func recoverInside(t *testing.T, begin func(*story)) {
	const shards = 3
	for i := range *handoverSeeds {
		t.Run(fmt.Sprint(*seed+i), func(t *testing.T) {
			t.Parallel()
			n := *seed + i
			s := newStory(t, sim.Config{Seed: n, Nodes: 3 + int(n%4), Shards: shards, PackRecords: int(n % 3 * 20)})
			acknowledged, stop := s.recordAcknowledged(shards)
			s.Run(time.Second)
			s.loseVotersInside(begin)
			s.untilSaid(noQuorum)
			s.recover()
			s.Run(3 * time.Second)
			for stop(); len(s.Losses()) > 0; s.Run(3 * time.Second) {
				s.acceptLoss()
				s.expect(s.Now() < 2*time.Minute, "there are still losses: %v", s.Losses())
			}
			s.Settle()
			for shard, events := range acknowledged {
				s.expectKeptOrDeclared(record.ShardID(shard), events)
			}
		})
	}
}

// recordAcknowledged appends to every shard until it is stopped, and notes where each event was acknowledged.
func (s *story) recordAcknowledged(shards int) (acknowledged [][]*api.Entry, stop func()) {
	acknowledged = make([][]*api.Entry, shards)
	client, stopped := s.NewClient(), false
	client.Timeout = time.Second
	s.Every(10*time.Millisecond, func() {
		if stopped {
			return
		}
		shard, event := s.Rand.IntN(shards), client.Unique()
		client.Append(s.NameIn(record.ShardID(shard)), event).Then = func(op *sim.Op) {
			if op.Err == nil {
				acknowledged[shard] = append(acknowledged[shard], &api.Entry{Epoch: op.Response.Epoch, Offset: op.Response.Offset, Data: []byte(event)})
			}
		}
	})
	return acknowledged, func() { stopped = true }
}

func (s *story) loseVotersInside(begin func(*story)) {
	lostCloses, leaving := s.dropCloses(), s.Writer(0)
	begin(s)
	if s.Chance(0.6) {
		s.Run(s.Between(0, 100*time.Millisecond))
	}
	s.WaiveLost()
	voters := s.Voters()
	s.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	replaceDisks(voters[1:]...)
	lostCloses.Discard()
	s.Heal()
	leaving.Resume()
	s.Run(s.Between(0, 2*time.Second))
	for _, n := range s.Others(voters[1:]...) {
		if n == leaving || s.Chance(0.3) {
			[]func(){n.Crash, n.Kill}[s.Rand.IntN(2)]()
			n.Start()
		}
	}
}

func TestTwoDamagedDisksCostNoEpochThatTheMapHasYetToRecord(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("damaged")
	s.Run(time.Second)
	s.save("before")
	writer, a, b := s.cast()
	epoch, lost := s.Epoch(0), s.dropCloses()
	s.propose(shardmap.Command{Plans: []shardmap.Plan{{Epoch: epoch, Replicas: s.Map().Shards[0].Open().Replicas, Reason: shardmap.FloorRaised}}})
	s.until(func() bool { return writer.Map().IsAhead(0) })
	s.save("after")
	s.Run(50 * time.Millisecond)
	s.expect(s.Epoch(0) == epoch, "the store has the next epoch")

	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range []*sim.Node{a, b} {
		n.Disk.DamageRun(0, s.Log(0)[0].Epoch, 0)
		n.Disk.Scrub()
	}
	lost.Discard()
	s.startAll()
	s.acceptUntilServed()
	entries, _ := s.readPastLosses(orders, false)
	s.expectList(payloads(entries), "damaged", "before", "after")
}
