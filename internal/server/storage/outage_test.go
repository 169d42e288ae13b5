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

func TestAPowerCutAfterTheScrubFailedToReadCostsNoRaftItem(t *testing.T) {
	var (
		failNext, failed atomic.Bool
		mu               sync.Mutex
		crashes          []vfs.FS
	)
	mem := vfs.NewCrashableMem()
	m := newMachine(t, withScrub, func(m *machine) { m.fs = mem }, injecting(func(op errorfs.Op) error {
		if isRead(op) && strings.Contains(op.Path, "MANIFEST") && failNext.CompareAndSwap(true, false) {
			failed.Store(true)
			return syscall.EIO
		}
		if isSync(op) && failed.Load() {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	m.saveRaft("map")
	failNext.Store(true)
	m.eventually("the scrub takes it for damage", func() bool { return m.store.Damage() != 0 })
	m.await(func(done func()) { m.store.ClearDamage(0, done) }) // It waits for the cure.
	m.stop()
	for i, fs := range crashes {
		m.fs, m.wrap, m.tuning = fs, nil, smallTuning
		if m.start(); len(m.store.RaftLog()) != 1 {
			t.Errorf("a power cut at sync %d of the cure left %q", i, m.store.RaftLog())
		}
		m.stop()
	}
}
