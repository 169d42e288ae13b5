// Package disktest checks a disk.Disk against its contract. The real disk and the
// simulator's both pass it, which is the reason to believe that what the
// simulator proves about the protocol holds on real files.
package disktest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Machine owns a disk that starts empty and suffers no damage. The test's
// goroutine takes the node's turns.
type Machine interface {
	Disk() disk.Disk
	// Step lets the disk work until it has run at least one callback.
	Step()
	// PowerCut loses any part of what isn't synced, and opens the disk again.
	PowerCut()
}

// Run runs the suite, with a new machine for each test.
func Run(t *testing.T, newMachine func(*testing.T) Machine) {
	for _, test := range []struct {
		name string
		run  func(*testing.T, Machine)
	}{
		{"Identity", testIdentity},
		{"SyncOrder", testSyncOrder},
		{"Reads", testReads},
		{"PowerCutLosesSuffix", testPowerCutLosesSuffix},
		{"DropKeepsTheRest", testDropKeepsTheRest},
		{"Backfill", testBackfill},
		{"Clock", testClock},
		{"Checkpoints", testCheckpoints},
		{"RaftLog", testRaftLog},
		{"DamageOutlivesABoot", testDamageOutlivesABoot},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, newMachine(t)) })
	}
}

// Await starts an operation and steps m until it is done.
func Await(t testing.TB, m Machine, start func(done func())) {
	t.Helper()
	finished := false
	start(func() { finished = true })
	if finished {
		t.Fatal("done ran during the call")
	}
	for !finished {
		m.Step()
	}
}

// Read answers q from m's disk.
func Read(t testing.TB, m Machine, q record.Query) (page record.Page) {
	t.Helper()
	Await(t, m, func(done func()) { m.Disk().Read(q, func(p record.Page) { page = p; done() }) })
	return page
}

// LoadCheckpoint loads a checkpoint from m's disk.
func LoadCheckpoint(t testing.TB, m Machine, shard record.ShardID) (data []byte) {
	t.Helper()
	Await(t, m, func(done func()) { m.Disk().LoadCheckpoint(shard, func(b []byte) { data = b; done() }) })
	return data
}

func testIdentity(t *testing.T, m Machine) {
	first := m.Disk().Identity()
	if first.Node == 0 || first.Cluster != 0 || !first.New {
		t.Fatalf("an empty disk has identity %+v", first)
	}
	m.PowerCut()
	if got, want := m.Disk().Identity(), (disk.Identity{Node: first.Node}); got != want {
		t.Fatalf("identity is %+v, want %+v", got, want)
	}
	Await(t, m, func(done func()) { m.Disk().SaveCluster(7, done) })
	m.PowerCut()
	if got, want := m.Disk().Identity(), (disk.Identity{Node: first.Node, Cluster: 7}); got != want {
		t.Fatalf("identity is %+v, want %+v", got, want)
	}
}

func testSyncOrder(t *testing.T, m Machine) {
	Await(t, m, m.Disk().Sync) // With nothing queued.
	log, finished := NewLog(1), 0
	for i := range 100 {
		run := log.Next()
		m.Disk().Append(run)
		m.Disk().Sync(func() {
			if finished != i {
				t.Errorf("sync %d finished in place of %d", i, finished)
			}
			if m.Disk().Held(run.Shard, run.Epoch).Reach(run.First) < run.End() {
				t.Errorf("run %d is synced but not held", i)
			}
			finished++
		})
	}
	for finished < 100 {
		m.Step()
	}
}

func testReads(t *testing.T, m Machine) {
	log := NewLog(2)
	for range 3 {
		log.Fill(t, m, 400)
		log.Check(t, m, log.Runs)
		m.PowerCut()
		log.Check(t, m, log.Runs)
	}
}

func testPowerCutLosesSuffix(t *testing.T, m Machine) {
	log, rng := NewLog(3), rand.New(rand.NewPCG(3, 0))
	for range 10 {
		synced := len(log.Runs)
		for range 5 {
			for range rng.IntN(30) {
				m.Disk().Append(log.Next())
			}
			queued := len(log.Runs)
			m.Disk().Sync(func() { synced = queued })
			if rng.IntN(3) == 0 {
				m.Step()
			}
		}
		atLeast := synced
		m.PowerCut()
		log.CheckPrefix(t, m, atLeast)
	}
}

