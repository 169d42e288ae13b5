package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestATestSyncReachesAnIdleDiskOnce(t *testing.T) {
	var syncs atomic.Int64
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if syncsTestBlock(op) {
			syncs.Add(1)
		}
		return nil
	}))
	expect := func(after string, want int64) {
		t.Helper()
		if got := syncs.Load(); got != want {
			t.Fatalf("after %s the test block had been synced %d times, want %d", after, got, want)
		}
	}
	m.await(m.store.Sync)
	expect("an empty Sync", 0)
	m.await(m.store.TestSync)
	expect("a TestSync", 1)
	m.await(m.store.Sync)
	expect("another Sync", 1)
	m.restart() // The file is no stranger to the next boot.
	m.await(m.store.TestSync)
	expect("a restart and a TestSync", 2)
}

func TestAFailedTestSyncDoesNotStopTheStore(t *testing.T) {
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if syncsTestBlock(op) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	m.await(m.store.TestSync)
	m.await(m.store.Sync)
}

func TestATestSyncIsNotAnsweredByAnEarlierOne(t *testing.T) {
	began, proceed := make(chan struct{}, 2), make(chan struct{})
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if syncsTestBlock(op) {
			began <- struct{}{}
			<-proceed
		}
		return nil
	}))
	defer close(proceed)
	var first, second bool
	m.store.TestSync(func() { first = true })
	<-began
	m.store.TestSync(func() { second = true })
	proceed <- struct{}{}
	for !first {
		m.Step()
	}
	if second {
		t.Error("the second was answered before its own block was synced")
	}
}

func syncsTestBlock(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, testName)
}
