// Package memdisk is a disk in memory that does its worst within the contract
// of package disk.
//
// An Image is what survives a loss of power. A Disk is one boot's use of an
// Image: it adds the writes that are not synced yet, and leaves it to its
// caller to say how long each operation takes. Tear keeps an arbitrary part of
// those writes. An Image can be cloned, to come back later as an old disk, and
// damaged, which a Disk notices only when it reads the damaged part.
//
// An Image lies on a Volume, which has only so much room. A write that finds none
// waits until there is some, and holds up the writes behind it, as on the real disk.
package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An Image is the synced contents of a disk. The zero Image is an empty disk.
type Image struct {
	// ClockAhead is how far Disk.Clock is ahead of the true time.
	ClockAhead time.Duration
	// Superseded stands for the file by which the server keeps a node stopped, or is nil.
	Superseded error

	identity    disk.Identity
	serial      uint64
	epochs      []*storedEpoch // In the order of their first runs.
	index       map[epochKey]*storedEpoch
	checkpoints map[record.ShardID]checkpoint
	// asides has the checkpoints of earlier members. They never change.
	asides []map[record.ShardID]checkpoint
	// Retired counts the checkpoints that were kept for an operator.
	Retired  int
	raft     [][]byte
	refilled []byte
	// damageFound counts the times that a read or a scrub has met damage, or the node has
	// marked some. damageCleared is what it was at the last ClearDamage.
	damageFound, damageCleared int
	// lostRecords is set if any of the damage since then was to records.
	lostRecords bool
	// note is no part of the contents. A change of the Raft log from outside loses it, since it no longer matches.
	note *note

	logBytes, checkpointBytes, raftBytes uint64
}

type epochKey struct {
	shard record.ShardID
	epoch record.Epoch
}

// storedEpoch is the runs of one epoch, in the order in which they were synced.
type storedEpoch struct {
	epochKey
	runs []storedRun
	held record.Ranges // The union of runs.
	// thinnedBy is the last removal that was applied, and lowestAdded where the runs since then begin.
	thinnedBy   *record.Removal
	lowestAdded record.Offset
}

type storedRun struct {
	record.Run
	written time.Duration // When its records were first written, at the latest.
	damaged bool
}

type checkpoint struct {
	next    record.Offset
	data    []byte
	damaged bool
}

// Identity returns who the image belongs to. Node is 0 if it was never opened.
func (im *Image) Identity() disk.Identity { return im.identity }

// Serial tells images apart once they have been opened. Clone and RenewIdentity keep it.
func (im *Image) Serial() uint64 { return im.serial }

// Size returns the room that the image takes.
func (im *Image) Size() uint64 { return im.logBytes + im.checkpointBytes + im.raftBytes }

// Clone returns a copy that later writes don't affect.
func (im *Image) Clone() *Image {
	clone := *im
	clone.checkpoints, clone.raft = maps.Clone(im.checkpoints), slices.Clone(im.raft)
	clone.epochs, clone.index, clone.note = nil, nil, nil
	for _, e := range im.epochs {
		clone.addEpoch(&storedEpoch{epochKey: e.epochKey, runs: slices.Clone(e.runs), held: slices.Clone(e.held)})
	}
	return &clone
}

// RenewIdentity makes the next Open draw a new identity. Records and checkpoints stay.
func (im *Image) RenewIdentity() {
	im.identity.Node, im.Superseded = 0, nil
	im.LoseNote()
	im.keepRaft(0)
}

// LoseIdentity is RenewIdentity, but sets the checkpoints aside, as a disk does that has lost its identity's files.
func (im *Image) LoseIdentity() {
	im.RenewIdentity()
	im.asides, im.checkpoints = append(slices.Clip(im.asides), im.checkpoints), nil
}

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

// Held is Intact with the damage that no read has met yet.
func (im *Image) Held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	return im.find(shard, epoch).held
}

// HeldOfShard returns a copy of Held for each of a shard's epochs.
func (im *Image) HeldOfShard(shard record.ShardID) map[record.Epoch]record.Ranges {
	held := map[record.Epoch]record.Ranges{}
	for _, e := range im.epochs {
		if e.shard == shard {
			held[e.epoch] = slices.Clone(e.held)
		}
	}
	return held
}

// DamageFound counts the times that damage has been met.
func (im *Image) DamageFound() int { return im.damageFound }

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
func (im *Image) DamageRaftLog(n int) {
	if n > 0 {
		im.LoseNote()
	}
	im.keepRaft(max(0, len(im.raft)-n))
}

// HasHiddenDamage reports whether Scrub would find any damaged records.
func (im *Image) HasHiddenDamage() bool {
	return slices.ContainsFunc(im.epochs, func(e *storedEpoch) bool {
		return slices.ContainsFunc(e.runs, func(run storedRun) bool { return run.damaged })
	})
}

// TakeRaftLog puts the Raft log of another image in the place of this one's.
func (im *Image) TakeRaftLog(other *Image) {
	im.LoseNote()
	im.raft, im.raftBytes = slices.Clone(other.raft), other.raftBytes
}

