//go:build slow

package storage

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A volume is an ext4 on a loop device, whose image is thinly provisioned from a pool. It needs root.
type volume struct {
	t                *testing.T
	pool, image, dir string
}

func newVolume(t *testing.T) *volume {
	v := &volume{t: t, pool: t.TempDir(), dir: t.TempDir()}
	v.image = filepath.Join(v.pool, "image")
	v.run("mount", "-t", "tmpfs", "-o", "size=80m", "pool", v.pool)
	t.Cleanup(func() { v.run("umount", "--lazy", v.pool) })
	v.run("mkfs.ext4", "-q", "-b", "4096", v.image, "64M")
	v.run("fallocate", "-l", "64M", v.image)
	v.run("mount", "-o", "loop", v.image, v.dir)
	t.Cleanup(func() { v.run("umount", "--lazy", v.dir) })
	return v
}

func (v *volume) run(args ...string) {
	v.t.Helper()
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		v.t.Fatalf("%v: %v: %s", args, err, out)
	}
}

func (v *volume) under(m *machine) { m.fs, m.dir = vfs.Default, v.dir }

// exhaust empties the pool, so that syncs of fresh blocks fail until refill is called.
func (v *volume) exhaust(m *machine) (refill func()) {
	v.run("sync", "-f", v.dir)
	v.run("fstrim", v.dir)
	other, err := os.Create(filepath.Join(v.pool, "other"))
	m.must(err)
	for block := make([]byte, 4096); err == nil; {
		_, err = other.Write(block)
	}
	m.must(other.Close())
	return func() { m.must(os.Remove(other.Name())) }
}

// forget drops the volume's files from the page cache, as a reboot does.
func (v *volume) forget() {
	v.run("find", v.dir, "-type", "f", "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";")
}

// rot flips a bit on the device, behind the page cache, wherever it has mark.
func (v *volume) rot(m *machine, mark []byte) {
	image, err := os.ReadFile(v.image)
	m.must(err)
	f, err := os.OpenFile(v.image, os.O_WRONLY, 0)
	m.must(err)
	defer f.Close()
	for at := bytes.Index(image, mark); at >= 0; at = bytes.Index(image, mark) {
		image[at] ^= 1
		_, err = f.WriteAt(image[at:at+1], int64(at))
		m.must(err)
	}
}

// Linux marks pages clean when it fails to write them, and keeps them in the cache.
func TestWhatFailedToSyncIsNoCopy(t *testing.T) {
	large := bytes.Repeat([]byte("x"), 100_000)
	run := record.Run{Epoch: 1, First: 1, Records: []record.Record{record.New(record.Event, "s", record.Origin{}, false, large)}}
	for name, write := range map[string]func(*Store){
		"records":   func(s *Store) { s.Append(run); s.Sync(func() {}) },
		"Raft item": func(s *Store) { s.SaveRaft(large, false, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			v := newVolume(t)
			m := newMachine(t, v.under)
			m.store.Append(kilobyteAt(1, 0))
			m.await(m.store.Sync)
			m.saveRaft("map")
			refill := v.exhaust(m)
			write(m.store)
			m.eventually("the sync fails", func() bool { return len(m.failures) > 0 })
			_ = m.store.Close() // It returns that failure.
			refill()

			// On a full disk, Open doesn't write the Raft items again.
			m.wrap = func(fs vfs.FS) vfs.FS { return fullFS{fs} }
			m.start()
			held, items := m.store.Held(0, 1).Reach(0), len(m.store.RaftLog())
			m.stop()
			v.forget()
			m.start()
			if reach := m.store.Held(0, 1).Reach(0); reach != held || len(m.store.RaftLog()) != items {
				t.Fatalf("the store had %d records and %d items, and the device has %d and %d", held, items, reach, len(m.store.RaftLog()))
			}
		})
	}
}

type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 4 << 20}, nil
}

func TestTheScrubReadsTheDevice(t *testing.T) {
	for name, mark := range map[string]func(*machine) []byte{
		"log file":   func(m *machine) []byte { return m.contents(m.files(logDir, logSuffix)[0])[:40] },
		"sidecar":    func(m *machine) []byte { return m.contents(m.files(logDir, sidecarSuffix)[0]) },
		"checkpoint": func(*machine) []byte { return []byte("a shard's state") },
		"identity":   func(m *machine) []byte { return m.contents(identityNames[0]) },
		"Raft log":   func(*machine) []byte { return []byte("a change of the map") },
	} {
		t.Run(name, func(t *testing.T) {
			v := newVolume(t)
			m := newMachine(t, v.under, withScrub, func(m *machine) { m.tuning.mapFor = 2 * patience })
			log := disktest.NewLog(1)
			log.Fill(t, m, 100)
			m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("a shard's state"), done) })
			m.restart()
			m.saveRaft("a change of the map")
			log.Check(t, m, log.Runs) // This maps the files, whose pages can then not be dropped.
			v.rot(m, mark(m))
			m.eventually("the scrub finds it", func() bool { return m.store.Damage() != 0 })
		})
	}
}
