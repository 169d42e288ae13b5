package storage

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

const notedBoot, notedTerm = 7, 3

func withNote(m *machine) {
	var info unix.Stat_t
	m.must(unix.Stat(m.dir, &info))
	if _, err := mountOf(&info); err != nil {
		m.t.Skip(err)
	}
	m.noteDir = memoryDir(m)
}

func memoryDir(m *machine) string {
	dir, err := os.MkdirTemp("/dev/shm", "tideline-test-")
	m.must(err)
	m.t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// kill stops the Store, and leaves its note as the death of the process would.
func (m *machine) kill() {
	n := &m.store.note
	n.mu.Lock()
	if n.file != nil {
		n.file.Close()
	}
	n.file, n.values, n.slots = nil, nil, nil
	n.mu.Unlock()
	_ = m.store.Close() // It returns any failure that the test has caused.
}

func (m *machine) noteBootAndTerm() {
	m.store.NoteBoot(notedBoot)
	m.store.NoteTerm(notedTerm)
}

func (m *machine) wantProof(want bool) {
	m.t.Helper()
	if boot, term := m.store.HasAllOf(notedBoot), m.store.NotedTerm(); boot != want || (term == notedTerm) != want {
		m.t.Fatalf("the boot is proved: %v, and the term is %d, but the proof should be %v", boot, term, want)
	}
}

func (m *machine) shell(script string) {
	m.t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = m.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		m.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// writeEverything adds a record, a Raft item and a checkpoint.
func (m *machine) writeEverything(offset int) {
	m.appendSynced(kilobyteAt(1, offset))
	m.saveRaft("item")
	m.await(func(done func()) { m.store.SaveCheckpoint(0, record.Offset(offset+1), []byte("state"), done) })
}

func TestAProofOutlivesCrashesAndRetention(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	m.noteBootAndTerm()
	for round := range 4 {
		for i := range 20 {
			m.writeEverything(20*round + i)
		}
		m.await(func(done func()) { m.store.SaveRaft([]byte("all"), true, done) })
		m.await(func(done func()) { m.store.SaveCheckpoint(0, 1, []byte("earlier"), done) })
		if round == 2 {
			first := m.files(logDir, logSuffix)[0]
			m.store.Drop([]disk.Floor{{Epoch: 1, Offset: 50}})
			m.eventually("a file is deleted", func() bool { return !slices.Contains(m.files(logDir, logSuffix), first) })
			m.await(func(done func()) { m.store.RetireCheckpoint(0, done) })
		}
		m.kill()
		m.start()
		m.wantProof(true)
	}
}

// The process may die after a sync, and before it has noted that.
func TestADiskThatIsAheadOfItsNoteIsProved(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	m.noteBootAndTerm()
	m.writeEverything(0)
	n := &m.store.note
	before := noteValues{}
	for _, key := range slices.Concat(n.inOrder(fileSlot), n.inOrder(checkpointSlot), []noteKey{syncedRaftKey}) {
		before[key], _ = n.get(key)
	}
	m.writeEverything(1)
	for key, value := range before {
		n.set(key, value)
	}
	m.kill()
	m.start()
	m.wantProof(true)
}

// Each script runs in the directory after a crash. ../old is a copy from one write earlier.
func TestNoProofForADirectoryThatWasChangedOrCopied(t *testing.T) {
	for name, script := range map[string]string{
		"an old copy in place":   "cp -a ../old/. .",
		"an old copy beside it":  "cd ..; rm -r data; mv old data",
		"an exact copy":          "cd ..; cp -a data new; rm -r data; mv new data",
		"an exact copy in place": "cp -a . ../new; cp -a ../new/. .",
		// These leave the lock file alone, as a rollback below the file system would.
		"an old log":        "rm -r log; cp -a ../old/log .",
		"an old Raft log":   "rm -r raft; cp -a ../old/raft .",
		"an old checkpoint": "cp -a ../old/checkpoints .",
		"no checkpoint":     "rm checkpoints/*.ckpt",
		"a log file less":   "rm log/*.log log/*.idx",
		"a torn last batch": "rm log/*.idx; truncate -s -1 log/*.log",
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, onRealDisk, func(m *machine) { withNote(m); m.dir = filepath.Join(m.dir, "data") })
			m.noteBootAndTerm()
			m.writeEverything(0)
			m.shell("cp -a . ../old")
			m.writeEverything(1)
			m.kill()
			m.shell(script)
			for range 2 {
				m.start()
				m.wantProof(false)
				m.kill()
			}
		})
	}
}

