package storage

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
)

const patience = 30 * time.Second

var discard = slog.New(slog.DiscardHandler)

// smallTuning gives many files, which are recycled, wide reads, no scrub and, on a real disk, mappings that come and go.
var smallTuning = tuning{
	fileBytes: 16 << 10, minFileAge: time.Hour, tick: 2 * time.Millisecond, scrubDelay: time.Hour, mapAfter: 2, mapFor: 5 * time.Millisecond,
	longestSearch: time.Hour, mostSpares: 4, spareFor: time.Hour,
}

// A machine is a Store on a file system that can crash, with the test's goroutine
// taking the node's turns.
type machine struct {
	t      testing.TB
	store  *Store
	fs     vfs.FS
	dir    string
	tuning tuning
	rng    *rand.Rand
	// wrap, if set, comes between the Store and fs.
	wrap     func(vfs.FS) vfs.FS
	maxBytes uint64
	noteDir  string

	posted   chan func()
	failures chan error
}

func newMachine(t testing.TB, configure ...func(*machine)) *machine {
	m := &machine{t: t, fs: vfs.NewCrashableMem(), dir: "/var/data", tuning: smallTuning, rng: rand.New(rand.NewPCG(1, 2))}
	for _, f := range configure {
		f(m)
	}
	m.start()
	m.store.AdvanceClock(48 * time.Hour) // The cluster must be older than the records that tests backfill.
	t.Cleanup(func() {
		if m.store != nil {
			m.store.Close()
		}
	})
	return m
}

func onRealDisk(m *machine) { m.fs, m.dir = vfs.Default, m.t.TempDir() }

func withScrub(m *machine) {
	m.tuning.scrubDelay, m.tuning.scrubRest = time.Millisecond, time.Millisecond
}

// injecting has hook see, and perhaps fail, each operation on the file system.
func injecting(hook func(errorfs.Op) error) func(*machine) {
	return func(m *machine) {
		m.wrap = func(fs vfs.FS) vfs.FS { return errorfs.Wrap(fs, errorfs.InjectorFunc(hook)) }
	}
}

func (m *machine) open() (*Store, error) {
	posted, failures := make(chan func(), 1<<12), make(chan error, 10)
	o := Options{
		Dir: m.dir, NoteDir: m.noteDir, FS: m.fs, MaxBytes: m.maxBytes,
		Post: func(f func()) { posted <- f },
		Fail: func(err error) { failures <- err },
	}
	if m.wrap != nil {
		o.FS = m.wrap(m.fs)
	}
	s, err := open(o, m.tuning)
	if err == nil {
		m.store, m.posted, m.failures = s, posted, failures
		if m.tuning.packAfter == 1 {
			s.Drop(nil) // Packing begins with the first floors.
		}
	}
	return s, err
}

func (m *machine) start() {
	m.t.Helper()
	if _, err := m.open(); err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) stop() {
	m.t.Helper()
	if err := m.store.Close(); err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) restart() {
	m.t.Helper()
	m.stop()
	m.start()
}

func (m *machine) Disk() disk.Disk { return m.store }

func (m *machine) Step() {
	select {
	case f := <-m.posted:
		f()
	case err := <-m.failures:
		m.t.Fatalf("the store failed: %v", err)
	case <-time.After(patience):
		m.t.Fatal("no callback came")
	}
}

// PowerCut keeps none, half or most of the unsynced pages and names. On a real
// disk it can only restart.
func (m *machine) PowerCut() {
	m.t.Helper()
	if mem, ok := m.fs.(*vfs.MemFS); ok {
		m.fs = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 45 * m.rng.IntN(3), RNG: m.rng})
	}
	m.restart()
}

func (m *machine) await(start func(done func())) {
	m.t.Helper()
	disktest.Await(m.t, m, start)
}

func (m *machine) eventually(what string, cond func() bool) {
	m.t.Helper()
	for deadline := time.Now().Add(patience); !cond(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (m *machine) root() directory { return directory{m.fs, m.dir} }

// files returns the paths, from the data directory, of a subdirectory's files, but for the log's marker.
func (m *machine) files(sub, suffix string) (paths []string) {
	names, err := m.fs.List(m.root().join(sub))
	if err != nil {
		m.t.Fatal(err)
	}
	for _, name := range names {
		if strings.HasSuffix(name, suffix) && name != markerName {
			paths = append(paths, m.fs.PathJoin(sub, name))
		}
	}
	slices.Sort(paths)
	return paths
}

func (m *machine) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) contents(path string) []byte {
	b, err := m.root().readFile(path)
	m.must(err)
	return b
}

// flip flips a bit in place, where open handles see it.
func (m *machine) flip(path string, pos int) {
	b := []byte{m.contents(path)[pos] ^ 1<<m.rng.IntN(8)}
	f, err := m.fs.OpenReadWrite(m.root().join(path), vfs.WriteCategoryUnspecified)
	m.must(err)
	_, err = f.WriteAt(b, int64(pos))
	m.must(err)
	m.must(f.Sync())
	m.must(f.Close())
}

func TestContract(t *testing.T) {
	for name, configure := range map[string]func(*machine){
		"small files":    withScrub,
		"large files":    func(m *machine) { m.tuning = defaultTuning },
		"narrow reads":   func(m *machine) { m.tuning.slowSpan = time.Hour },
		"small packs":    func(m *machine) { withPacks(m); m.tuning.packAfter = 1 },
		"brief searches": func(m *machine) { m.tuning.longestSearch = 0 },
		"real disk":      onRealDisk,
	} {
		t.Run(name, func(t *testing.T) {
			disktest.Run(t, func(t *testing.T) disktest.Machine { return newMachine(t, configure) })
		})
	}
}
