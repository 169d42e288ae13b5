package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func TestNothingIsAcknowledgedOnReplicasThatTheMapLacks(t *testing.T) {
	s := beginApart(t, withoutHandovers)
	_, _, b := s.cast()
	epoch := s.Epoch(0)
	store := s.Hold(raft)
	b.Crash()
	s.until(func() bool { return s.Reached[string(coverage.StandIn)] > 0 })

	op := s.client.Append(orders, "waits")
	s.Run(3 * time.Second)
	s.expect(!op.Done, "a write was answered between epochs")

	store.Release()
	s.expect(op.Must().Response.Epoch > uint64(epoch), "it went into the sealed epoch")
	s.end("waits")
}

func TestAShardGoesOnWithoutTheEpochStore(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, _, b := s.cast()
	epoch := s.Epoch(0)
	s.client.Keep(s.client.Register(billing, "a", 2*time.Second).Must())
	for _, n := range s.Voters() {
		n.Crash()
	}
	s.untilSaid("the epoch store has no leader")

	b.Crash()
	s.Run(5 * time.Second)
	s.save("on two")
	s.expect(s.Epoch(0) == epoch, "the epoch changed")
	s.end("on two")
}

func TestAcksFromTheOldReplicasCommitNothingDuringAChange(t *testing.T) {
	s := beginApart(t, withoutHandovers)
	writer, _, b := s.cast()
	held := s.Hold(acks)
	call := s.offer(writer, "in between")
	s.until(func() bool { return len(held.Caught) == 2 })

	closing := s.Hold(proposals)
	b.Terminate()
	closing.Wait()
	held.Release()
	s.Run(100 * time.Millisecond)
	s.expect(len(call.Answers) == 0, "a sealed writer committed")

	closing.Release()
	s.expectCode(call, api.Code_OK)
	s.until(func() bool { return !b.Running() })
	s.end("in between")
}

func TestEveryReplicaIsSwappedBeforeAnyHasCaughtUp(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	s.save("history")
	s.client.Register(billing, "a", time.Hour).Must()

	copies := s.Drop(fetched)
	for _, n := range []*sim.Node{a, b, writer} {
		s.Run(50 * time.Millisecond)
		n.Crash()
		s.until(func() bool { return !slices.Contains(s.Replicas(0), n) })
	}
	copies.Release()

	// The stand-ins have none of the history, and don't take that for an empty shard.
	op := s.client.Append(orders, "after")
	s.Run(5 * time.Second)
	s.expect(!op.Done, "a writer without the shard's state took a write")
	s.untilSaid("1 shards are down", "waiting for", b.Addr)

	b.Start()
	op.Must()
	s.expectList(s.client.Discover(billing), "a")
	s.end("history", "after")
}

func TestAWriterThatIsRemovedWhileCutOffAddsNothing(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	writer, a, _ := s.cast()
	s.save("before")
	s.Isolate(writer)
	call := s.offer(writer, "lost in the partition")
	s.remove(writer)
	a.Restart()
	s.save("after")

	s.Heal()
	s.until(func() bool { return !writer.Running() })
	s.expect(writer.Err != nil, "the removed node stopped without saying why")
	s.expect(len(call.Answers) == 0 || call.Wait().Code != api.Code_OK, "the removed node acknowledged a write")
	s.end("before", "after")
}

// Every message of a failover and a repair arrives again, epochs later: seals,
// orders to copy, closes, reports that move the horizon, and Raft's own.
func TestOldMessagesChangeNothing(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	writer, a, _ := s.cast()
	s.loseSharedTails()
	past := s.overhear(anything)
	_, held := s.strand("copied")
	s.deliver(held.Caught, to(a))
	held.Discard()
	writer.Crash()
	s.save("after")
	writer.Wipe()
	writer.Start()
	s.Settle()
	s.Heal()
	s.expect(slices.ContainsFunc(*past, copyOrders) && slices.ContainsFunc(*past, seals), "nothing was copied")

	s.deliver(*past, anything)
	s.Run(time.Second)
	s.save("last")
	s.end("copied", "after", "last")
}

func TestALateAckFromAnEarlierBootIsHonouredByRecovery(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, _ := s.cast()
	epoch, old := s.Epoch(0), a.Disk.Clone()
	ack := s.Hold(acks)
	call, held := s.strand("acknowledged")
	s.deliver(held.Caught, to(a))
	ack.Wait()

	// By the time that its ack arrives, a no longer has the record.
	s.Cut(a, writer)
	a.Crash()
	a.Disk = old
	a.Start()
	ack.Release()
	s.expectCode(call, api.Code_OK)

	writer.Crash()
	s.Run(5 * time.Second)
	s.expect(s.Epoch(0) == epoch, "the epoch was closed without its only copy")
	s.end("acknowledged")
}

func TestALateAckSaysNothingOfALaterEpoch(t *testing.T) {
	s := beginApart(t, withoutSkips(sim.Config{}))
	writer, a, b := s.cast()
	epoch := s.Epoch(0)

	// The ack is for offset 0, where a's record is dropped when the epoch closes.
	writer.StallDisk()
	ack := s.Hold(acks)
	lag := s.Drop(all(to(b), records))
	s.offer(writer, "dropped")
	ack.Wait()
	a.Crash()
	writer.Kill() // Its disk is then proven, so the close skips no offsets.
	writer.ResumeDisk()
	writer.Start()
	s.untilClosed(epoch)
	ack.Discard()
	lag.Discard()
	a.Start()
	s.Settle()

	call, _ := s.strand("uncommitted")
	s.expect(s.Writer(0) == writer && s.Map().Shards[0].Open().Start == 0, "the offset is not the same")
	s.deliver(ack.Caught, anything)
	s.Run(100 * time.Millisecond)
	s.expect(len(call.Answers) == 0, "an old ack committed a new record")
}

