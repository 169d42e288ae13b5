package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// busy starts an append each millisecond, and returns when the first n have been started.
func (s *story) busy(n int) (events []string, ops []*sim.Op) {
	for range n {
		events = append(events, s.client.Unique())
		ops = append(ops, s.client.Append(orders, events[len(events)-1]))
		s.Run(time.Millisecond)
	}
	return events, ops
}

func TestEveryNodeLosesPowerAtOnce(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Weather.Torn = true
	for _, n := range s.Nodes {
		n.SlowDisk(5 * time.Millisecond)
	}
	events, ops := s.busy(50)
	s.expect(ops[0].Done && !ops[49].Done, "the power cut didn't come in the midst of things")

	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Run(time.Second)
	for _, n := range s.Nodes {
		n.Start()
	}
	ops[49].Must()
	s.expectReached(coverage.HeardEveryone)
	s.end(events...)
}

// The only good copy that can be reached is on a replica that has restarted,
// which can't know whether it is good.
func TestARestartedReplicaAndAStaleOneWaitForTheThird(t *testing.T) {
	disks := map[string]func(now, old *memdisk.Image) *memdisk.Image{
		"its own disk":  func(now, _ *memdisk.Image) *memdisk.Image { return now },
		"an old disk":   func(_, old *memdisk.Image) *memdisk.Image { return old },
		"an empty disk": func(_, _ *memdisk.Image) *memdisk.Image { return new(memdisk.Image) },
	}
	for name, choose := range disks {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, a, stale := s.cast()
			epoch, old := s.Epoch(0), a.Disk.Clone()
			s.Drop(all(to(stale), records))
			s.save("acknowledged")

			writer.Pause()
			a.Crash()
			a.Disk = choose(a.Disk, old)
			a.Start()
			s.Run(10 * time.Second)
			s.expect(s.Epoch(0) == epoch, "the epoch was closed without the writer")
			waiting := s.untilSaid("1 shards are down, waiting for " + writer.Addr)
			// An empty disk is a new member, so vouching for it would change nothing.
			s.expect(advisesVouching(waiting) == (name != "an empty disk"), "the advice is wrong")

			s.end("acknowledged")
		})
	}
}

func TestAnOperatorVouchesForADiskAndTheShardGoesOn(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, stale := s.cast()
	lag := s.Drop(all(to(stale), records))
	s.save("before")
	writer.Crash()
	a.Crash()
	lag.Release()
	a.Start()
	s.untilSaid("waiting for "+writer.Addr, "tideline vouch")

	s.vouch(a)
	s.save("after")
	s.end("before", "after")
}

func TestADamagedNodeThatLeadsServesItsPeersCopies(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	events := s.saveMany(20)
	s.client.Register(billing, "a", time.Hour).Must()
	s.Run(time.Second)

	writer.Crash()
	writer.Disk.DamageRuns(s.Rand, 1)
	writer.Disk.DamageCheckpoint(0)
	writer.Start()
	s.Run(time.Second)
	s.until(func() bool { return s.Writer(0) == writer })

	s.expectList(s.client.Read(orders), events...)
	s.expectList(s.client.Discover(billing), "a")
	writer.Disk.Scrub()
	s.end(events...)
	s.expectReached(coverage.FetchedFromPeer, coverage.Repaired)
}

// leaveOneCopyOfEach saves nine events, and calls before as it damages each node's disk.
// Only one copy of each record is left, and no two neighbours are on one disk.
func (s *story) leaveOneCopyOfEach(before func(*sim.Node)) (events []string) {
	epoch := s.Epoch(0)
	for range 9 {
		events = append(events, s.saveMany(1)...)
		s.Run(10 * time.Millisecond) // Each gets a batch of its own on each disk.
	}
	for i, n := range s.Nodes {
		before(n)
		for offset := range events {
			if offset%3 != i {
				n.Disk.DamageRun(0, epoch, record.Offset(offset))
			}
		}
		n.Disk.Scrub()
	}
	return events
}

func TestDifferentDamageOnEveryReplicaHeals(t *testing.T) {
	s := begin(t, sim.Config{})
	s.end(s.leaveOneCopyOfEach(func(*sim.Node) {})...)
	s.expectReached(coverage.Repaired)
}

// These disks are just as they would be if two of them had also lost a tenth event.
func TestDifferentDamageOnEveryCrashedReplicaIsReportedAndLosesNoRecord(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.leaveOneCopyOfEach((*sim.Node).Crash)
	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilSaid("too many disks of epoch 1 are lost or damaged, and with them any records from offset 9 on")
	s.acceptLoss()
	s.Settle()
	entries, gaps := s.surviving(orders)
	s.expectList(payloads(entries), events...)
	s.expect(gaps == 1, "a reader met %d losses", gaps)
	for _, n := range s.Nodes {
		s.expect(len(n.Disk.Intact(0, 1).Gaps(record.Range{To: 9})) == 0, "%v was not repaired", n)
	}
}

func TestANodeThatLosesItsMapDeletesNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	n, epoch := s.Writer(0), s.Epoch(0)
	events := s.saveMany(5)
	s.Run(time.Second)

	n.Crash()
	n.Disk.DamageRaftLog(1 << 20)
	s.Isolate(n)
	n.Start()
	s.Run(10 * time.Second)
	s.expect(n.Map() == nil && s.tail(n, epoch) == 5, "the node has a map, or has dropped records")
	s.end(events...)
}

func TestNodesAreKilledOverAndOver(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Weather.Torn = true
	var events []string
	for range 30 {
		more, _ := s.busy(3)
		events = append(events, more...)
		s.Nodes[s.Rand.IntN(3)].Restart()
		s.Run(s.Between(0, 300*time.Millisecond))
	}
	events = append(events, s.saveMany(1)...)
	s.end(events...)
}

func TestAStuckDiskCostsItsNodeTheShard(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	writer := s.Writer(0)
	writer.StallDisk()
	s.save("on the followers")

	s.untilSaid("over a second to sync")
	s.until(func() bool { return !slices.Contains(s.Replicas(0), writer) })
	s.save("on the stand-in")
	s.end("on the followers", "on the stand-in")
}

// Appends come so often that some arrive between the news of the full disk and the
// epoch that does without it. They must wait for that epoch.
func TestOneFullDiskRefusesNothing(t *testing.T) {
	for name, whose := range map[string]func(*story) *sim.Node{
		"the writer's": func(s *story) *sim.Node { return s.Writer(0) },
		"a follower's": func(s *story) *sim.Node { return s.Replicas(0)[1] },
		"the leader's": func(s *story) *sim.Node { return s.Leader() }, // It gives way, so there is an election too.
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			full := whose(s)
			full.FillDisk()
			var appends []*sim.Op
			for range 1000 {
				appends = append(appends, s.client.Append(orders, s.client.Unique()))
				s.Run(500 * time.Microsecond)
			}
			for _, op := range appends {
				op.Must()
			}
			s.expect(!slices.Contains(s.Replicas(0), full), "the full disk is still a replica")
		})
	}
}

// One full disk is left out of the epoch. With two of three, there is nowhere to go.
func TestAFullDiskRefusesEventsAndNothingElse(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, b := s.cast()
	s.save("fits")
	s.client.Keep(s.client.Register(billing, "old", 2*time.Second).Must())

	a.FillDisk()
	b.FillDisk()
	s.untilSaid("nearly full")
	s.Run(100 * time.Millisecond)
	s.expectError(s.client.Append(orders, "doesn't fit"), clientcore.ErrRefused, clientcore.ErrFull)

	writer.Crash()
	s.client.Keep(s.client.Register(billing, "new", 2*time.Second).Must())
	s.Run(10 * time.Second)
	s.expectList(s.client.Discover(billing), "new", "old")
	s.expectList(s.client.Read(orders), "fits")

	a.ResumeDisk()
	b.ResumeDisk()
	s.Run(100 * time.Millisecond)
	s.save("fits again")
	s.end("fits", "fits again")
}

func TestTheLimitOnRetainedBytesShortensRetention(t *testing.T) {
	const limit = 2000
	s := begin(t, sim.Config{MaxBytes: limit})
	s.client.Register(billing, "a", time.Hour).Must()
	s.Run(time.Second)
	events := s.saveMany(300)

	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		s.expect(n.Status().DiskBytes <= limit, "%v keeps %d bytes", n, n.Status().DiskBytes)
	}
	kept := s.client.Read(orders)
	s.expect(len(kept) > 50, "only %d events are left", len(kept))
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(0))}), clientcore.ErrTrimmed)

	// The registration's record has gone, and it lives on in the checkpoints.
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.expectList(s.client.Discover(billing), "a")
	s.end(events[len(events)-len(kept):]...)
}

func TestRecordsPastAClosedEndGoThoughTheShardStaysIdle(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second, Tuning: withoutHeads})
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.save("committed")
	s.strand("dropped")
	s.Isolate(writer)
	s.untilClosed(epoch)
	s.Heal()
	s.untilTrimmed()
	s.until(func() bool { return len(writer.Disk.Intact(0, epoch)) == 0 })
}
