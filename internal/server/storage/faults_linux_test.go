package storage

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var faultSteps = flag.Int("fault-steps", 25, "how many steps TestAFaultAtAnyStep strikes with each fault")

// A faultyDisk fails from one step on. Every write, sync, rename and deletion is a step.
type faultyDisk struct {
	vfs.FS
	fault
	noteDir string

	mu sync.Mutex
	// strikeAt is the first step to fail, or 0 once the fault is over.
	steps, strikeAt int
	// badFrom has where each file's unreadable bytes begin.
	badFrom map[string]int64
}

type fault struct {
	errno syscall.Errno
	// strikes has the kinds of step that fail.
	strikes func(errorfs.OpKind) bool
	// once ends the fault after one step.
	once bool
	// spoils leaves a file's unsynced bytes unreadable if its sync fails, as ext4 does until it is mounted again.
	spoils bool
	// dies keeps a process that has a note from cutting those off.
	dies bool
}

func (d *faultyDisk) step(op errorfs.Op) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.steps++; d.strikeAt == 0 || d.steps < d.strikeAt || !d.strikes(op.Kind) {
		return nil
	}
	if d.once {
		d.strikeAt = 0
	}
	return d.errno
}

func (d *faultyDisk) heal() (steps int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strikeAt = 0
	return d.steps
}

func (d *faultyDisk) wrap(fs vfs.FS) vfs.FS {
	d.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpRename, errorfs.OpReuseForWrite, errorfs.OpRemove, errorfs.OpRemoveAll, errorfs.OpMkdirAll, errorfs.OpFileSync, errorfs.OpFileSyncData:
			return d.step(op)
		}
		return nil
	}))
	return d
}

func (d *faultyDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.mu.Lock()
	delete(d.badFrom, name)
	d.mu.Unlock()
	f, err := d.FS.Create(name, category)
	return &faultyFile{File: f, disk: d, name: name, writes: true}, err
}

func (d *faultyDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(old, name, category)
	return &faultyFile{File: f, disk: d, name: name, writes: true}, err
}

func (d *faultyDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return &faultyFile{File: f, disk: d, name: name}, err
}

type faultyFile struct {
	vfs.File
	disk             *faultyDisk
	name             string
	writes           bool
	position, synced int64
}

func (f *faultyFile) Fd() uintptr {
	if notes, _ := os.ReadDir(f.disk.noteDir); f.writes && (!f.disk.dies || len(notes) == 0) {
		return f.File.Fd()
	}
	return vfs.InvalidFd
}

func (f *faultyFile) Write(p []byte) (int, error) { return f.WriteAt(p, f.position) }

// WriteAt is cut short by a fault.
func (f *faultyFile) WriteAt(p []byte, pos int64) (int, error) {
	fault := f.disk.step(errorfs.Op{Kind: errorfs.OpFileWriteAt})
	if fault != nil {
		p = p[:len(p)/2]
	}
	n, err := f.File.WriteAt(p, pos)
	f.position = pos + int64(n)
	return n, cmp.Or(err, fault)
}

func (f *faultyFile) Sync() error { return f.SyncData() }

func (f *faultyFile) SyncData() error {
	err := f.File.SyncData()
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if _, spoiled := f.disk.badFrom[f.name]; err == nil {
		f.synced = f.position
	} else if f.writes && f.disk.spoils && !spoiled {
		f.disk.badFrom[f.name] = (f.synced + blockBytes - 1) / blockBytes * blockBytes
	}
	return err
}

func (f *faultyFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	if f.position += int64(n); n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *faultyFile) ReadAt(p []byte, pos int64) (int, error) {
	n, err := f.File.ReadAt(p, pos)
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if from, spoiled := f.disk.badFrom[f.name]; spoiled && n > 0 && pos+int64(n) > from {
		return 0, syscall.EIO
	}
	return n, err
}

func syncs(kind errorfs.OpKind) bool {
	return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData
}

func takesRoom(kind errorfs.OpKind) bool { return kind == errorfs.OpFileWriteAt }

func anyStep(errorfs.OpKind) bool { return true }