func testDropKeepsTheRest(t *testing.T, m Machine) {
	log := NewLog(4)
	log.Fill(t, m, 400)
	// The last shard has no floor.
	floors := make([]disk.Floor, Shards-1)
	for _, run := range log.Runs[:300] {
		if int(run.Shard) < len(floors) {
			floors[run.Shard] = disk.Floor{Epoch: run.Epoch, Offset: run.First}
		}
	}
	m.Disk().Drop(floors)
	for range 2 {
		log.Fill(t, m, 100)
		for _, run := range log.Runs {
			if int(run.Shard) >= len(floors) || run.First >= floors[run.Shard].Offset && run.Epoch >= floors[run.Shard].Epoch {
				CheckRun(t, m, run)
			}
		}
		m.PowerCut()
	}
}

func testBackfill(t *testing.T, m Machine) {
	log := NewLog(5)
	for range 200 {
		log.Next()
	}
	for i, run := range slices.Backward(log.Runs) {
		m.Disk().Append(log.Next())
		Await(t, m, func(done func()) { m.Disk().Backfill(run, time.Duration(200-i)*time.Second, done) })
		CheckRun(t, m, run)
	}
	Await(t, m, m.Disk().Sync)
	m.PowerCut()
	log.Check(t, m, log.Runs)
}

func testClock(t *testing.T, m Machine) {
	later := m.Disk().Clock() + time.Hour
	m.Disk().AdvanceClock(later)
	m.Disk().AdvanceClock(later - time.Minute)
	m.Disk().Append(NewLog(1).Next())
	Await(t, m, m.Disk().Sync)
	m.PowerCut()
	if now := m.Disk().Clock(); now < later || now > later+30*time.Minute {
		t.Fatalf("the clock was advanced to %v, and after a restart it reads %v", later, now)
	}
}

func testCheckpoints(t *testing.T, m Machine) {
	check := func(shard record.ShardID, next record.Offset, want []byte) {
		t.Helper()
		got := LoadCheckpoint(t, m, shard)
		if at := m.Disk().Checkpointed(shard); at != next || !bytes.Equal(got, want) || (got == nil) != (want == nil) {
			t.Fatalf("shard %d has checkpoint %q at %d, want %q at %d", shard, got, at, want, next)
		}
	}
	check(1, 0, nil)
	for next := record.Offset(1); next <= 3; next++ {
		data := fmt.Appendf(nil, "state below %d", next)
		Await(t, m, func(done func()) { m.Disk().SaveCheckpoint(1, next, data, done) })
		check(1, next, data)
	}
	m.Disk().SaveCheckpoint(1, 4, []byte("state below 4"), func() {})
	m.PowerCut()
	next := min(max(m.Disk().Checkpointed(1), 3), 4)
	check(1, next, fmt.Appendf(nil, "state below %d", next))
	check(2, 0, nil)
}

func testRaftLog(t *testing.T, m Machine) {
	var want [][]byte
	for i := range 20 {
		item, replace := fmt.Appendf(nil, "item %d", i), i%7 == 5
		Await(t, m, func(done func()) { m.Disk().SaveRaft(item, replace, done) })
		if replace {
			want = nil
		}
		want = append(want, item)
		if i%4 == 3 {
			m.PowerCut()
			if got := m.Disk().RaftLog(); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("Raft log is %q, want %q", got, want)
			}
		}
	}
}

func testDamageOutlivesABoot(t *testing.T, m Machine) {
	expect := func(damaged bool, when string) {
		t.Helper()
		if finding := m.Disk().Damage(); (finding != 0) != damaged {
			t.Fatalf("%s, Damage is %d", when, finding)
		}
	}
	m.PowerCut()
	expect(false, "on a new disk")
	m.Disk().MarkDamaged()
	expect(true, "once it is marked")
	Await(t, m, func(done func()) { m.Disk().SaveRaft([]byte("item"), false, done) })
	m.PowerCut()
	m.PowerCut()
	expect(true, "two boots later")

	earlier := m.Disk().Damage()
	m.Disk().MarkDamaged()
	Await(t, m, func(done func()) { m.Disk().ClearDamage(earlier, done) })
	expect(true, "after an earlier finding is cleared")
	Await(t, m, func(done func()) { m.Disk().ClearDamage(m.Disk().Damage(), done) })
	expect(false, "after the last finding is cleared")
	m.PowerCut()
	expect(false, "a boot later")
}
