package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func beginWithPacks(t *testing.T, tuning node.Tuning) *story {
	return begin(t, sim.Config{Shards: 1, PackRecords: 10, Tuning: tuning})
}

func TestRepairCopiesWholePacks(t *testing.T) {
	s := beginWithPacks(t, node.Tuning{})
	events := s.saveMany(100)
	epoch := s.Epoch(0)
	writer, a, n := s.cast()
	n.Wipe()
	n.Start()
	s.until(func() bool { return n.Disk.Intact(0, epoch).Count() >= 100 })
	packs, pages := s.Reached[string(coverage.PackCopied)], s.Reached[string(coverage.Repaired)]
	s.expect(packs >= 9 && pages <= 3, "repair copied %d packs and %d pages", packs, pages)
	for _, other := range []*sim.Node{writer, a} {
		s.Settle()
		other.Wipe()
		other.Start()
	}
	s.end(events...)
}

func TestADamagedPackIsNotCopiedAndItsOwnerFindsOut(t *testing.T) {
	s := beginWithPacks(t, node.Tuning{})
	events := s.saveMany(60)
	s.Run(5 * time.Second) // The records leave memory.
	epoch := s.Epoch(0)
	writer, a, n := s.cast()
	s.Seal(0)
	s.untilClosed(epoch)
	s.Settle()
	writer.Disk.DamageRun(0, epoch, 25)
	a.Disk.DamageRun(0, epoch, 26)
	n.Wipe()
	n.Start()
	s.until(func() bool { return n.Disk.Intact(0, epoch).Count() >= 60 })
	s.expect(writer.Disk.DamageFound()+a.Disk.DamageFound() > 0, "neither owner has found its damage")
	s.expectList(s.client.Read(orders), events...)
}

func TestRepairGoesOnIfAPeerDiesInTheMiddleOfAPack(t *testing.T) {
	s := beginWithPacks(t, node.Tuning{RepairBytesPerSecond: 2000})
	s.saveMany(100)
	epoch := s.Epoch(0)
	_, _, n := s.cast()
	pieces := s.overhear(func(m sim.Message) bool {
		return slices.ContainsFunc(m.Fetched, func(f peer.Fetched) bool { return f.Piece != nil })
	})
	n.Wipe()
	n.Start()
	s.until(func() bool { return len(*pieces) >= 3 })
	(*pieces)[2].From.Crash()
	s.until(func() bool { return n.Disk.Intact(0, epoch).Count() >= 100 })
}

// The writer's last pack has a record that the close dropped.
func TestAPackWithRecordsPastAClosedEndIsNotCopied(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1, PackRecords: 1 << 30})
	events := s.saveMany(5)
	epoch := s.Epoch(0)
	writer, _, n := s.cast()
	_, rule := s.strand("dropped")
	s.until(func() bool { return writer.Disk.Intact(0, epoch).Count() > 5 })
	writer.Crash()
	s.untilClosed(epoch)
	rule.Discard()
	writer.Start()
	s.Settle()
	n.Wipe()
	n.Start()
	s.Settle()
	held := n.Disk.Intact(0, epoch)
	s.expect(held.Count() == 5, "the new disk holds %v of an epoch that ended at 5", held)
	s.end(events...)
}

// A pack is sorted by stream, so the records of one bad block lie all over it.
func TestRepairMendsManySmallGapsWithFewPages(t *testing.T) {
	const events, holes = 120, 60
	s := begin(t, sim.Config{Shards: 1})
	s.saveMany(events)
	epoch := s.Epoch(0)
	_, _, n := s.cast()
	n.Crash()
	for hole := range record.Offset(holes) {
		n.Disk.DamageRun(0, epoch, 2*hole)
	}
	n.Disk.Scrub()
	gaps := len(n.Disk.Intact(0, epoch).Gaps(record.Range{To: events}))
	n.Start()
	s.until(func() bool { return n.Disk.Intact(0, epoch).Count() >= events })
	pages := s.Reached[string(coverage.Repaired)]
	s.expect(gaps == holes && pages <= holes/4, "repair copied %d pages for %d gaps", pages, gaps)
}