func TestAFollowerThatMissesRecordsIsSentThemAgain(t *testing.T) {
	s := begin(t, sim.Config{})
	_, a, _ := s.cast()
	epoch := s.Epoch(0)
	gap := s.Drop(all(to(a), records))
	s.save("missed")
	gap.Release()
	s.save("seen")
	s.until(func() bool { return s.tail(a, epoch) == 2 })
	s.expectReached(coverage.Rewound)

	// After too long the writer no longer has them at hand, and repair takes over.
	s.Drop(all(to(a), records))
	s.save("missed for long")
	s.Run(timing.KeepForFollower + 2*time.Second)
	s.end("missed", "seen", "missed for long")
	s.expectReached(coverage.FollowerLeft, coverage.Repaired)
}

func TestHeartbeatsOfDeadBootsChangeNoEpoch(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, _ := s.cast()
	late := s.overhear(all(from(a), to(writer)))
	for range 3 {
		s.Run(time.Second)
		a.Restart()
	}
	s.Settle()
	epoch := s.Epoch(0)
	for _, m := range slices.Clone(*late) {
		s.Deliver(m)
		s.Run(20 * time.Millisecond)
	}
	s.expect(s.Epoch(0) == epoch, "the writer took a dead boot for a new one")
}

// An epoch that named the dead boot could not be closed without the writer.
func TestADeadBootIsNotTakenForASuspectedFollower(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, _ := s.cast()
	late := s.overhear(all(from(a), to(writer), func(m sim.Message) bool { return m.Heartbeat != nil }))
	s.until(func() bool { return len(*late) > 0 })
	a.Restart()
	s.Settle()

	s.Drop(all(from(a), to(writer)))
	s.Run(400 * time.Millisecond)
	s.Deliver((*late)[0])
	s.Run(50 * time.Millisecond)
	writer.Crash()
	s.Heal()
	s.save("without the writer")
}

// The writes of a shard that can't commit stay in its writer's memory until the epoch ends.
func TestStuckShardsLeaveRoomForTheOthers(t *testing.T) {
	for name, stick := range map[string]func(s *story, a, b *sim.Node){
		"dead followers": func(_ *story, a, b *sim.Node) { a.Crash(); b.Crash() },
		"stalled disks":  func(_ *story, a, b *sim.Node) { a.StallDisk(); b.StallDisk() },
		// The one that is back can be reached, but takes nothing of an epoch that names its earlier boot.
		"a restarted follower": func(s *story, a, b *sim.Node) {
			a.Crash()
			b.Crash()
			s.Run(time.Second)
			b.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			const shards = 120
			s := begin(t, sim.Config{Nodes: 5, Shards: shards, Tuning: node.Tuning{PendingBytes: 256 << 10}})
			lost := s.Voters()[:2] // Without them, no epoch can change.
			var stuck, sound []record.ShardID
			for shard := range record.ShardID(shards) {
				switch replicas := s.Replicas(shard); {
				case slices.Contains(lost, replicas[1]) && slices.Contains(lost, replicas[2]):
					stuck = append(stuck, shard)
				case !slices.Contains(lost, replicas[0]):
					sound = append(sound, shard)
				}
			}
			s.expect(len(stuck) > 6, "only %d shards are stuck", len(stuck))
			stick(s, lost[0], lost[1])
			s.Run(time.Second)

			flood := s.NewClient()
			for range 200 {
				for _, shard := range stuck {
					flood.Append(s.NameIn(shard), flood.Unique()+strings.Repeat(".", 1000))
				}
			}
			s.Run(time.Second)
			for _, shard := range sound {
				s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
				// This one is too large for the shard's own reserve.
				s.client.Append(s.NameIn(shard), s.client.Unique()+strings.Repeat(".", 2000)).Must()
			}
		})
	}
}

// A follower that has restarted needs a new epoch, and the other two replicas can commit without it.
func TestAShardIsNotSealedWithoutTheEpochStore(t *testing.T) {
	withAndWithoutHandovers(t, beginApart, sim.Config{}, func(s *story) {
		_, _, b := s.cast()
		for _, n := range s.Voters() {
			n.Crash()
		}
		s.untilSaid("the epoch store has no leader")
		b.Restart()
		s.Run(time.Second)
		s.save("on two")
	})
}

func TestAFollowerThatIsASecondLateWithAFullNodesRecordsNeedsNoNewEpoch(t *testing.T) {
	const shards, bytesPerSecond, gap = 12, 30 << 20, 5 * time.Millisecond
	s := begin(t, sim.Config{Shards: shards})
	writer, late := s.Nodes[0], s.Nodes[1]
	var streams []string
	for shard := range record.ShardID(shards) {
		if s.Writer(shard) == writer {
			streams = append(streams, s.NameIn(shard))
		}
	}
	before := s.epochs()
	held := s.Hold(func(m sim.Message) bool { return m.From == writer && m.To == late && len(m.Replicates) > 0 })
	padding := strings.Repeat(".", bytesPerSecond/int(time.Second/gap))
	for i := range int(time.Second / gap) {
		s.client.Append(streams[i%len(streams)], s.client.Unique()+padding)
		s.Run(gap)
	}
	s.Run(200 * time.Millisecond)
	held.Release()
	s.Run(3 * time.Second)
	s.expect(s.epochs() == before, "%d epochs have ended", s.epochs()-before)
}