// RegainRecords adds the runs of another image, as when files prove readable after all.
func (im *Image) RegainRecords(other *Image) {
	for _, e := range other.epochs {
		for _, run := range e.runs {
			im.store(run.Run, run.written)
		}
	}
}

// RegainCheckpoint takes a shard's checkpoint from another image, as when its file proves readable after all.
func (im *Image) RegainCheckpoint(other *Image, shard record.ShardID) {
	im.checkpoints[shard] = other.checkpoints[shard]
}

func (im *Image) noteLostRuns(n int) {
	im.damageFound, im.lostRecords = im.damageFound+n, im.lostRecords || n > 0
}

// Scrub forgets whatever is damaged, as if it had all been read.
func (im *Image) Scrub() {
	for _, e := range im.epochs {
		before := len(e.runs)
		im.remove(e, func(run storedRun) bool { return run.damaged })
		im.noteLostRuns(before - len(e.runs))
	}
	for shard, c := range im.checkpoints {
		if c.damaged {
			im.saveCheckpoint(shard, checkpoint{})
			im.damageFound++
		}
	}
}

var noRuns storedEpoch

func (im *Image) find(shard record.ShardID, epoch record.Epoch) *storedEpoch {
	if e := im.index[epochKey{shard, epoch}]; e != nil {
		return e
	}
	return &noRuns
}

func (im *Image) addEpoch(e *storedEpoch) {
	if im.index == nil {
		im.index = map[epochKey]*storedEpoch{}
	}
	im.epochs, im.index[e.epochKey] = append(im.epochs, e), e
}

func (im *Image) store(run record.Run, written time.Duration) {
	e := im.find(run.Shard, run.Epoch)
	if e == &noRuns {
		e = &storedEpoch{epochKey: epochKey{run.Shard, run.Epoch}}
		im.addEpoch(e)
	}
	im.logBytes, e.lowestAdded = im.logBytes+sizeOf(run), min(e.lowestAdded, run.First)
	e.runs = append(e.runs, storedRun{Run: run, written: written})
	e.held = e.held.Add(record.Range{From: run.First, To: run.End()})
}

// saveCheckpoint replaces a shard's checkpoint. The zero checkpoint deletes it.
func (im *Image) saveCheckpoint(shard record.ShardID, c checkpoint) {
	if im.checkpoints == nil {
		im.checkpoints = map[record.ShardID]checkpoint{}
	}
	im.checkpointBytes += uint64(len(c.data)) - uint64(len(im.checkpoints[shard].data))
	im.checkpoints[shard] = c
}

// keepRaft shortens the Raft log to its first count items.
func (im *Image) keepRaft(count int) {
	for _, item := range im.raft[count:] {
		im.raftBytes -= uint64(len(item))
	}
	im.raft = slices.Clone(im.raft[:count])
}

// drop deletes the runs that lie below their shards' floors, and returns them.
func (im *Image) drop(floors []disk.Floor) (dropped []record.Run) {
	for _, e := range im.epochs {
		if int(e.shard) >= len(floors) || len(e.held) == 0 {
			continue
		}
		// Testing the first record alone saves a long run from looking at every retained one.
		if floor := floors[e.shard]; floor.Above(e.epoch, e.held[0].From+1) {
			dropped = append(dropped, im.remove(e, func(run storedRun) bool { return floor.Above(e.epoch, run.End()) })...)
		}
	}
	im.epochs = slices.DeleteFunc(im.epochs, func(e *storedEpoch) bool {
		if len(e.runs) == 0 {
			delete(im.index, e.epochKey)
		}
		return len(e.runs) == 0
	})
	return dropped
}

// remove deletes some of an epoch's runs, and returns them.
func (im *Image) remove(e *storedEpoch, gone func(storedRun) bool) (removed []record.Run) {
	for _, run := range e.runs {
		if gone(run) {
			removed = append(removed, run.Run)
			im.logBytes -= sizeOf(run.Run)
		}
	}
	if len(removed) == 0 {
		return nil
	}
	e.runs, e.held = slices.DeleteFunc(e.runs, gone), nil
	for _, run := range e.runs {
		e.held = e.held.Add(record.Range{From: run.First, To: run.End()})
	}
	return removed
}

// runAt returns a good run that holds offset. Damaged ones that it meets are removed.
func (im *Image) runAt(e *storedEpoch, offset record.Offset) (record.Run, bool) {
	holds := func(run storedRun) bool { return run.First <= offset && offset < run.End() }
	for _, run := range slices.Backward(e.runs) {
		if !holds(run) {
			continue
		}
		if !run.damaged {
			return run.Run, true
		}
		im.remove(e, func(run storedRun) bool { return run.damaged && holds(run) })
		return im.runAt(e, offset)
	}
	return record.Run{}, false
}

func (im *Image) read(q record.Query) record.Page {
	e := im.find(q.Shard, q.Epoch)
	page, runs := record.Page{Next: q.Start()}, len(e.runs)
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
			if run, ok = im.runAt(e, offset); !ok {
				break
			}
		}
		if r := run.Records[offset-run.First]; q.Matches(r) {
			page.Add(record.Entry{Epoch: q.Epoch, Offset: offset, Record: r})
		}
		page.Next = next
	}
	im.noteLostRuns(runs - len(e.runs))
	return page
}
