// Package memdisk is a disk in memory that does its worst within the contract
// of package disk.
//
// An Image is what survives a loss of power. A Disk is one boot's use of an
// Image: it adds the writes that are not synced yet, and leaves it to its
// caller to say how long each operation takes. Tear keeps an arbitrary part of
// those writes. An Image can be cloned, to come back later as an old disk, and
// damaged, which a Disk notices only when it reads the damaged part.
package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An Image is the synced contents of a disk. The zero Image is an empty disk.
type Image struct {
	identity    disk.Identity
	epochs      []*storedEpoch
	checkpoints map[record.ShardID]checkpoint
	raft        [][]byte
}

// storedEpoch is the runs of one epoch, in the order in which they were synced.
type storedEpoch struct {
	shard record.ShardID
	epoch record.Epoch
	runs  []storedRun
	held  record.Ranges // The union of runs.
}

type storedRun struct {
	record.Run
	damaged bool
}

type checkpoint struct {
	next    record.Offset
	data    []byte
	damaged bool
}

// Identity returns who the image belongs to. Node is 0 if it was never opened.
func (im *Image) Identity() disk.Identity { return im.identity }

// Clone returns a copy that later writes don't affect.
func (im *Image) Clone() *Image {
	clone := &Image{identity: im.identity, checkpoints: maps.Clone(im.checkpoints), raft: slices.Clone(im.raft)}
	for _, e := range im.epochs {
		clone.epochs = append(clone.epochs, &storedEpoch{e.shard, e.epoch, slices.Clone(e.runs), slices.Clone(e.held)})
	}
	return clone
}

// RenewIdentity makes the next Open draw a new identity. Records and checkpoints stay.
func (im *Image) RenewIdentity() { im.identity.Node, im.raft = 0, nil }

// Intact returns the offsets of an epoch that can really be read back. Unlike
// Disk.Held, it knows of damage that no read has met yet.
func (im *Image) Intact(shard record.ShardID, epoch record.Epoch) record.Ranges {
	var intact record.Ranges
	for _, run := range im.find(shard, epoch).runs {
		if !run.damaged {
			intact = intact.Add(record.Range{From: run.First, To: run.End()})
		}
	}
	return intact
}

// IntactCheckpoint returns the next of a shard's checkpoint, or 0 if there is
// none that can really be read back.
func (im *Image) IntactCheckpoint(shard record.ShardID) record.Offset {
	if c := im.checkpoints[shard]; !c.damaged {
		return c.next
	}
	return 0
}

// DamageRun damages every run that holds the record at offset.
func (im *Image) DamageRun(shard record.ShardID, epoch record.Epoch, offset record.Offset) {
	runs := im.find(shard, epoch).runs
	for i, run := range runs {
		if run.First <= offset && offset < run.End() {
			runs[i].damaged = true
		}
	}
}

// DamageRuns damages each run with the given probability.
func (im *Image) DamageRuns(random *rand.Rand, probability float64) {
	for _, e := range im.epochs {
		for i := range e.runs {
			if random.Float64() < probability {
				e.runs[i].damaged = true
			}
		}
	}
}

// DamageCheckpoint damages a shard's checkpoint, if it has one.
func (im *Image) DamageCheckpoint(shard record.ShardID) {
	if c, ok := im.checkpoints[shard]; ok {
		c.damaged = true
		im.checkpoints[shard] = c
	}
}

// GarbleCheckpoint leaves a shard's checkpoint intact as far as the disk can tell,
// but with contents that the node can't decode, like one from a later release.
func (im *Image) GarbleCheckpoint(shard record.ShardID) {
	if c, ok := im.checkpoints[shard]; ok {
		c.data = c.data[:len(c.data)/2]
		im.checkpoints[shard] = c
	}
}

// DamageRaftLog loses the last n items of the Raft log, or all if it has fewer.
func (im *Image) DamageRaftLog(n int) { im.raft = slices.Clone(im.raft[:max(0, len(im.raft)-n)]) }

// Scrub forgets whatever is damaged, as if it had all been read.
func (im *Image) Scrub() {
	for _, e := range im.epochs {
		e.remove(func(run storedRun) bool { return run.damaged })
	}
	maps.DeleteFunc(im.checkpoints, func(_ record.ShardID, c checkpoint) bool { return c.damaged })
}

var noRuns storedEpoch

func (im *Image) find(shard record.ShardID, epoch record.Epoch) *storedEpoch {
	for _, e := range slices.Backward(im.epochs) {
		if e.shard == shard && e.epoch == epoch {
			return e
		}
	}
	return &noRuns
}

func (im *Image) store(run record.Run) {
	e := im.find(run.Shard, run.Epoch)
	if e == &noRuns {
		e = &storedEpoch{shard: run.Shard, epoch: run.Epoch}
		im.epochs = append(im.epochs, e)
	}
	e.runs = append(e.runs, storedRun{Run: run})
	e.held = e.held.Add(record.Range{From: run.First, To: run.End()})
}

func (im *Image) saveCheckpoint(shard record.ShardID, c checkpoint) {
	if im.checkpoints == nil {
		im.checkpoints = map[record.ShardID]checkpoint{}
	}
	im.checkpoints[shard] = c
}

func (e *storedEpoch) remove(gone func(storedRun) bool) {
	if !slices.ContainsFunc(e.runs, gone) {
		return
	}
	e.runs, e.held = slices.DeleteFunc(e.runs, gone), nil
	for _, run := range e.runs {
		e.held = e.held.Add(record.Range{From: run.First, To: run.End()})
	}
}

// runAt returns a good run that holds offset. Damaged ones that it meets are removed.
func (e *storedEpoch) runAt(offset record.Offset) (record.Run, bool) {
	holds := func(run storedRun) bool { return run.First <= offset && offset < run.End() }
	for _, run := range slices.Backward(e.runs) {
		if !holds(run) {
			continue
		}
		if !run.damaged {
			return run.Run, true
		}
		e.remove(func(run storedRun) bool { return run.damaged && holds(run) })
		return e.runAt(offset)
	}
	return record.Run{}, false
}

func (im *Image) read(q record.Query) record.Page {
	e := im.find(q.Shard, q.Epoch)
	page := record.Page{Next: q.Start()}
	var run record.Run
	for !page.Full(q) {
		offset, next := page.Next, page.Next+1
		if q.Backward {
			offset, next = page.Next-1, page.Next-1
		}
		if offset < q.Range.From || offset >= q.Range.To {
			break
		}
		if offset < run.First || offset >= run.End() {
			var ok bool
			if run, ok = e.runAt(offset); !ok {
				break
			}
		}
		if r := run.Records[offset-run.First]; q.Filter.Matches(r) {
			page.Add(record.Entry{Epoch: q.Epoch, Offset: offset, Record: r})
		}
		page.Next = next
	}
	return page
}
