package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// fillShards appends so many events to each shard, in turn.
func (s *story) fillShards(events int) {
	s.t.Helper()
	for range events {
		var ops []*sim.Op
		for shard := range record.ShardID(len(s.Map().Shards)) {
			ops = append(ops, s.client.Append(s.NameIn(shard), s.client.Unique()))
		}
		for _, op := range ops {
			op.Must()
		}
	}
}

func hasPiece(m sim.Message) bool {
	return slices.ContainsFunc(m.Fetched, func(f peer.Fetched) bool { return f.Piece != nil })
}

func (s *story) packsCopied() int { return s.Reached[string(coverage.PackCopied)] }

// Each of the 320 packs takes three round trips of 40 ms, so four at a time would take 10 s.
func TestRepairOverALongWayHasManyPacksInFlight(t *testing.T) {
	s := begin(t, sim.Config{Shards: 32, PackRecords: 3})
	s.fillShards(30)
	s.delay(20*time.Millisecond, on(peer.Bulk))
	replaceDisks(s.Nodes[2])
	s.until(func() bool { return s.packsCopied() > 0 })
	began := s.Now()
	s.AwaitRepair()
	s.expect(s.packsCopied() > 250, "only %d packs were copied", s.packsCopied())
	atMost(s, "repair", s.Now()-began, 4*time.Second)
}

// The peer's newest pack has records that the new disk has taken as a follower, so it goes by a page.
func TestAPageOfRepairEndsAboveThePacksThatCanBeCopied(t *testing.T) {
	for _, gap := range []int{95, 98} { // One of them may end just where a pack does.
		t.Run(fmt.Sprint(gap), func(t *testing.T) { repairBelowAHeldPack(t, gap, node.Tuning{}) })
		// A simulated pack is a span of offsets, so it has records of two epochs only if no skip lies between them.
		t.Run(fmt.Sprint(gap, " without skips"), func(t *testing.T) {
			repairBelowAHeldPack(t, gap, node.Tuning{NewestVersion: api.ClusterVersionCertain, NoHandovers: true})
		})
	}
}

func repairBelowAHeldPack(t *testing.T, gap int, tuning node.Tuning) {
	s := begin(t, sim.Config{Shards: 1, PackRecords: 10, Tuning: tuning})
	events := s.saveMany(gap)
	_, _, n := s.cast()
	held := s.Hold(all(from(n), func(m sim.Message) bool {
		return slices.ContainsFunc(m.Fetches, func(f peer.Fetch) bool { return f.Lacks != nil })
	}))
	replaceDisks(n)
	s.until(func() bool { return slices.Contains(s.Replicas(0), n) && n.Status().RepairBacklog > 0 })
	events = append(events, s.saveMany(10)...)
	held.Release()
	s.AwaitRepair()
	s.expect(s.packsCopied() >= 8, "only %d packs were copied", s.packsCopied())
	s.end(events...)
}

func TestRepairAsksAgainForALostPiece(t *testing.T) {
	s := beginWithPacks(t, node.Tuning{})
	events := s.saveMany(100)
	pieces := 0
	s.Drop(func(m sim.Message) bool {
		if hasPiece(m) {
			pieces++
		}
		return hasPiece(m) && pieces%3 == 0
	})
	_, _, n := s.cast()
	replaceDisks(n)
	s.AwaitRepair()
	s.expect(s.packsCopied() >= 9, "only %d packs were copied", s.packsCopied())
	s.end(events...)
}

func TestRepairBeginsWithTheShardsThatHaveOneCopyLeft(t *testing.T) {
	const shards, events = 20, 10
	s := begin(t, sim.Config{Nodes: 5, Shards: shards, Tuning: node.Tuning{PageRecords: 2, RepairBytesPerSecond: 300}})
	s.fillShards(events)
	emptied, dead := s.bystander(), s.Leader()
	epochs := map[record.ShardID]record.Epoch{}
	var exposed, others []record.ShardID
	for shard := range record.ShardID(shards) {
		epochs[shard] = s.Epoch(shard)
		if replicas := s.Replicas(shard); slices.Contains(replicas, emptied) && slices.Contains(replicas, dead) {
			exposed = append(exposed, shard)
		} else if slices.Contains(replicas, emptied) {
			others = append(others, shard)
		}
	}
	held := func(of []record.ShardID) (records int) {
		for _, shard := range of {
			records += int(emptied.Disk.Intact(shard, epochs[shard]).Count())
		}
		return records
	}
	replaceDisks(emptied)
	s.until(func() bool { return held(exposed)+held(others) > 0 })
	dead.Crash()
	s.until(func() bool { return held(exposed) >= len(exposed)*events })
	s.expect(len(exposed) > 0 && held(others) < len(others)*events/2, "%d records of %d other shards went before those of %d that had one copy", held(others), len(others), len(exposed))
}

