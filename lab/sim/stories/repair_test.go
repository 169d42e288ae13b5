package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestRepairStopsInTheMiddleOfItsPlanWhenRoomRunsLow(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 2, RepairBytesPerSecond: 200}})
	events := s.saveMany(100)
	_, _, n := s.cast()
	n.Wipe()
	n.Start()
	s.until(func() bool { return s.Reached[string(coverage.Repaired)] >= 5 })

	n.FillDisk()
	s.Run(100 * time.Millisecond) // For the page that is under way.
	pages := s.Reached[string(coverage.Repaired)]
	s.Run(3 * time.Second)
	s.expect(s.Reached[string(coverage.Repaired)] == pages, "repair went on copying to a full disk")
	s.untilSaid("repair is waiting for room", "1 shards")
	n.ResumeDisk()
	s.Settle()
	s.expectList(s.client.Read(orders), events...)
}

func TestRepairCopiesWholeWritesNewestFirstFromEveryShardInTurn(t *testing.T) {
	const shards, writes, perWrite = 3, 10, 3
	s := begin(t, sim.Config{Shards: shards, Tuning: node.Tuning{PageRecords: perWrite - 1, RepairBytesPerSecond: 2000}})
	var epochs []record.Epoch
	for shard := range record.ShardID(shards) {
		epochs = append(epochs, s.Epoch(shard))
	}
	for range writes {
		for shard := range record.ShardID(shards) {
			s.client.Append(s.NameIn(shard), s.client.Unique(), s.client.Unique(), s.client.Unique()).Must()
		}
	}
	s.Run(time.Second)
	n := s.Nodes[0]
	n.Wipe()
	n.Start()

	s.until(func() bool {
		lacking := slices.Repeat([]record.Offset{writes * perWrite}, shards)
		for shard, epoch := range epochs {
			if held := n.Disk.Intact(record.ShardID(shard), epoch); len(held) > 0 {
				lacking[shard] = held[0].From
				s.expect(held[0].From%perWrite == 0 && held[0].To == writes*perWrite, "%v holds %v of shard %d", n, held, shard)
			}
		}
		s.expect(slices.Max(lacking)-slices.Min(lacking) <= 2*perWrite, "the shards still lack %v records", lacking)
		return slices.Max(lacking) == 0
	})
}

// Repair takes each shard's ages from any peer, so peers that disagreed would have a
// refilled disk give up some shards' history before the others'.
func TestAllDisksDateTheirRecordsByOneClock(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Nodes[0].Crash()
	s.Nodes[0].Disk.ClockAhead = time.Hour
	s.Nodes[0].Start()
	s.Run(time.Second)
	for _, n := range s.Nodes {
		s.expect(n.Disk.ClockAhead.Round(time.Second) == time.Hour, "the clock of %v's disk is %v ahead", n, n.Disk.ClockAhead)
	}
}
