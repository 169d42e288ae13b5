package storage

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
)

const smallDiskBytes = 8 << 20

// A smallDisk is a file system in memory that runs out of room.
type smallDisk struct {
	vfs.FS
	mu   sync.Mutex
	free int64
	// ballast is the room that the ballast file holds.
	ballast int64
	// refusals counts the writes that found no room.
	refusals int
}

func onSmallDisk(t *testing.T) (*machine, *smallDisk) {
	d := &smallDisk{FS: vfs.NewMem(), free: smallDiskBytes}
	return newMachine(t, func(m *machine) { m.fs = d }), d
}

// setFree is another program taking or giving back room.
func (d *smallDisk) setFree(free int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = free
}

// exhaust takes all the room, the ballast's included.
func (d *smallDisk) exhaust() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free, d.ballast = 0, 0
}

func (d *smallDisk) refused() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refusals
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(d.free)}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(name) // As a rule there is nothing to replace.
	f, err := d.FS.Create(name, category)
	return smallFile{f, d, d.PathBase(name) == ballastName}, err
}

func (d *smallDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if info, err := d.Stat(name); err == nil {
		d.free += info.Size()
	}
	if d.PathBase(name) == ballastName {
		d.free, d.ballast = d.free+d.ballast, 0
	}
	return d.FS.Remove(name)
}

type smallFile struct {
	vfs.File
	disk      *smallDisk
	isBallast bool
}

func (f smallFile) Preallocate(_, size int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.isBallast {
		f.disk.free, f.disk.ballast = f.disk.free-size, size
	}
	return nil
}

// Write takes what fits, as a real file system does.
func (f smallFile) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n, err := f.File.Write(p[:min(int64(len(p)), f.disk.free)])
	f.disk.free -= int64(n)
	if err == nil && n < len(p) {
		f.disk.refusals++
		err = syscall.ENOSPC
	}
	return n, err
}

// WriteAt takes room only for what lengthens the file.
func (f smallFile) WriteAt(p []byte, pos int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	size := info.Size()
	n, err := f.File.WriteAt(p[:min(int64(len(p)), size-pos+f.disk.free)], pos)
	f.disk.free -= max(pos+int64(n)-size, 0)
	if err == nil && n < len(p) {
		f.disk.refusals++
		err = syscall.ENOSPC
	}
	return n, err
}

func (d *smallDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(old, name, category)
	return smallFile{File: f, disk: d}, err
}

func TestAStoreOpensOnAFullDiskAndRunsRetention(t *testing.T) {
	m, d := onSmallDisk(t)
	m.await(func(done func()) { m.store.SaveRaft([]byte("map"), false, done) })
	log := disktest.NewLog(1)
	log.Fill(t, m, 1500)
	id := m.store.Identity().Node
	m.stop()
	// A crash leaves the last file without a sidecar.
	sidecars := m.files(logDir, sidecarSuffix)
	m.must(m.root().remove(sidecars[len(sidecars)-1]))
	d.exhaust()

	m.start()
	if !m.store.Usage().Full || m.store.Identity().Node != id || len(m.store.RaftLog()) != 1 {
		t.Fatalf("the Store has %+v, %+v and Raft log %q", m.store.Usage(), m.store.Identity(), m.store.RaftLog())
	}
	log.Check(t, m, log.Runs)

	// These wait for room, and must not keep retention from freeing it.
	m.store.Append(log.Next())
	m.store.Sync(func() {})
	m.store.SaveCheckpoint(0, 1, []byte("state"), func() {})
	m.store.SaveRaft([]byte("horizon"), false, func() {})
	m.eventually("writes have found no room", func() bool { return d.refused() > 10 })
	m.store.Drop(floorsAt(1 << 40))
	for range 3 {
		m.Step()
	}
	m.restart()
	if items := m.store.RaftLog(); len(items) != 2 || string(items[0]) != "map" || m.store.Checkpointed(0) != 1 {
		t.Fatalf("the Raft log is %q, and the checkpoint is at %d", items, m.store.Checkpointed(0))
	}
}

func TestAStoreOutlastsAProgramThatFillsItsDisk(t *testing.T) {
	t.Parallel() // It waits for fullFor.
	m, d := onSmallDisk(t)
	log := disktest.NewLog(1)
	d.setFree(0)
	log.Fill(t, m, 100)
	if !m.store.Usage().Full {
		t.Fatal("the Store is living on its ballast, but the disk isn't full")
	}

	// Records use up the ballast, but for the room that the Raft log needs.
	synced := true
	for offset := 0; synced; offset++ {
		m.store.Append(kilobyteAt(disktest.Epochs+1, offset))
		m.store.Sync(func() {})
		select {
		case <-m.posted:
		case err := <-m.failures:
			t.Fatal(err)
		case <-time.After(200 * time.Millisecond):
			synced = false
		}
	}
	m.await(func(done func()) { m.store.SaveRaft(make([]byte, 50<<10), false, done) })

	d.setFree(smallDiskBytes / 2)
	log.Fill(t, m, 100)
	log.Check(t, m, log.Runs)
	m.eventually("the disk has room again", func() bool { return !m.store.Usage().Low })
	if _, err := d.Stat(m.root().join(ballastName)); err != nil {
		t.Fatalf("the ballast isn't back: %v", err)
	}
}

func TestADiskIsLowWellBeforeBackfillsMakeItFull(t *testing.T) {
	m, d := onSmallDisk(t)
	m.tuning.tick = time.Hour // Repair can outrun the janitor.
	m.restart()
	d.setFree(smallDiskBytes / 4)
	for offset := 2000; !m.store.Usage().Low; offset-- {
		m.backfill(kilobyteAt(1, offset), time.Hour)
	}
	if usage, _ := d.GetDiskUsage(""); m.store.Usage().Full || usage.AvailBytes < reserveOf(usage)*11/8 {
		t.Fatalf("repair would go on until %d bytes were free, with a reserve of %d", usage.AvailBytes, reserveOf(usage))
	}
}

func TestTheBallastAndTheRoomThatRepairLeavesGrowWithTheStore(t *testing.T) {
	mem := vfs.NewMem()
	s := newSpace(directory{mem, "/"}, discard, nil)
	for _, step := range []struct {
		sizeGB, freeGB, ballastMB uint64
		low                       bool
	}{{0, 50, 64, false}, {1, 50, 256, false}, {400, 50, 512, false}, {900, 50, 512, true}, {900, 100, 512, false}} {
		mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1000 << 30, AvailBytes: step.freeGB << 30})
		s.update(disk.Usage{Bytes: step.sizeGB << 30})
		if usage := s.usage(); usage.Low != step.low || usage.Full || s.ballast != step.ballastMB<<20 {
			t.Fatalf("%+v: the usage is %+v, with %d bytes of ballast", step, usage, s.ballast)
		}
	}
}