func TestTheStatusSaysHowFastRepairGoesAndWhy(t *testing.T) {
	const rate = 20_000
	for limit, hinder := range map[string]func(*story, *sim.Node){
		api.RepairLimitRate:  func(*story, *sim.Node) {},
		api.RepairLimitPeers: func(s *story, n *sim.Node) { s.Throttle(all(to(n), on(peer.Bulk)), rate) },
		api.RepairLimitDisk:  func(_ *story, n *sim.Node) { n.SyncTime = 50 * time.Millisecond },
	} {
		t.Run(limit, func(t *testing.T) {
			config := sim.Config{Tuning: node.Tuning{PageRecords: 1}}
			if limit == api.RepairLimitRate {
				config.Tuning.RepairBytesPerSecond = rate
			}
			s := begin(t, config)
			for range 300 {
				s.appendKilobyte(orders).Must()
			}
			_, _, n := s.cast()
			replaceDisks(n)
			s.until(func() bool { return s.Reached[string(coverage.Repaired)] > 0 })
			hinder(s, n)
			s.Run(5 * time.Second)
			status, askedAt := n.Status(), s.Now()
			s.until(func() bool { return n.Status().RepairBacklog == 0 })
			took, said := s.Now()-askedAt, time.Duration(status.RepairLeftMs)*time.Millisecond
			s.expect(status.RepairLimitedBy == limit, "it is said to be limited by %q", status.RepairLimitedBy)
			s.expect(took*2/3 < said && said < took*3/2, "it took %v more, and had said %v", took, said)
			s.expect(rate/3 < status.RepairBytesPerSecond && status.RepairBytesPerSecond < rate*3/2, "it said %d bytes a second", status.RepairBytesPerSecond)
			s.expect(n.Status().RepairLimitedBy == "" && n.Status().RepairLeftMs == 0, "it still describes a repair")
		})
	}
}

// Packs that were read before the deletion reach the new disk after it.
func TestPacksInFlightBringBackNoDeletedEvent(t *testing.T) {
	const shards, events = 4, 20
	for name, test := range map[string]struct {
		config    sim.Config
		meanwhile func(*story, *sim.Node)
	}{
		"alone":                      {},
		"with an archive":            {config: sim.Config{ArchiveAfter: 300 * time.Millisecond}},
		"before an upgrade's end":    {config: sim.Config{Tuning: node.Tuning{NewestVersion: api.ClusterVersionCertain}}},
		"through a failover":         {meanwhile: func(s *story, n *sim.Node) { s.Others(n)[0].Restart() }},
		"through a leap":             {meanwhile: func(s *story, _ *sim.Node) { s.powerCycleAll() }},
		"once the peers have purged": {meanwhile: func(s *story, _ *sim.Node) { s.Run(20 * time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			test.config.Shards, test.config.PackRecords, test.config.Retention = shards, 4, 24*time.Hour
			s := begin(t, test.config)
			s.fillShards(events)
			kept := s.saveMany(5)
			n := s.Nodes[2]
			pieces := s.Hold(all(to(n), hasPiece))
			inFlight := s.overhear(all(from(n), func(m sim.Message) bool {
				return slices.ContainsFunc(m.Fetches, func(f peer.Fetch) bool { return f.Piece != nil })
			}))
			replaceDisks(n)
			s.until(func() bool { return len(*inFlight) > 1 })
			for shard := range record.ShardID(shards) {
				s.client.Delete(s.NameIn(shard), nil).Must()
			}
			if test.meanwhile != nil {
				test.meanwhile(s, n)
			}
			pieces.Release()
			s.Settle()
			s.Await("the purge", func() error {
				for shard := range record.ShardID(shards) {
					s.expectList(s.client.Read(s.NameIn(shard)))
					if slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.HasEvent(shard, s.NameIn(shard), events+5) }) {
						return fmt.Errorf("some disk has a deleted event of shard %d", shard)
					}
				}
				return nil
			})
			s.expect(s.packsCopied() > 0, "no pack was copied")
			s.end(kept...)
		})
	}
}

func (s *story) powerCycleAll() {
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range s.Nodes {
		n.Start()
	}
}
