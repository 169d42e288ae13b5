package storage

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// setRaftLogAside leaves one item, in nextRaftDir.
func (m *machine) setRaftLogAside() {
	m.failCompactions()
	m.await(func(done func()) { m.store.SaveRaft([]byte("newer map"), true, done) })
}

func TestErrorsAtTheStartCostNoRaftLogThatHasItsOtherName(t *testing.T) {
	first := newMachine(t)
	first.setRaftLogAside()
	first.stop()
	for _, length := range []int64{1, 2, 3, 4} {
		for n, reached := int64(1), true; reached; n++ {
			var seen atomic.Int64
			m, _ := freshMachine(t, first.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), func(op errorfs.Op) error {
				if strings.Contains(op.Path, raftDir) {
					if i := seen.Add(1); n <= i && i < n+length {
						return syscall.EIO
					}
				}
				return nil
			})
			if s, err := m.open(); err == nil {
				if len(s.RaftLog()) != 1 && s.Damage() == 0 {
					t.Errorf("with %d errors from operation %d on, the Raft log seems sound, and is %q", length, n, s.RaftLog())
				}
				_ = s.Close() // It may fail too.
			}
			reached, m.wrap = seen.Load() >= n, nil
			if m.start(); len(m.store.RaftLog()) != 1 {
				t.Errorf("%d errors from operation %d on left %q", length, n, m.store.RaftLog())
			}
			m.stop()
		}
	}
}

func TestAnErrorAndAPowerCutWhileARaftLogIsSetAsideCostNoItem(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, before := range []func(*machine){func(*machine) {}, (*machine).setRaftLogAside} {
		for n, reached := int64(1), true; reached; n++ {
			var armed atomic.Bool
			var seen atomic.Int64
			m := newMachine(t, injecting(func(op errorfs.Op) error {
				if armed.Load() && strings.Contains(op.Path, raftDir) && seen.Add(1) == n {
					return syscall.EIO
				}
				return nil
			}))
			before(m)
			m.saveRaft("confirmed")
			m.store.raft.spared = true
			m.store.raft.db.damaged.Store(true)
			want := m.store.raft.snapshot()
			armed.Store(true)
			if m.store.raft.save([][]byte{[]byte("last")}, false) == nil {
				want = append(want, []byte("last"))
			}
			armed.Store(false)
			reached = seen.Load() >= n
			mem := m.fs.(*vfs.MemFS)
			cuts := []vfs.FS{mem.CrashClone(vfs.CrashCloneCfg{}), mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}), mem}
			_ = m.store.Close() // It may fail too.
			for i, fs := range cuts {
				m.fs = fs
				m.start()
				if got := m.store.RaftLog(); len(got) < len(want) || !slices.EqualFunc(got[:len(want)], want, slices.Equal) {
					t.Errorf("an error at operation %d, and cut %d, left %q and not %q", n, i, got, want)
				}
				m.stop()
			}
		}
	}
}
