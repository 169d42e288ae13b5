package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// appendToEachShard saves one event of about 500 bytes in every shard.
func (s *story) appendToEachShard() {
	s.t.Helper()
	for shard := range s.Map().Shards {
		s.client.Append(s.NameIn(record.ShardID(shard)), s.client.Unique()+strings.Repeat(".", 480)).Must()
	}
}

func (s *story) countRetained() (events int) {
	s.t.Helper()
	for shard := range s.Map().Shards {
		events += len(s.client.ReadAll(record.ShardID(shard), &api.Filter{Kind: api.Filter_SHARD}))
	}
	return events
}

// A dead node's shards get other homes, which can't hold all of that history.
func TestRepairAfterADeathLeavesTheOtherDisksRoomForEvents(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12, Tuning: node.Tuning{AwayAfter: 2 * time.Second, PageRecords: 4}})
	for range 100 {
		s.appendToEachShard()
	}
	for _, n := range s.Nodes {
		n.Volume.Capacity = n.Disk.Size() * 100 / 70
	}
	dead := s.Nodes[0]
	dead.Crash()
	s.Run(15 * time.Second)

	for _, n := range s.Others(dead) {
		s.expect(n.RanOut == 0 && !n.Status().DiskFull, "repair has filled %v, which has %d bytes left", n, n.Volume.Free(n.Disk))
	}
	waiting := s.untilSaid("repair is waiting for room")
	s.appendToEachShard()

	// A node that is short of room can restart, and given room it finishes.
	waiting.Stop()
	waiting.Start()
	s.appendToEachShard()
	for _, n := range s.Nodes {
		n.Volume.Capacity *= 3
	}
	s.until(func() bool { return waiting.Status().RepairShards == 0 })
	dead.Start()
	s.Settle()
	s.expect(s.countRetained() == 102*12, "events are missing")
}

// The new disk gets live records first and old ones afterwards. If it took the first
// for the oldest, its limit would move every horizon up to the moment when it joined.
func TestRefillingADiskAtTheLimitOnRetainedBytesCostsNoHistory(t *testing.T) {
	s := begin(t, sim.Config{Shards: 4, MaxBytes: 200_000, Tuning: node.Tuning{RepairBytesPerSecond: 40_000, PageRecords: 8}})
	write := func(rounds int) {
		for range rounds {
			s.appendToEachShard()
			s.Run(300 * time.Millisecond)
		}
	}
	write(120)
	before := s.countRetained()
	s.expect(before < 120*4, "the limit has not been reached")

	s.Nodes[0].Wipe()
	s.Nodes[0].Start()
	for range 10 {
		write(5)
		retained := s.countRetained()
		s.expect(retained >= before*9/10, "%d events are retained, and %d were before the disk was replaced", retained, before)
	}
	s.Settle()
}

func TestAQuietShardsRepairedRecordsDoNotOutlastNewerOnes(t *testing.T) {
	const quiet, busy = 0, 1
	s := begin(t, sim.Config{Shards: 2, MaxBytes: 20_000, Tuning: node.Tuning{PageRecords: 8}})
	write := func(shard record.ShardID, events int) {
		for range events {
			s.client.Append(s.NameIn(shard), s.client.Unique()+strings.Repeat(".", 480)).Must()
		}
		s.Run(3 * time.Second)
	}
	write(quiet, 8)
	write(busy, 28)
	s.Nodes[0].Wipe()
	s.Nodes[0].Start()
	s.Settle()

	write(busy, 8)
	s.expect(s.Map().Shards[quiet].Aged > 0, "the limit has not been reached")
	s.expect(s.Map().Shards[busy].Aged == 0, "%d events were given up, though older ones would have made room", s.Map().Shards[busy].Aged)
}

func TestRecordsThatWereRepairedBeforeThereWasALimitDoNotOutlastNewerOnes(t *testing.T) {
	const quiet, busy = 0, 1
	s := begin(t, sim.Config{Shards: 2, Tuning: node.Tuning{PageRecords: 8}})
	s.WaiveLost() // The checker knows of no limit.
	write := func(shard record.ShardID, events int) {
		for range events {
			s.client.Append(s.NameIn(shard), s.client.Unique()+strings.Repeat(".", 480)).Must()
		}
		s.Run(3 * time.Second)
	}
	write(quiet, 8)
	write(busy, 28)
	s.Nodes[0].Wipe()
	s.Nodes[0].Start()
	s.Settle()

	s.Nodes[0].Volume.MaxBytes = 20_000
	write(busy, 8)
	s.expect(s.Map().Shards[busy].Aged == 0, "%d events were given up, though older ones would have made room", s.Map().Shards[busy].Aged)
	s.expect(s.Map().Shards[quiet].Aged > 0, "the limit has not been reached")
}

func TestANodeWithNoRoomAtAllIsLeftBehindAndComesBack(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	writer := s.Writer(0)
	s.save("before")
	s.client.Keep(s.client.Register(billing, "old", 2*time.Second).Must())

	writer.TakeRoom(0)
	s.client.Register(billing, "new", time.Hour).Must()
	s.until(func() bool { return s.Writer(0) != writer })
	s.Run(5 * time.Second)
	s.save("meanwhile")
	s.expect(writer.RanOut > 0 && writer.Running(), "no write has waited for room")
	s.expectList(s.client.Discover(billing), "new", "old")
	s.end("before", "meanwhile")
}

