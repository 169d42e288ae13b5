package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// windowSweeps is the least time, in sweeps, that a committed record stays in memory.
const windowSweeps = int(timing.KeepInMemory / timing.Sweep)

// A window is a replica's newest records, in memory: those not yet committed or
// synced, and enough before them to resend from and for watchers to resume in.
//
// A record shares its memory with other shards' records that came at about the same time: in
// the writer's slab, or the follower's envelope. Those leave their windows within two trims.
// One that stays longer is copied, or a few bytes of it would keep all of that memory alive.
type window struct {
	start   record.Offset
	entries reuse.Queue[windowEntry]
	// trimmedAt has the window's end at the last two trims, the earlier first.
	// detachOld has been through the records below detached.
	trimmedAt [2]record.Offset
	detached  record.Offset
	// settled is what was committed and synced at the last trim.
	settled record.Offset
	// postponed counts the trims in a row that have waited for a follower.
	postponed int
}

type windowEntry struct {
	epoch  record.Epoch
	record record.Record
}

func (w *window) end() record.Offset { return w.start + record.Offset(w.entries.Len()) }

func (w *window) has(offset record.Offset) bool { return w.start <= offset && offset < w.end() }

func (w *window) slot(offset record.Offset) *windowEntry { return w.entries.At(int(offset - w.start)) }

func (w *window) at(offset record.Offset) record.Entry {
	e := w.slot(offset)
	return record.Entry{Epoch: e.epoch, Offset: offset, Record: e.record}
}

func (w *window) add(epoch record.Epoch, records []record.Record) {
	for _, r := range records {
		w.entries.Push(windowEntry{epoch, r})
	}
}

// cut drops the records from end on.
func (w *window) cut(end record.Offset) {
	w.entries.KeepOldest(int(max(end, w.start) - w.start))
	w.detached = min(w.detached, w.end())
}

// appendRecords appends whole writes from from on, until to or about maxBytes.
func (w *window) appendRecords(dst []record.Record, from, to record.Offset, maxBytes int) (_ []record.Record, bytes int) {
	for offset := from; offset < to; offset++ {
		r := w.slot(offset).record
		dst, bytes = append(dst, r), bytes+len(r)
		if bytes >= maxBytes && !r.More() {
			break
		}
	}
	return dst, bytes
}

// maxDetached keeps a turn short. A shard that has more records than this in
// one trim's time is busy enough to own a good part of the memory that they share.
const maxDetached = 1 << 14

// detachOld copies the records that have outlasted two trims.
func (w *window) detachOld() {
	from, to := max(w.detached, w.start), min(w.trimmedAt[0], w.end())
	for offset := from; offset < to && to-from <= maxDetached; offset++ {
		e := w.slot(offset)
		e.record = slices.Clone(e.record)
	}
	w.detached, w.trimmedAt = to, [2]record.Offset{w.trimmedAt[1], w.end()}
}

// read answers q as a disk would, with copies: a slow reader is charged only for the records' own size.
func (w *window) read(q record.Query) record.Page {
	page := record.Page{Next: q.Start()}
	for !page.Full(q) {
		offset, next := page.Next, page.Next+1
		if q.Backward {
			offset, next = page.Next-1, page.Next-1
		}
		if offset < q.Range.From || offset >= q.Range.To || !w.has(offset) || w.at(offset).Epoch != q.Epoch {
			break
		}
		if e := w.at(offset); q.Filter.Matches(e.Record) {
			page.Add(e)
		}
		page.Next = next
	}
	copies := pages.Grow(nil, page.Bytes)
	for i := range page.Entries {
		e, begin := &page.Entries[i], len(copies)
		copies = append(copies, e.Record...)
		e.Record = slices.Clip(copies[begin:])
	}
	return page
}

// restartWindow begins the window of an epoch that has just opened. The last one's committed records stay
// at hand for a while, since watchers resume among them, and the disk may have yet to sync them.
func (s *Shard) restartWindow() {
	const trims = 2
	if !s.isReplica {
		s.closed = window{}
	} else if s.window.entries.Len() > 0 {
		s.closed, s.closedTrims = s.window, trims
	}
	s.window = window{start: s.segment.Start}
}

// recent answers a query from memory, as far as it can.
func (s *Shard) recent(q record.Query) record.Page {
	if q.Epoch == s.segment.Epoch {
		return s.window.read(q)
	}
	return s.closed.read(q)
}

func (s *Shard) trimWindow() {
	if (s.log.sweeps+int(s.ID))%windowSweeps != 0 {
		return
	}
	if s.closedTrims = max(s.closedTrims-1, 0); s.closedTrims == 0 {
		s.closed = window{}
	}
	w := &s.window
	defer w.detachOld()
	w.entries.Shrink() // Now, while it is fullest.
	if s.writer != nil && s.keepForFollower() {
		w.postponed++
		return
	}
	w.postponed = 0
	if drop := min(w.settled, w.end()); drop > w.start {
		w.entries.DropOldest(int(drop - w.start))
		w.start = drop
	}
	w.settled = min(s.commit, s.synced)
	if s.writer != nil {
		s.giveUpOnIdleFollowers()
	}
}

// keepForFollower puts off a trim that would leave a follower behind, if the node has the
// memory, and reports whether it did. A stall or a few lost packets then cost no epoch change.
func (s *Shard) keepForFollower() bool {
	w, l := &s.window, s.log
	l.keptBytes -= s.writer.keptBytes
	s.writer.keptBytes = 0
	needs := func(f follower) bool { return !f.leftBehind && f.synced < w.settled }
	if !slices.ContainsFunc(s.writer.followers, needs) || time.Duration(w.postponed)*timing.KeepInMemory > timing.KeepForFollower {
		return false
	}
	var bytes int
	for i := range w.entries.Len() {
		bytes += len(w.entries.At(i).record)
	}
	if l.keptBytes+bytes > l.KeptBytes {
		return false
	}
	l.keptBytes, s.writer.keptBytes = l.keptBytes+bytes, bytes
	return true
}

// giveUpOnIdleFollowers stops sending to those that take nothing, once the records that they lack have left the window.
func (s *Shard) giveUpOnIdleFollowers() {
	for i := range s.writer.followers {
		if f := &s.writer.followers[i]; f.idle && f.synced < s.window.start {
			f.leaveBehind()
		}
	}
}