// Each of these faults may strike every disk of a cluster at once. So none may cost what was synced, or be called damage.
func TestAFaultAtAnyStep(t *testing.T) {
	for name, c := range map[string]struct {
		fault
		configure []func(*machine)
	}{
		"one step fails":                         {fault: fault{errno: syscall.EIO, strikes: anyStep, once: true}},
		"all further steps fail":                 {fault: fault{errno: syscall.EIO, strikes: anyStep}},
		"writes find no room":                    {fault: fault{errno: syscall.ENOSPC, strikes: takesRoom}},
		"syncs find no room":                     {fault: fault{errno: syscall.ENOSPC, strikes: syncs}},
		"no descriptor is left":                  {fault: fault{errno: syscall.EMFILE, strikes: func(kind errorfs.OpKind) bool { return kind == errorfs.OpCreate }}},
		"syncs spoil their bytes":                {fault{errno: syscall.EIO, strikes: syncs, spoils: true}, []func(*machine){onRealDisk}},
		"syncs spoil them, and the process dies": {fault{errno: syscall.EIO, strikes: syncs, spoils: true, dies: true}, []func(*machine){onRealDisk, withNote}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			steps := liveThrough(t, c.fault, 0, c.configure)
			for _, step := range rand.New(rand.NewPCG(1, 2)).Perm(steps)[:min(*faultSteps, steps)] {
				t.Run(fmt.Sprint("step ", step+1), func(t *testing.T) { liveThrough(t, c.fault, step+1, c.configure) })
			}
		})
	}
}

// liveThrough has a Store meet a fault, stops it, and checks the next. It returns how many steps the first took.
func liveThrough(t *testing.T, f fault, strikeAt int, configure []func(*machine)) (steps int) {
	d := &faultyDisk{fault: f, badFrom: make(map[string]int64)}
	m, p := freshMachine(t, vfs.NewCrashableMem(), nil)
	for _, f := range append(configure, withPacks) {
		f(m)
	}
	d.noteDir = m.noteDir
	m.wrap, m.tuning.packAfter, m.rng = d.wrap, 1, rand.New(rand.NewPCG(uint64(strikeAt), 0))
	m.start()
	m.await(func(done func()) { m.store.SaveCluster(9, done) })
	m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
	m.stop()
	d.steps, d.strikeAt = 0, strikeAt

	struck := func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return strikeAt > 0 && d.steps >= strikeAt
	}
	giveUp, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	go func() { // A Store waits for room and descriptors until it is stopped.
		defer close(giveUp)
		for left := 30; left > 0; time.Sleep(time.Millisecond) {
			select {
			case <-finished:
				return
			default:
			}
			if struck() {
				left--
			}
		}
	}()
	m.store = nil
	busyLifeUntil(m, p, giveUp, 5*m.tuning.tick)
	if m.store != nil {
		_ = m.store.Close() // It returns the fault.
	}
	steps = d.heal()

	if mem, ok := m.fs.(*vfs.MemFS); ok && m.rng.IntN(2) == 0 {
		m.fs = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.rng.IntN(3), RNG: m.rng})
	}
	m.tuning = smallTuning
	m.start()
	defer m.stop()
	m.awaitStartCheck()
	if m.checkPromises(p.Load()); m.store.Damage() != 0 {
		t.Errorf("the disk is called damaged, and LostRecords is %v", m.store.LostRecords())
	}
	return steps
}

// Pebble's log takes a new block only with a large item.
func TestAFailedSyncOfTheRaftLogCostsNoSyncedItem(t *testing.T) {
	for name, dies := range map[string]bool{"without a note": false, "the process dies": true} {
		t.Run(name, func(t *testing.T) {
			d := &faultyDisk{fault: fault{errno: syscall.EIO, strikes: syncs, spoils: true, dies: dies}, badFrom: make(map[string]int64)}
			m := newMachine(t, onRealDisk, func(m *machine) {
				if m.wrap = d.wrap; dies {
					withNote(m)
					d.noteDir = m.noteDir
				}
			})
			m.saveRaft("synced")
			d.mu.Lock()
			d.strikeAt = 1
			d.mu.Unlock()
			m.store.SaveRaft([]byte(strings.Repeat("x", 3*blockBytes)), false, func() {})
			<-m.failures
			_ = m.store.Close() // It returns the fault.
			d.heal()
			if m.start(); len(m.store.RaftLog()) != 1 || m.store.Damage() != 0 {
				t.Fatalf("the Raft log has %d items, and Damage is %d", len(m.store.RaftLog()), m.store.Damage())
			}
		})
	}
}
