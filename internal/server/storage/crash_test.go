package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// promises is what a Store had been asked and had confirmed at some moment.
type promises struct {
	identity   disk.Identity
	runs       []record.Run
	floors     []disk.Floor
	checkpoint record.Offset
	raftItems  int
}

// busyLife opens a Store and uses all of it: the log rotates and is dropped, and
// checkpoints and Raft items are replaced. It keeps p up to date, and returns
// early if the Store fails.
func busyLife(m *machine, p *atomic.Pointer[promises]) { busyLifeUntil(m, p, nil, 0) }

// busyLifeUntil also returns once giveUp is closed, and leaves the Store's chores some time after each round.
func busyLifeUntil(m *machine, p *atomic.Pointer[promises], giveUp <-chan struct{}, rest time.Duration) {
	s, err := m.open()
	if err != nil {
		return
	}
	var now promises
	promise := func() { p.Store(new(now)) }
	await := func(start func(done func())) bool {
		start(func() {})
		select {
		case <-m.posted:
			return true
		case err := <-m.failures:
			m.failures <- err
			return false
		case <-giveUp:
			return false
		}
	}
	now.identity = disk.Identity{Node: s.Identity().Node}
	promise()
	if !await(func(done func()) { s.SaveCluster(9, done) }) {
		return
	}
	now.identity.Cluster = 9
	log := disktest.NewLog(1)
	for round := range 8 {
		for range 25 {
			s.Append(log.Next())
		}
		if !await(s.Sync) {
			return
		}
		now.runs = log.Runs
		promise()
		if round%3 == 2 {
			now.floors = floorsAt(record.Offset(10 * round))
			promise()
			s.Drop(now.floors)
		}
		next := record.Offset(round + 1)
		if !await(func(done func()) { s.SaveCheckpoint(0, next, fmt.Append(nil, next), done) }) {
			return
		}
		now.checkpoint = next
		promise()
		if !await(func(done func()) { s.SaveRaft(fmt.Append(nil, round), round%4 == 0, done) }) {
			return
		}
		now.raftItems++
		promise()
		time.Sleep(rest)
	}
}

// raftLogAfter returns the Raft log after busyLife has saved n items.
func raftLogAfter(n int) (items [][]byte) {
	for i := max(n-1, 0) / 4 * 4; i < n; i++ {
		items = append(items, fmt.Append(nil, i))
	}
	return items
}

func checkPromises(t *testing.T, fs vfs.FS, p *promises) {
	t.Helper()
	m := newMachine(t, func(m *machine) { m.fs = fs })
	defer m.stop()
	m.checkPromises(p)
}

func (m *machine) checkPromises(p *promises) {
	t := m.t
	t.Helper()
	id := m.store.Identity()
	if p.identity.Node != 0 && id.Node != p.identity.Node || p.identity.Cluster != 0 && id != p.identity {
		t.Fatalf("identity is %+v, want %+v", id, p.identity)
	}
	for _, run := range p.runs {
		if p.floors == nil || run.First >= p.floors[run.Shard].Offset {
			disktest.CheckRun(t, m, run)
		}
	}
	next := m.store.Checkpointed(0)
	if data := disktest.LoadCheckpoint(t, m, 0); next < p.checkpoint || next > 0 && string(data) != fmt.Sprint(next) {
		t.Fatalf("checkpoint is %q at %d, want at least %d", data, next, p.checkpoint)
	}
	got := m.store.RaftLog()
	if !slices.EqualFunc(got, raftLogAfter(p.raftItems), bytes.Equal) && !slices.EqualFunc(got, raftLogAfter(p.raftItems+1), bytes.Equal) {
		t.Fatalf("Raft log is %q after %d items", got, p.raftItems)
	}
}

func freshMachine(t *testing.T, fs vfs.FS, hook func(errorfs.Op) error) (*machine, *atomic.Pointer[promises]) {
	m, p := &machine{t: t, fs: fs, dir: "/var/data", tuning: smallTuning}, new(atomic.Pointer[promises])
	m.tuning.fileBytes = 12 << 10
	injecting(hook)(m)
	p.Store(new(promises))
	return m, p
}

