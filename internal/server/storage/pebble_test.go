package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble gives up with the words of the cause, and not with the cause itself.
func TestPebblesFatalErrorKeepsItsCause(t *testing.T) {
	var failing atomic.Bool
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if failing.Load() && isSync(op) && strings.Contains(op.Path, raftDir) {
			return syscall.EIO
		}
		return nil
	}))
	m.saveRaft("synced")
	failing.Store(true)
	g := m.store.raft.db
	if err := m.store.raft.save([][]byte{[]byte("refused")}, false); !errors.Is(err, syscall.EIO) || !errors.Is(g.cause, syscall.EIO) {
		t.Errorf("the cause is lost in %q or %q", err, g.cause)
	}
}