// strandPastTheEnd stores one event, and leaves the epoch's writer with a second beyond its closed end.
func (s *story) strandPastTheEnd(stream string, writer *sim.Node, epoch record.Epoch) {
	s.t.Helper()
	s.client.Append(stream, "old").Must()
	s.Isolate(writer)
	stranded := write(1, "stranded")
	stranded.Write.Name = stream
	s.Dial(writer).Send(stranded)
	s.untilClosed(epoch)
	s.Heal()
	s.Settle()
	s.expect(s.tail(writer, epoch) == 2, "the writer has no record past the end")
}

// The deposed writer's oldest record has an offset that the next epoch gave out again, much later.
func TestRecordsPastAClosedEndCostNoNewerHistory(t *testing.T) {
	s := begin(t, sim.Config{Shards: 2, MaxBytes: 10_000})
	quiet, busy := s.NameIn(0), s.NameIn(1)
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.strandPastTheEnd(quiet, writer, epoch)

	fill := func() {
		for range 12 {
			s.client.Append(busy, s.client.Unique()+strings.Repeat(".", 480)).Must()
		}
		s.Run(3 * time.Second)
	}
	fill()
	s.client.Append(quiet, "new").Must()
	fill()
	s.Run(40 * time.Second) // Until the quiet shard has its next checkpoint.
	s.expectList(s.client.Read(quiet), "new")
	s.expect(s.tail(writer, epoch) == 0, "the record past the end still takes room")
}

// A home that is no replica copies each epoch that closes, but makes no checkpoints.
func TestAHomeThatIsNoReplicaDropsWhatRetentionHasRemoved(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Retention: 2 * time.Second, Tuning: withoutHeads})
	writer, home, _ := s.cast()
	s.Cut(writer, home)
	s.until(func() bool { return !slices.Contains(s.Replicas(0), home) })
	s.saveMany(20)
	epoch, follower := s.Epoch(0), s.Replicas(0)[1]
	follower.Stop()
	follower.Start()
	s.until(func() bool { return s.tail(home, epoch) > 0 })
	s.untilTrimmed()
	s.expect(!slices.Contains(s.Replicas(0), home), "the home is a replica again")
	s.expect(s.tail(home, epoch) == 0, "the home keeps records from below the horizon")
	s.expect(home.Status().RepairShards == 0, "the home reports a backlog that nothing works on")
}

// The copies that a node makes for a zone-mate stay on its disk after that one is back.
func TestCopiesForAnAbsentNodeLeaveRoomForOwnRepair(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12, Tuning: node.Tuning{AwayAfter: 2 * time.Second, PageRecords: 4}})
	for range 100 {
		s.appendToEachShard()
	}
	for _, n := range s.Nodes {
		n.Volume.Capacity = n.Disk.Size() * 100 / 55
	}
	s.Nodes[0].Crash()
	mate := s.untilSaid("repair is waiting for room")
	s.Nodes[0].Start()
	s.Run(15 * time.Second)

	mate.Stop()
	s.appendToEachShard()
	mate.Start()
	s.Run(15 * time.Second)
	s.expect(mate.Status().RepairShards == 0, "%v has not repaired what it missed", mate)
}

// A temporary home has no checkpoints yet, so each one that it copies takes more of
// the reserve that is kept for the map and the registry.
func TestATemporaryHomeCopiesNoCheckpointToAFullDisk(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12, Retention: 2 * time.Second, Tuning: node.Tuning{AwayAfter: 2 * time.Second}})
	for i := range 200 {
		s.client.Register(fmt.Sprint("service", i), strings.Repeat("i", 100), time.Hour).Must()
	}
	absent, mate := s.Nodes[0], s.Nodes[3]
	mate.Volume.Capacity = 1 << 20
	mate.FillDisk()
	s.Run(5 * time.Second)
	mate.TakeRoom(12 << 10)
	absent.Crash()
	s.Run(10 * time.Second)
	s.expect(mate.RanOut == 0, "%v has run out of room by copying for a node that is away", mate)
}

// The node has more epochs to look at than one tick allows, so it makes its plan in parts.
func TestANodeWithManyEpochsOfManyShardsCopiesWhatItMissed(t *testing.T) {
	const shards, epochs = 64, 20
	s := begin(t, sim.Config{Shards: shards})
	for range epochs {
		s.Nodes[0].Stop()
		for shard := range record.ShardID(shards) {
			s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
		}
		s.Nodes[0].Start()
		s.Run(3 * time.Second) // Asking for its status would do the looking.
	}
	s.Await("repair", s.Exposed)
}

// The quiet shard's records fit one page, which would give its old ones the date of its last.
func TestAPageForRepairHasRecordsOfOneAge(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Hour})
	s.save("old", "old too")
	s.Run(20 * time.Second)
	s.save("new", "new too")
	s.Run(20 * time.Second)
	pages := s.overhear(func(m sim.Message) bool { return len(m.Fetched) > 0 })
	s.Nodes[0].Wipe()
	s.Nodes[0].Start()
	s.Settle()
	var events []int
	for _, m := range *pages {
		for _, f := range m.Fetched {
			if f.Query.WholeWrites && len(f.Page.Entries) > 0 {
				events = append(events, len(f.Page.Entries))
			}
		}
	}
	s.expect(len(events) >= 2 && slices.Max(events) == 2, "the pages have %v events", events)
}
