package memdisk

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// machine performs operations one at a time, in order.
type machine struct {
	image  Image
	volume Volume
	now    time.Duration
	disk   *Disk
	random *rand.Rand
	queue  []operation
}

type operation struct {
	work func() bool
	done func()
}

func newMachine() *machine {
	m := &machine{volume: Volume{Capacity: 1 << 40}, random: rand.New(rand.NewPCG(1, 2))}
	m.disk = Open(&m.image, &m.volume, m, m.random)
	return m
}

func (m *machine) Perform(_ Queue, work func() bool, done func()) {
	m.queue = append(m.queue, operation{work, done})
}
func (m *machine) Queued(record.Run)       {}
func (m *machine) Synced(record.Run, bool) {}
func (m *machine) Dropped(record.Run)      {}
func (m *machine) Searched()               {}
func (m *machine) SkimsSlowly() bool       { return false }
func (m *machine) Now() time.Duration      { return m.now }
func (m *machine) Disk() disk.Disk         { return m.disk }

func (m *machine) Step() {
	next := m.queue[0]
	if next.work() {
		m.queue = m.queue[1:]
		next.done()
	}
}

func (m *machine) PowerCut() {
	m.disk.Tear(m.random)
	m.disk, m.queue = Open(&m.image, &m.volume, m, m.random), nil
}

func TestContract(t *testing.T) {
	disktest.Run(t, func(*testing.T) disktest.Machine { return newMachine() })
}

func TestDamageIsFoundByReadingAndSparesClones(t *testing.T) {
	m := newMachine()
	for offset := range record.Offset(3) {
		event := record.New(record.Event, "s", record.Origin{}, false, nil)
		m.disk.Append(record.Run{Epoch: 1, First: offset, Records: []record.Record{event}})
	}
	disktest.Await(t, m, m.disk.Sync)
	clone := m.image.Clone()
	m.image.DamageRun(0, 1, 1)

	whole, holed := record.Ranges{{From: 0, To: 3}}, record.Ranges{{From: 0, To: 1}, {From: 2, To: 3}}
	if held := m.disk.Held(0, 1); !slices.Equal(held, whole) {
		t.Fatalf("before the read the disk holds %v", held)
	}
	page := disktest.Read(t, m, record.Query{Epoch: 1, Range: whole[0], MaxRecords: 9, MaxBytes: 99})
	if held := m.disk.Held(0, 1); page.Next != 1 || !slices.Equal(held, holed) {
		t.Fatalf("the read got to %d, and the disk holds %v", page.Next, held)
	}
	if intact := clone.Intact(0, 1); !slices.Equal(intact, whole) {
		t.Fatalf("the clone holds %v", intact)
	}
}

// event returns a run of one record of 100 bytes.
func event(shard record.ShardID, offset record.Offset) record.Run {
	return record.Run{Shard: shard, Epoch: 1, First: offset, Records: []record.Record{make([]byte, 100)}}
}

func TestADiskRunsLowThenFullThenOutOfRoom(t *testing.T) {
	m := newMachine()
	m.volume.Capacity = 8000
	var low, full uint64
	for offset := range record.Offset(80) {
		m.disk.Append(event(0, offset))
		disktest.Await(t, m, m.disk.Sync)
		usage := m.disk.Usage()
		if usage.Low && low == 0 {
			low = usage.Bytes
		}
		if usage.Full && full == 0 {
			full = usage.Bytes
		}
	}
	if low != 6400 || full != 7100 {
		t.Fatalf("the disk ran low at %d bytes and full at %d", low, full)
	}

	synced := false
	m.disk.Append(event(0, 80))
	m.disk.Sync(func() { synced = true })
	m.Step()
	if synced {
		t.Fatal("a write went to a disk that has no room")
	}
	m.disk.Drop([]disk.Floor{{Offset: 40}})
	m.Step()
	if usage := m.disk.Usage(); !synced || usage.Low || usage.Bytes != 4100 {
		t.Fatalf("after a drop, synced is %t and the usage %+v", synced, usage)
	}
}

func TestExcessIsWhatIsOldestAndNotWhatCameFirst(t *testing.T) {
	m := newMachine()
	m.volume.MaxBytes, m.now = 100, time.Hour
	m.disk.Append(event(0, 7))
	disktest.Await(t, m, m.disk.Sync)
	m.now += time.Second
	disktest.Await(t, m, func(done func()) { m.disk.Backfill(event(0, 6), time.Minute, done) })
	if excess := m.disk.Usage().Excess; excess[0].Offset != 7 {
		t.Fatalf("the excess is %v", excess)
	}
}

func TestARecordThatIsHeldTwiceIsNoExcess(t *testing.T) {
	m := newMachine()
	m.volume.MaxBytes = 100
	m.disk.Append(event(0, 7))
	disktest.Await(t, m, m.disk.Sync)
	disktest.Await(t, m, func(done func()) { m.disk.Backfill(event(0, 7), 0, done) })
	if usage := m.disk.Usage(); usage.Bytes <= 100 || len(usage.Excess) > 0 {
		t.Fatalf("the usage is %+v", usage)
	}
}

func TestPacksCanBeCopiedWhole(t *testing.T) {
	from, log := newMachine(), disktest.NewLog(1)
	from.volume.PackRecords = 20
	log.Fill(t, from, 300)
	disktest.CopyPacks(t, log, from, newMachine())
}
