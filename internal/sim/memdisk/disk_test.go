package memdisk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// machine performs operations one at a time, in order.
type machine struct {
	image  Image
	disk   *Disk
	random *rand.Rand
	queue  []func()
}

func newMachine() *machine {
	m := &machine{random: rand.New(rand.NewPCG(1, 2))}
	m.disk = Open(&m.image, m, m.random)
	return m
}

func (m *machine) Perform(_ Queue, work, done func()) {
	m.queue = append(m.queue, func() { work(); done() })
}
func (m *machine) Queued(record.Run) {}
func (m *machine) Synced(record.Run) {}
func (m *machine) Disk() disk.Disk   { return m.disk }

func (m *machine) Step() {
	next := m.queue[0]
	m.queue = m.queue[1:]
	next()
}

func (m *machine) PowerCut() {
	m.disk.Tear(m.random)
	m.disk, m.queue = Open(&m.image, m, m.random), nil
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
