package storage

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

func needsDescriptor(op errorfs.Op) bool {
	switch op.Kind {
	case errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate, errorfs.OpList, errorfs.OpReuseForWrite, errorfs.OpRemoveAll:
		return true
	}
	return false
}

func TestAStoreWaitsForDescriptors(t *testing.T) {
	var short atomic.Bool
	var tries atomic.Int64
	m := newMachine(t, withScrub, injecting(func(op errorfs.Op) error {
		if short.Load() && needsDescriptor(op) && tries.Add(1)%3 != 0 {
			return syscall.EMFILE
		}
		return nil
	}))
	short.Store(true)
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	log := disktest.NewLog(1)
	log.Fill(t, m, 100)
	log.Check(t, m, log.Runs)
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	for range 8 { // Pebble flushes, and begins new files.
		m.await(func(done func()) { m.store.SaveRaft(make([]byte, 300<<10), true, done) })
	}
	if got := disktest.LoadCheckpoint(t, m, 0); string(got) != "state" || m.store.Damage() != 0 {
		t.Fatalf("the checkpoint is %q, and damage is %d", got, m.store.Damage())
	}
}

func TestAStoreStopsWhileItWaitsForADescriptor(t *testing.T) {
	var short atomic.Bool
	var refusals atomic.Int64
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if short.Load() && needsDescriptor(op) {
			refusals.Add(1)
			return syscall.ENFILE
		}
		return nil
	}))
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	short.Store(true)
	m.store.LoadCheckpoint(0, func([]byte) {})
	m.store.Append(disktest.NewLog(1).Next())
	m.store.Sync(func() {})
	m.eventually("both wait", func() bool { return refusals.Load() > 20 || len(m.failures) > 0 })
	if len(m.failures) > 0 || !errors.Is(m.store.Close(), syscall.ENFILE) {
		t.Fatal("the store failed before it was closed, or didn't say why the write was never made")
	}
	short.Store(false)
	if m.start(); m.store.Damage() != 0 || m.store.Checkpointed(0) != 3 {
		t.Fatalf("damage is %d, and the checkpoint is at %d", m.store.Damage(), m.store.Checkpointed(0))
	}
}

// countingFS knows the most files that were open for reading at once.
type countingFS struct {
	vfs.FS
	open, most *atomic.Int64
}

func (fs countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	n := fs.open.Add(1)
	for most := fs.most.Load(); n > most && !fs.most.CompareAndSwap(most, n); {
		most = fs.most.Load()
	}
	return countedFile{f, fs.open}, nil
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

// limitDescriptors sets ulimit -n for the rest of a test, which must not be parallel.
func limitDescriptors(t *testing.T, limit uint64) {
	var old unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &old); err != nil {
		t.Fatal(os.NewSyscallError("getrlimit", err))
	}
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: old.Max}); err != nil {
		t.Fatal(os.NewSyscallError("setrlimit", err))
	}
	t.Cleanup(func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &old) })
}

func TestReadsKeepToAQuarterOfTheDescriptors(t *testing.T) {
	const files, limit, searches = 400, 512, 8
	limitDescriptors(t, limit)
	var open, most atomic.Int64
	m := newMachine(t, func(m *machine) {
		m.tuning.fileBytes, m.tuning.mapFor = 1, patience
		m.wrap = func(fs vfs.FS) vfs.FS { return countingFS{fs, &open, &most} }
	})
	for offset := range files {
		m.store.Append(kilobyteAt(1, offset))
		m.await(m.store.Sync)
	}
	m.restart()
	q := record.Query{
		Epoch: 1, Range: record.Range{To: files}, Filter: record.Filter{Class: record.Stream, Name: "rare"}, MaxRecords: 1, MaxBytes: 1,
	}
	for range searches {
		m.store.Read(q, func(record.Page) {})
	}
	for range searches {
		m.Step()
	}
	if most.Load() > limit/4 {
		t.Fatalf("%d files were open at once, under a limit of %d", most.Load(), limit)
	}
}
