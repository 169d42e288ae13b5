package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// failing has some operations on the files with a suffix fail, while on is set.
func failing(on *atomic.Bool, suffix string, errno syscall.Errno, kind errorfs.OpKind) func(*machine) {
	return injecting(func(op errorfs.Op) error {
		if on.Load() && op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
			return errno
		}
		return nil
	})
}

func (m *machine) readFirst() {
	disktest.Read(m.t, m, record.Query{Epoch: 1, Range: record.Range{To: 1}, MaxRecords: 1, MaxBytes: 1 << 20})
}

// rereadAll does what the rereader would, and takes the node's turns.
func (m *machine) rereadAll() {
	m.store.records.packs.reread()
	for _, f := range m.store.records.catalog.list() {
		m.store.records.reread(f)
	}
	m.await(m.store.Sync)
}

func TestALossIsTakenBackOnceItsFileReadsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		suffix string
		find   func(*machine)
	}{
		"by a start after a crash": {logSuffix, (*machine).PowerCut},
		"by a read of the log":     {logSuffix, (*machine).readFirst},
		"by a read of a pack":      {packSuffix, (*machine).readFirst},
	} {
		t.Run(name, func(t *testing.T) {
			var unreadable atomic.Bool
			m := newMachine(t, failing(&unreadable, c.suffix, syscall.EIO, errorfs.OpFileReadAt), func(m *machine) {
				if c.suffix == packSuffix {
					withPacks(m)
				}
			})
			m.await(func(done func()) { m.store.SaveCluster(7, done) })
			if m.appendSynced(kilobyteAt(1, 0)); c.suffix == packSuffix {
				m.awaitPacks()
				m.restart()
				m.awaitStartCheck()
			}
			unreadable.Store(true)
			c.find(m)
			m.PowerCut()
			if m.rereadAll(); !m.store.LostRecords() {
				t.Fatal("a file that can't be read is no loss")
			}
			unreadable.Store(false)
			if m.rereadAll(); m.store.LostRecords() || len(m.store.Held(0, 1)) == 0 {
				t.Fatalf("the disk holds %v, and LostRecords is %v", m.store.Held(0, 1), m.store.LostRecords())
			}
			if m.PowerCut(); m.store.LostRecords() {
				t.Fatal("the loss is back after a power cut")
			}
		})
	}
}

func TestALossStandsWhileItsFileLacksABatch(t *testing.T) {
	var unreadable atomic.Bool
	m := newMachine(t, failing(&unreadable, logSuffix, syscall.EIO, errorfs.OpFileReadAt))
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(1, 1))
	unreadable.Store(true)
	m.readFirst()
	unreadable.Store(false)
	m.flip(m.files(logDir, logSuffix)[0], 1500)
	if m.rereadAll(); !m.store.LostRecords() || len(m.store.Held(0, 1)) == 0 {
		t.Fatalf("the disk holds %v, and LostRecords is %v", m.store.Held(0, 1), m.store.LostRecords())
	}
}

func TestPacksThatGoWithoutRoomForAManifestAreNoLoss(t *testing.T) {
	var full atomic.Bool
	// After a write that found no room, the packer would rest.
	m, log := packedLog(t, 2, 100, failing(&full, manifestName+tempSuffix, syscall.ENOSPC, errorfs.OpFileSyncData))
	full.Store(true)
	log.Fill(t, m, 100) // The manifest never has these.
	m.eventually("all is packed", func() bool { return len(m.files(logDir, logSuffix)) == 0 })
	before := m.store.Usage().LogBytes
	m.store.Drop([]disk.Floor{{Epoch: 99}, {Epoch: 99}})
	m.eventually("there is more room", func() bool { return m.store.PackedBytes(0) == 0 && m.store.Usage().LogBytes < before*3/4 })
	m.PowerCut()
	if m.awaitStartCheck(); m.store.Damage() != 0 {
		t.Fatal("the packs that the disk has deleted count as damage")
	}
	for _, name := range m.files(packsDir, "") {
		if strings.Contains(name, "gone") && len(m.contents(name)) > 0 {
			t.Errorf("%s takes room", name)
		}
	}
	full.Store(false)
	m.awaitPacks()
	if names := strings.Join(m.files(packsDir, ""), " "); strings.Contains(names, "gone") {
		t.Errorf("tombstones outlast the next manifest: %s", names)
	}
}

func TestAPacksLossOutlastsAPowerCutWithoutRoomForAManifest(t *testing.T) {
	var full atomic.Bool
	m := newMachine(t, withPacks, failing(&full, manifestName+tempSuffix, syscall.ENOSPC, errorfs.OpFileWrite))
	m.appendSynced(kilobyteAt(1, 0))
	m.awaitPacks()
	m.restart()
	m.awaitStartCheck()
	full.Store(true)
	m.overwrite(m.packPaths()[0], []byte("rot"))
	m.readFirst()
	if m.PowerCut(); len(m.store.Held(0, 1)) > 0 {
		t.Fatalf("the disk claims %v again", m.store.Held(0, 1))
	}
}

func TestAReadWithoutADescriptorFindsNoDamage(t *testing.T) {
	m, _ := stoppedWithALog(t)
	m.start()
	f := m.store.records.catalog.list()[0]
	if m.store.records.reindex(f, f.generation, syscall.EMFILE); m.store.Damage() != 0 {
		t.Fatal("a sound file is called damaged")
	}
}

// A release that knows neither may have mended the damage, and given the pack's id to another.
func TestFlagsAndTombstonesThatARollbackHasOutdatedMeanNothing(t *testing.T) {
	m, log := packedLog(t, 2, 100)
	var other packFile
	for info := range m.store.records.packs.all {
		other = info.packFile
	}
	other.written++
	m.stop()
	m.must(m.root().sub(packsDir).replace(tombstonePrefix+other.base(), nil))
	m.must(m.root().replace(unreadFile{name: other.base()}.flag(), nil))
	if m.start(); !disktest.Holds(m, log.Runs) || m.store.Damage() != 0 || m.store.LostRecords() {
		t.Fatalf("the disk lacks records, or its Damage is %d", m.store.Damage())
	}
}
