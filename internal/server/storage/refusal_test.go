package storage

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (m *machine) saveRaft(item string) {
	m.t.Helper()
	m.await(func(done func()) { m.store.SaveRaft([]byte(item), false, done) })
}

func (m *machine) wantSoundRaftLog(want string) {
	m.t.Helper()
	if got := fmt.Sprintf("%s", m.store.RaftLog()); got != want || m.store.Damage() != 0 {
		m.t.Fatalf("the Raft log is %s, want %s, and damage is %d", got, want, m.store.Damage())
	}
}

// needsRoom reports whether a full disk can refuse an operation.
func needsRoom(op errorfs.Op) bool {
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpRename, errorfs.OpMkdirAll, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		return true
	}
	return false
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// eachRefusedStart runs try once for each operation of a start that picks picks. From that one
// on, all those fail with errno. Afterwards the disk is well again, and must have lost nothing.
func eachRefusedStart(t *testing.T, errno syscall.Errno, picks func(errorfs.Op) bool, try func(*machine)) {
	first := newMachine(t)
	first.saveRaft("table")
	first.restart()
	first.saveRaft("tail")
	first.stop()
	for n, reached := int64(1), true; reached; n++ {
		var seen atomic.Int64
		m, _ := freshMachine(t, first.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), func(op errorfs.Op) error {
			if picks(op) && seen.Add(1) >= n {
				return errno
			}
			return nil
		})
		hung := time.AfterFunc(patience, func() { panic(fmt.Sprintf("the store hangs when operation %d fails with %v", n, errno)) })
		try(m)
		hung.Stop()
		reached, m.wrap = seen.Load() >= n, nil
		m.start()
		m.wantSoundRaftLog("[table tail]")
		m.stop()
	}
}

func TestAWriteThatFailsAtTheStartIsNotDamage(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EROFS, syscall.ENOSPC} {
		eachRefusedStart(t, errno, func(op errorfs.Op) bool { return needsRoom(op) || isSync(op) }, func(m *machine) {
			if s, err := m.open(); err == nil {
				_ = s.Close() // It may fail too.
			}
		})
	}
}

func TestALackOfDescriptorsOrRightsAtTheStartIsNotDamage(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EACCES} {
		eachRefusedStart(t, errno, func(op errorfs.Op) bool { return op.Kind == errorfs.OpOpen }, func(m *machine) {
			if s, err := m.open(); err == nil {
				_ = s.Close() // It may fail too.
			}
		})
	}
}

// The file system reports room all along, as it does under a quota or without inodes.
func TestAStoreStartsAndStopsWhereverTheRoomRunsOut(t *testing.T) {
	eachRefusedStart(t, syscall.EDQUOT, needsRoom, func(m *machine) {
		m.start()
		m.wantSoundRaftLog("[table tail]")
		m.stop()
	})
}

func TestAStoreStopsWhileItsFirstSaveWaitsForRoom(t *testing.T) {
	for _, part := range []string{".sst", "MANIFEST", "OPTIONS"} {
		var refusals atomic.Int64
		m, d := onSmallDisk(t)
		m.saveRaft("map")
		m.stop()
		d.setFree(smallDiskBytes / 16) // That is full, so Open writes nothing.
		injecting(func(op errorfs.Op) error {
			if needsRoom(op) && strings.Contains(op.Path, part) || op.Kind == errorfs.OpRename && part == "OPTIONS" {
				refusals.Add(1)
				return syscall.ENOSPC
			}
			return nil
		})(m)
		m.start()
		m.store.SaveRaft([]byte("never synced"), false, func() {})
		m.eventually("the save waits", func() bool { return refusals.Load() > 10 })
		hung := time.AfterFunc(patience, func() { panic("Close hangs without room for " + part) })
		if err := m.store.Close(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("without room for %s, Close gave %v", part, err)
		}
		hung.Stop()
		m.wrap = nil
		m.start()
		m.wantSoundRaftLog("[map]")
	}
}

// Pebble deletes old files in the background. The next Open would take one that vanished for damage.
func TestAStartThatFailsLeavesNothingAtWork(t *testing.T) {
	const slowRemoval = 20 * time.Millisecond
	m, _ := member(t)
	m.stop()
	var pebbleOpened, returned, late atomic.Bool
	injecting(func(op errorfs.Op) error {
		switch {
		case op.Kind == errorfs.OpRename && strings.Contains(op.Path, raftDir):
			pebbleOpened.Store(true)
		case op.Kind == errorfs.OpRemove && pebbleOpened.Load():
			time.Sleep(slowRemoval)
			late.Store(returned.Load())
		case isSync(op) && op.Path == m.dir && pebbleOpened.Load():
			return syscall.EIO
		}
		return nil
	})(m)
	_, err := m.open()
	returned.Store(true)
	if time.Sleep(5 * slowRemoval); err == nil || late.Load() {
		t.Fatalf("Open gave %v, and a file was removed afterwards: %t", err, late.Load())
	}
}
