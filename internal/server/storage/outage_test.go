package storage

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Shared storage that fails for a moment does so under every node. So what one Store
// throws away then, all do.

func isRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
}

func TestReadsThatFailForAWhileAtTheStartCostNoIdentityOrRaftLog(t *testing.T) {
	first := newMachine(t)
	first.saveRaft("table")
	first.restart()
	first.saveRaft("tail")
	first.stop()
	for _, length := range []int64{1, 2, 3, 4, 1 << 40} {
		for n, reached := int64(1), true; reached; n++ {
			var seen atomic.Int64
			m, _ := freshMachine(t, first.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), func(op errorfs.Op) error {
				if isRead(op) {
					if i := seen.Add(1); n <= i && i < n+length {
						return syscall.EIO
					}
				}
				return nil
			})
			if s, err := m.open(); err == nil {
				_ = s.Close() // It may fail too.
			}
			reached, m.wrap = seen.Load() >= n, nil
			if m.start(); m.store.Identity().Node != first.store.Identity().Node || len(m.store.RaftLog()) != 2 {
				t.Fatalf("%d reads failed from read %d on, and left %+v with %q", length, n, m.store.Identity(), m.store.RaftLog())
			}
			m.stop()
		}
	}
}

func TestARaftLogThatCouldNotBeReadIsKeptUntilThereIsAnother(t *testing.T) {
	m, _ := member(t)
	m.stop()
	injecting(func(op errorfs.Op) error {
		if isRead(op) && strings.Contains(op.Path, raftDir) {
			return syscall.EIO
		}
		return nil
	})(m)
	m.start()
	m.restart()
	m.wrap = nil
	if m.restart(); len(m.store.RaftLog()) != 1 {
		t.Fatalf("the Raft log is %q", m.store.RaftLog())
	}
}

// An outage fails reads until its Store takes that for damage, and cuts the power at each sync from the
// first failure on. One failed read would not do, since a scrub that a save overlaps proves nothing.
type outage struct {
	store   atomic.Pointer[Store]
	failed  atomic.Bool
	mu      sync.Mutex
	crashes []vfs.FS
}

// of has the reads be those of the files with that in their names.
func (o *outage) of(name string) func(*machine) {
	return func(m *machine) {
		mem := m.fs.(*vfs.MemFS)
		injecting(func(op errorfs.Op) error {
			if s := o.store.Load(); s != nil && s.Damage() == 0 && isRead(op) && strings.Contains(op.Path, name) {
				o.failed.Store(true)
				return syscall.EIO
			}
			if isSync(op) && o.failed.Load() {
				o.mu.Lock()
				defer o.mu.Unlock()
				o.crashes = append(o.crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})(m)
	}
}

func (o *outage) wantOneItemAfterEachPowerCut(m *machine) {
	m.t.Helper()
	m.stop()
	for i, fs := range o.crashes {
		m.fs, m.wrap, m.tuning = fs, nil, smallTuning
		if m.start(); len(m.store.RaftLog()) != 1 {
			m.t.Errorf("a power cut at sync %d of the cure left %d items", i, len(m.store.RaftLog()))
		}
		m.stop()
	}
}

func TestAPowerCutAfterTheScrubFailedToReadCostsNoRaftItem(t *testing.T) {
	var o outage
	m := newMachine(t, withScrub, o.of("MANIFEST"))
	m.saveRaft("map")
	o.store.Store(m.store)
	m.eventually("the scrub takes it for damage", func() bool { return m.store.Damage() != 0 })
	m.await(func(done func()) { m.store.ClearDamage(0, done) }) // It waits for the cure.
	o.wantOneItemAfterEachPowerCut(m)
}

func TestAPowerCutAfterACompactionFailedToReadCostsNoRaftItem(t *testing.T) {
	var o outage
	m := newMachine(t, o.of(".sst"))
	o.store.Store(m.store)
	m.eventually("a save takes it for damage", func() bool {
		m.await(func(done func()) { m.store.SaveRaft(make([]byte, 300<<10), true, done) })
		return m.store.Damage() != 0
	})
	o.wantOneItemAfterEachPowerCut(m)
}

// The damage may lie where only a compaction reads.
func TestARaftLogWhoseCompactionsKeepFailingIsSetAside(t *testing.T) {
	m := newMachine(t)
	for _, item := range []string{"first", "second"} {
		m.store.raft.db.damaged.Store(true)
		m.saveRaft(item)
	}
	if m.restart(); len(m.store.RaftLog()) != 2 || len(m.files(raftDir+".damaged", "")) == 0 {
		t.Fatalf("the Raft log is %q", m.store.RaftLog())
	}
}

// failCompactions has the next save find that a second compaction has failed, in files that are sound.
func (m *machine) failCompactions() {
	m.store.raft.db.damaged.Store(true)
	m.saveRaft("map")
	m.store.raft.db.damaged.Store(true)
}

func TestAPowerCutAfterASecondCompactionFailedCostsNoRaftItem(t *testing.T) {
	var o outage
	m := newMachine(t, o.of(".sst"))
	m.failCompactions()
	o.failed.Store(true)
	m.await(func(done func()) { m.store.SaveRaft([]byte("newer map"), true, done) })
	o.wantOneItemAfterEachPowerCut(m)
}

func TestALackOfRoomAfterASecondCompactionFailedCostsNoRaftItem(t *testing.T) {
	for n, reached := int64(1), true; reached; n++ {
		var armed atomic.Bool
		var seen atomic.Int64
		m := newMachine(t, injecting(func(op errorfs.Op) error {
			if armed.Load() && needsRoom(op) && strings.Contains(op.Path, raftDir) && seen.Add(1) >= n {
				return syscall.ENOSPC
			}
			return nil
		}))
		m.failCompactions()
		armed.Store(true)
		m.store.SaveRaft([]byte("newer map"), true, func() {})
		m.eventually("the save waits or ends", func() bool { return seen.Load() >= n || len(m.posted) > 0 })
		_ = m.store.Close() // It fails if the save was waiting.
		reached = seen.Load() >= n
		if m.start(); len(m.store.RaftLog()) != 1 { // There is still no room.
			t.Fatalf("no room from operation %d on left %q", n, m.store.RaftLog())
		}
		armed.Store(false)
		m.saveRaft("entry")
		if m.restart(); len(m.store.RaftLog()) != 2 {
			t.Fatalf("no room at operation %d, and then a save, left %q", n, m.store.RaftLog())
		}
		m.stop()
	}
}
