package memdisk

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// PacksWithin is what the disk says of its packing. It is short, so that trims are purged within a run.
const PacksWithin = 400 * time.Millisecond

// Remove purges all that it may at once, or nothing. It thins each epoch as if that were one pack.
func (d *Disk) Remove(shard record.ShardID, removal *record.Removal) {
	_, end := removal.Floors.Under("")
	if end = max(end, removal.Purged); d.volume.PutsOffDrops {
		return
	}
	for _, e := range d.image.epochs {
		if e.shard == shard && (e.thinnedBy != removal || e.lowestAdded < end) {
			before := d.image.logBytes
			if d.image.thin(e, removal, end); d.image.logBytes < before {
				d.usage.Excess = nil
			}
			e.thinnedBy, e.lowestAdded = removal, ^record.Offset(0)
		}
	}
}

// Refill implements disk.History. The next Remove purges any that should not have come back.
func (d *Disk) Refill(shard record.ShardID, entries []record.Entry, done func(all bool)) {
	var size uint64
	for _, e := range entries {
		size += roomOf(e.Record)
	}
	d.save(Backfills, size, func() {
		for _, e := range d.image.epochs {
			for i := range e.runs {
				if e.shard == shard && d.image.refill(&e.runs[i].Run, entries) {
					e.thinnedBy = nil
				}
			}
		}
	}, func() { done(true) })
}

// Reconcile implements disk.History.
func (d *Disk) Reconcile(shard record.ShardID, below record.Offset, done func(all bool)) {
	d.save(Backfills, 0, func() {
		for _, e := range d.image.epochs {
			if e.shard == shard && d.image.reconcile(e, below) {
				e.thinnedBy = nil
			}
		}
	}, func() { done(true) })
}

func (im *Image) reconcile(e *storedEpoch, below record.Offset) (changed bool) {
	var stored uint64
	for _, run := range e.runs {
		stored += uint64(len(run.Records))
	}
	if stored == e.held.Count() {
		return false
	}
	var whole []record.Entry
	for _, run := range e.runs {
		for at := run.First; at < min(run.End(), below) && !run.damaged; at++ {
			if r := run.Records[at-run.First]; r.Kind() != record.Removed {
				whole = append(whole, record.Entry{Epoch: run.Epoch, Offset: at, Record: r})
			}
		}
	}
	for i := range e.runs {
		changed = im.refill(&e.runs[i].Run, whole) || changed
	}
	return changed
}

// SaveRefilled implements disk.History.
func (d *Disk) SaveRefilled(data []byte, done func()) {
	d.save(Small, 0, func() {
		if d.image.refilled = nil; d.hasRoom(uint64(len(data))) {
			d.image.refilled = data
		}
	}, done)
}

// Refilled implements disk.History.
func (d *Disk) Refilled() []byte { return d.refilled }

func (im *Image) refill(run *record.Run, entries []record.Entry) (changed bool) {
	for _, e := range entries {
		if e.Epoch != run.Epoch || e.Offset < run.First || e.Offset >= run.End() || run.Records[e.Offset-run.First].Kind() != record.Removed {
			continue
		}
		if !changed { // Other images share the list.
			run.Records, changed = slices.Clone(run.Records), true
		}
		im.logBytes += roomOf(e.Record) - roomOf(run.Records[e.Offset-run.First])
		run.Records[e.Offset-run.First] = e.Record
	}
	return changed
}

