package memdisk

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Packing changes none of a disk's answers, so here a pack exists only while it is being copied. It is all
// the runs that begin in one span of offsets, whatever their epochs, and whether or not they were committed. Each
// disk has other spans. A pack that changes during a copy, or has a damaged run, fails the receiver's check.

// packNumber returns the id of the pack with a run.
func (d *Disk) packNumber(run record.Run) uint64 {
	size := uint64(d.volume.PackRecords)
	return (uint64(run.First) + d.image.serial%size) / size
}

// PackWith implements disk.Packs.
func (d *Disk) PackWith(shard record.ShardID, epoch record.Epoch, offset record.Offset) (disk.Pack, bool) {
	if d.volume.PackRecords == 0 {
		return disk.Pack{}, false
	}
	for _, run := range d.image.find(shard, epoch).runs {
		if run.First <= offset && offset < run.End() {
			p, _ := d.pack(shard, d.packNumber(run.Run))
			return p, true
		}
	}
	return disk.Pack{}, false
}

// pack returns a pack and its file, which has one run for each stretch.
func (d *Disk) pack(shard record.ShardID, id uint64) (disk.Pack, []byte) {
	var stored []storedRun
	for _, e := range d.image.epochs {
		for _, run := range e.runs {
			if e.shard == shard && d.packNumber(run.Run) == id {
				stored = append(stored, run)
			}
		}
	}
	slices.SortStableFunc(stored, func(a, b storedRun) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.First, b.First)) })
	var runs []record.Run
	age, damage := time.Duration(math.MaxInt64), uint32(0)
	for _, run := range stored {
		if age = min(age, d.Clock()-run.written); run.damaged {
			damage = 1
		}
		if n := len(runs) - 1; n < 0 || runs[n].Epoch != run.Epoch || runs[n].End() < run.First {
			runs = append(runs, run.Run)
		} else if runs[n].End() < run.End() {
			runs[n].Records = slices.Concat(runs[n].Records, run.Records[runs[n].End()-run.First:])
		}
	}
	file := codec.Append(nil, &runs)
	file = binary.LittleEndian.AppendUint32(file, crc32.ChecksumIEEE(file)^damage)
	return disk.Pack{ID: id, Size: len(file), Stretches: stretchesOf(runs), Age: age}, file
}

func stretchesOf(runs []record.Run) (stretches []record.Stretch) {
	for _, run := range runs {
		stretches = append(stretches, record.Stretch{Epoch: run.Epoch, Range: record.Range{From: run.First, To: run.End()}})
	}
	return stretches
}

// ReadPack implements disk.Packs. It gives small pieces, so that a copy takes several.
func (d *Disk) ReadPack(shard record.ShardID, id uint64, at, size int, done func([]byte)) {
	var piece []byte
	d.driver.Perform(Reads, func() bool {
		if d.volume.PackRecords == 0 || d.volume.Unavailable {
			return true
		}
		if _, file := d.pack(shard, id); at < len(file) {
			piece = file[at:min(at+min(size, len(file)/2+1), len(file))]
		}
		return true
	}, func() { done(piece) })
}

// AddPack implements disk.Packs.
func (d *Disk) AddPack(shard record.ShardID, described disk.Pack, pieces [][]byte, done func(added bool)) {
	var runs []record.Run
	file := slices.Concat(pieces...)
	n := len(file) - crc32.Size
	sound := n > 0 && binary.LittleEndian.Uint32(file[n:]) == crc32.ChecksumIEEE(file[:n]) && codec.Decode(file[:n], &runs) == nil
	if !sound || !slices.Equal(stretchesOf(runs), described.Stretches) || runs[0].Shard != shard {
		runs = nil
	}
	for _, run := range runs {
		d.driver.Queued(run)
	}
	written, added := d.Clock()-described.Age, false
	d.save(Backfills, 0, func() {
		if added = runs != nil && d.hasRoom(uint64(len(file))); added {
			for _, run := range runs {
				d.image.store(run, written)
				d.driver.Synced(run, true)
			}
		}
	}, func() { done(added) })
}

// GiveWay implements disk.Packs. This disk's packing takes no time.
func (d *Disk) GiveWay(time.Duration) {}

// PackedBytes implements disk.Packs. This disk keeps none.
func (d *Disk) PackedBytes(record.ShardID) uint64 { return 0 }