func TestWhatVoidsANote(t *testing.T) {
	var failing atomic.Bool
	failSyncs := injecting(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})
	for name, event := range map[string]func(*machine){
		"a clean stop":   (*machine).stop,
		"a new identity": func(m *machine) { m.must(m.store.RenewIdentity()) },
		"damage that was mended": func(m *machine) {
			m.store.MarkDamaged()
			m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
		},
		"damage that a read finds": func(m *machine) {
			m.flip(m.files(logDir, logSuffix)[0], 500)
			m.await(func(done func()) {
				m.store.Read(record.Query{Epoch: 1, Range: record.Range{To: 1}, MaxRecords: 1, MaxBytes: 1 << 20}, func(record.Page) { done() })
			})
			m.eventually("the damage is found", func() bool { return m.store.Damage() != 0 })
			m.wantProof(false)
		},
		"a failed sync": func(m *machine) {
			failing.Store(true)
			defer failing.Store(false)
			m.store.Append(kilobyteAt(1, 1))
			m.store.Sync(func() {})
			m.eventually("the sync fails", func() bool { return len(m.failures) > 0 })
		},
		"a note that can't be written": func(m *machine) {
			m.store.note.file.Close()
			m.writeEverything(1)
		},
		"another machine": func(m *machine) { m.noteDir = memoryDir(m) },
		"a process that had another note": func(m *machine) {
			m.kill()
			time.Sleep(20 * time.Millisecond) // Change times may be as coarse as the kernel's tick.
			own := m.noteDir
			m.noteDir = memoryDir(m)
			m.start()
			m.noteDir = own
		},
		"a second process on a copy": func(m *machine) {
			second := *m
			second.dir = m.t.TempDir()
			m.shell("cp -a . " + second.dir)
			second.start()
			second.wantProof(false)
			second.kill()
		},
		"a note that others can write": func(m *machine) { m.must(m.store.note.file.Chmod(0o666)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, onRealDisk, withNote, failSyncs)
			m.noteBootAndTerm()
			m.writeEverything(0)
			m.wantProof(true)
			event(m)
			m.kill()
			m.start()
			m.wantProof(false)
		})
	}
}

func TestNoNoteIsKeptOnADisk(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote, func(m *machine) { m.noteDir = t.TempDir() })
	m.noteBootAndTerm()
	m.wantProof(false)
}

func TestANoteForgetsItsOldestBoots(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	for boot := range uint64(maxNotedBoots + 1) {
		m.store.NoteBoot(boot)
	}
	m.kill()
	m.start()
	if m.store.HasAllOf(0) || !m.store.HasAllOf(1) || !m.store.HasAllOf(maxNotedBoots) {
		t.Fatal("the note should have all but the first boot")
	}
}

func TestOnlyNotesThatAreOldAndIdleAreRemoved(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	m.shell("cd " + m.noteDir + "; umask 077; touch other " + notePrefix + "old; touch -d '2 days ago' *; touch " + notePrefix + "recent")
	removeStaleNotes(m.noteDir)
	left, err := filepath.Glob(filepath.Join(m.noteDir, "*"))
	if m.must(err); len(left) != 3 || slices.Contains(left, filepath.Join(m.noteDir, notePrefix+"old")) {
		t.Fatalf("left: %v", left)
	}
}

// A start that fails at some step leaves what one that is killed there does.
func TestAProofOutlivesAStartThatNeverEnds(t *testing.T) {
	var stepsLeft atomic.Int64
	m := newMachine(t, onRealDisk, withNote, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && stepsLeft.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	}))
	m.noteBootAndTerm()
	m.writeEverything(0)
	if _, err := m.open(); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second start gave %v", err)
	}
	m.kill()
	for steps := int64(1); ; steps++ {
		stepsLeft.Store(steps)
		if _, err := m.open(); err == nil {
			break
		}
	}
	stepsLeft.Store(0)
	m.wantProof(true)
}

func TestAProofOutlivesACrashJustAsTheLockFileIsTouched(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	m.noteBootAndTerm()
	here, err := placeOf(m.dir)
	m.must(err)
	now := time.Now()
	m.store.note.set(here.nextKey(now.UnixNano()), 0)
	m.store.note.delete(here.key())
	m.must(moveTimes(filepath.Join(m.dir, lockName), now))
	m.kill()
	m.start()
	m.wantProof(true)
}

func TestAProofOutlivesAStopJustAfterAStart(t *testing.T) {
	m := newMachine(t, onRealDisk, withNote)
	m.noteBootAndTerm()
	m.writeEverything(0)
	m.kill()
	m.start()
	m.restart()
	m.wantProof(true)
}