// thin applies a removal, which reaches no further than end.
func (im *Image) thin(e *storedEpoch, removal *record.Removal, end record.Offset) {
	known := map[record.Offset]record.Record{}
	for _, run := range e.runs {
		for at := run.First; at < min(run.End(), end); at++ {
			if r := run.Records[at-run.First]; r.IsOfStream() || r.Kind() != record.Removed {
				known[at] = r
			}
		}
	}
	var entries []record.Entry
	for _, at := range slices.Sorted(maps.Keys(known)) {
		entries = append(entries, record.Entry{Epoch: e.epoch, Offset: at, Record: known[at]})
		known[at] = record.Hole
	}
	for _, left := range removal.Thin(entries) {
		known[left.Offset] = left.Record
	}
	for i := range e.runs {
		run, cloned := &e.runs[i], false
		for at := run.First; at < min(run.End(), end); at++ {
			if r, old := known[at], run.Records[at-run.First]; r != nil && r.Kind() == record.Removed && (old.Kind() != record.Removed || len(r) < len(old)) {
				if !cloned { // Other images share the list.
					run.Records, cloned = slices.Clone(run.Records), true
				}
				run.Records[at-run.First], im.logBytes = r, im.logBytes+roomOf(r)-roomOf(old)
			}
		}
	}
}

// roomOf returns the room that a record takes. In a pack a hole takes none.
func roomOf(r record.Record) uint64 {
	if r.Kind() == record.Removed && !r.IsStub() {
		return 0
	}
	return uint64(len(r))
}

// events returns those in a query's range, committed or not. Of two at one offset, it has both.
func (im *Image) events(q disk.StreamQuery) (events []record.Entry) {
	for _, e := range im.epochs {
		var seen record.Ranges
		for _, run := range e.runs {
			if e.shard != q.Shard {
				break
			}
			for at := max(run.First, q.Range.From); at < min(run.End(), q.Range.To); at++ {
				r := run.Records[at-run.First]
				if name := string(r.Name()); r.Kind() == record.Event && name > q.After && strings.HasPrefix(name, q.Prefix) && !seen.Has(at) {
					events = append(events, record.Entry{Epoch: e.epoch, Offset: at, Record: r})
				}
			}
			seen = seen.Add(record.Range{From: run.First, To: run.End()})
		}
	}
	return events
}

// Streams implements disk.History.
func (d *Disk) Streams(q disk.StreamQuery, done func(names []string, through string, ok bool)) {
	var names []string
	through := ""
	d.driver.Perform(Reads, func() bool {
		for _, e := range d.image.events(q) {
			if !q.Removal.Removes(e) {
				names = append(names, string(e.Record.Name()))
			}
		}
		slices.Sort(names)
		if names = slices.Compact(names); len(names) > q.Limit {
			names, through = names[:q.Limit], names[q.Limit-1]
		}
		return true
	}, func() { done(names, through, !d.volume.Unavailable) })
}

// Sizes implements disk.History.
func (d *Disk) Sizes(q disk.StreamQuery, done func(bytes []uint64)) {
	sizes := make([]uint64, q.Limit)
	d.driver.Perform(Reads, func() bool {
		for _, e := range d.image.events(q) {
			if !q.IsUncommitted(e) {
				q.Spread(sizes, e.Record.Name(), record.Range{From: e.Offset, To: e.Offset + 1}, uint64(len(e.Record)))
			}
		}
		return true
	}, func() { done(sizes) })
}

// HasEvent reports whether any run has an event of a stream below an offset.
func (im *Image) HasEvent(shard record.ShardID, stream string, below record.Offset) bool {
	events := im.events(disk.StreamQuery{Shard: shard, Prefix: stream, Range: record.Range{To: below}})
	return slices.ContainsFunc(events, func(e record.Entry) bool { return string(e.Record.Name()) == stream })
}

// LogHas reports whether any record has some text.
func (im *Image) LogHas(text string) bool {
	has := func(r record.Record) bool { return bytes.Contains(r, []byte(text)) }
	return slices.ContainsFunc(im.epochs, func(e *storedEpoch) bool {
		return slices.ContainsFunc(e.runs, func(run storedRun) bool { return slices.ContainsFunc(run.Records, has) })
	})
}

// CheckpointHas reports whether a shard's checkpoint has some text.
func (im *Image) CheckpointHas(shard record.ShardID, text string) bool {
	return bytes.Contains(im.checkpoints[shard].data, []byte(text))
}

// Offsets counts those that the image holds. Size leaves out holes, though a real disk needs a file for every few million.
func (im *Image) Offsets() (count int) {
	for _, e := range im.epochs {
		count += int(e.held.Count())
	}
	return count
}
