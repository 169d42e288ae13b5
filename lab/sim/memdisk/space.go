package memdisk

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	// maxReserve is the most that is kept for the map and the registry, as in package storage.
	maxReserve = 1 << 30
	// measureEvery is how often Excess is worked out. The real disk's is a little old too.
	measureEvery = 100 * time.Millisecond
)

// A Volume is the file system that an Image lies on. It belongs to the machine, so
// it outlasts boots and images. Its fields may be changed at any time.
//
// The real disk's ballast file has no counterpart: it only decides how much another
// program can take, and here the script decides that.
type Volume struct {
	// Capacity is shared by the log, the checkpoints, the Raft log and Foreign.
	Capacity uint64
	// Foreign is what other programs have taken.
	Foreign uint64
	// MaxBytes is the node's limit on retained bytes, or 0.
	MaxBytes uint64
	// PutsOffDrops keeps all records, as a real disk does while their files have others that are needed.
	PutsOffDrops bool
	// PackRecords is about how many records each of its packs has, or 0 if all stay in the log.
	PackRecords int
	// Unavailable makes reads of records get nowhere, with nothing lost, as when a node is short of memory.
	Unavailable bool
	// RanOut has the disk say that its writes find no room. Its own purges never need any.
	RanOut bool
	// UncheckedFor is the age of the oldest check that the disk reports.
	UncheckedFor time.Duration
	// Doubted is how many files the disk says that it has yet to check after its start.
	Doubted int
}

// Reserve returns the free room below which the disk is full.
func (v *Volume) Reserve() uint64 { return min(v.Capacity/8, maxReserve) }

// Free returns the room that is left beside an image.
func (v *Volume) Free(image *Image) uint64 {
	return v.Capacity - min(v.Capacity, v.Foreign+image.Size())
}

// hasRoom reports whether a write of this size can be made now.
func (d *Disk) hasRoom(size uint64) bool { return size <= d.volume.Free(d.image) }

// Usage implements disk.Disk, with the levels of package storage.
func (d *Disk) Usage() disk.Usage {
	u := &d.usage
	free, reserve, limit := d.volume.Free(d.image), d.volume.Reserve(), d.volume.MaxBytes
	// The margin keeps a disk at the edge from taking and refusing by turns.
	below := func(level uint64, was bool) bool { return free < level || (was && free < level+reserve/4) }

	u.Bytes, u.PacksWithin = d.image.logBytes, PacksWithin
	u.RanOut = d.volume.RanOut
	u.Full = below(reserve, u.Full)
	low := reserve + max(reserve/2, u.Bytes/10)
	u.Low, u.LowRoom, u.LowUsed = u.Full || below(low, u.Low), low-reserve, low-min(low, free)
	u.Tight = u.Low || free < low+low/2
	u.Limit, u.LogBytes = limit, d.image.logBytes
	u.NearLimit = limit > 0 && d.image.logBytes > limit-limit/8
	d.wasNearLimit = d.wasNearLimit || u.NearLimit
	u.BeyondLimit = limit > 0 && d.image.logBytes-d.image.logBytes/9 > limit

	now := d.driver.Now()
	if limit == 0 || d.image.logBytes <= limit {
		u.Excess = nil
	} else if u.Excess == nil || now-d.measured >= measureEvery {
		u.Excess, d.measured = d.image.excess(limit, d.kept), now
	}
	return *u
}

// Keep implements disk.Disk.
func (d *Disk) Keep(shards []bool) {
	d.kept, d.usage.Excess = shards, nil
	d.usage.Keeps++
}

// ReportedFull reports whether Usage last called the disk full. Unlike Usage, it changes nothing.
func (d *Disk) ReportedFull() bool { return d.usage.Full }

// WasNearLimit reports whether Usage has ever said NearLimit since the disk was opened.
func (d *Disk) WasNearLimit() bool { return d.wasNearLimit }

// excess returns the floors that would drop the oldest runs of the kept shards, until those are
// within limit. A record that is held twice counts in the run that was stored last.
func (im *Image) excess(limit uint64, kept []bool) map[record.ShardID]disk.Floor {
	type countedRun struct {
		*storedRun
		bytes uint64
	}
	var runs []countedRun
	var size uint64
	for _, e := range im.epochs {
		if kept != nil && !kept[e.shard] {
			continue
		}
		for i, bytes := range e.distinctSizes() {
			runs, size = append(runs, countedRun{&e.runs[i], bytes}), size+bytes
		}
	}
	slices.SortStableFunc(runs, func(a, b countedRun) int {
		return cmp.Or(cmp.Compare(a.written, b.written), cmp.Compare(a.First, b.First))
	})
	floors := map[record.ShardID]disk.Floor{}
	for ; size > limit; runs = runs[1:] {
		oldest := runs[0]
		floors[oldest.Shard] = floors[oldest.Shard].Raise(oldest.Epoch, oldest.End())
		size -= oldest.bytes
	}
	return floors
}

// distinctSizes returns the size of each run, without the records that a later one has.
func (e *storedEpoch) distinctSizes() []uint64 {
	sizes := make([]uint64, len(e.runs))
	var later record.Ranges
	for i, run := range slices.Backward(e.runs) {
		for j, r := range run.Records {
			if !later.Has(run.First + record.Offset(j)) {
				sizes[i] += roomOf(r)
			}
		}
		later = later.Add(record.Range{From: run.First, To: run.End()})
	}
	return sizes
}

func sizeOf(run record.Run) (size uint64) {
	for _, r := range run.Records {
		size += roomOf(r)
	}
	return size
}