func TestPowerCutBeforeEveryWrite(t *testing.T) {
	type crash struct {
		promises *promises
		fs       vfs.FS
	}
	var (
		mu      sync.Mutex
		crashes []crash
		removed bool
		m       *machine
		p       *atomic.Pointer[promises]
	)
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	m, p = freshMachine(t, mem, func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			mu.Lock()
			defer mu.Unlock()
			// What was confirmed before the cut must be there, but what was
			// dropped up to its end needn't.
			before := *p.Load()
			fs := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
			before.floors = p.Load().floors
			crashes = append(crashes, crash{&before, fs})
			removed = removed || (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRename) && strings.HasSuffix(op.Path, logSuffix)
		}
		return nil
	})
	busyLife(m, p)
	m.eventually("a file is dropped", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return removed
	})
	m.stop()
	for _, c := range crashes {
		checkPromises(t, c.fs, c.promises)
	}
}

func TestFailureOfEveryWrite(t *testing.T) {
	for n, reached := int64(1), true; reached; n++ {
		var writes atomic.Int64
		mem := vfs.NewCrashableMem()
		m, p := freshMachine(t, mem, func(op errorfs.Op) error {
			switch op.Kind {
			case errorfs.OpCreate, errorfs.OpRename, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpFileSyncData:
				if writes.Add(1) == n {
					return syscall.EIO
				}
			}
			return nil
		})
		busyLife(m, p)
		if m.store != nil {
			if len(m.failures) > 0 {
				m.store.Append(disktest.NewLog(1).Next())
				m.store.Sync(func() {})
			}
			before := m.store.Stats().Syncs
			err := m.store.Close()
			if len(m.failures) > 1 || len(m.failures) == 1 && (err == nil || m.store.Stats().Syncs != before) {
				t.Fatalf("write %d failed: Fail was called %d times, and Close gave %v", n, len(m.failures), err)
			}
		}
		reached = writes.Load() >= n
		checkPromises(t, mem.CrashClone(vfs.CrashCloneCfg{}), p.Load())
	}
}

// A killed process leaves its last batch in the page cache. If the next one served
// that batch without syncing it, a power cut would take back what it had said.
func TestOpenSyncsWhatItFinds(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, logSuffix) && broken.Load() {
			return syscall.EIO
		}
		return nil
	}))
	log := disktest.NewLog(1)
	log.Fill(t, m, 10)
	broken.Store(true)
	m.store.Append(log.Next())
	m.store.Sync(func() {})
	if err := <-m.failures; !errors.Is(err, syscall.EIO) || !errors.Is(m.store.Close(), syscall.EIO) {
		t.Fatalf("failed with %v", err)
	}
	if len(m.posted) > 0 || !disktest.Holds(m, log.Runs[:10]) {
		t.Fatal("a batch whose sync failed was confirmed")
	}
	broken.Store(false)
	m.start()
	log.Check(t, m, log.Runs)
	m.fs = m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	m.restart()
	log.Check(t, m, log.Runs)
}

func TestNothingIsConfirmedAfterAFailure(t *testing.T) {
	syncing, resume := make(chan struct{}), make(chan struct{})
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		switch {
		case op.Kind != errorfs.OpFileSyncData:
		case strings.HasSuffix(op.Path, logSuffix):
			close(syncing)
			<-resume
		case strings.Contains(op.Path, checkpointsDir):
			return syscall.EIO
		}
		return nil
	}))
	m.store.Append(disktest.NewLog(1).Next())
	m.store.Sync(func() {})
	<-syncing
	m.store.SaveCheckpoint(0, 1, []byte("state"), func() {})
	<-m.failures
	close(resume)
	if m.store.Close() == nil || len(m.posted) > 0 || !disktest.Holds(m, nil) {
		t.Fatal("a batch that was under way when the disk failed was confirmed")
	}
}
