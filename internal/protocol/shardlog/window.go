package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// windowSweeps is the least time, in sweeps, that a committed record stays in memory.
const windowSweeps = int(timing.KeepInMemory / timing.Sweep)

// A window is a replica's newest records, in memory: those not yet committed or
// synced, and enough before them to resend from and for watchers to resume in.
type window struct {
	start   record.Offset
	entries []record.Entry
	// settled is what was committed and synced at the last trim.
	settled record.Offset
	// postponed counts the trims in a row that have waited for a follower.
	postponed int
}

func (w *window) end() record.Offset { return w.start + record.Offset(len(w.entries)) }

func (w *window) has(offset record.Offset) bool { return w.start <= offset && offset < w.end() }

func (w *window) at(offset record.Offset) record.Entry { return w.entries[offset-w.start] }

func (w *window) add(epoch record.Epoch, records []record.Record) {
	for _, r := range records {
		w.entries = append(w.entries, record.Entry{Epoch: epoch, Offset: w.end(), Record: r})
	}
}

// cut drops the records from end on.
func (w *window) cut(end record.Offset) {
	keep := max(end, w.start) - w.start
	clear(w.entries[keep:])
	w.entries = w.entries[:keep]
}

// records returns whole writes from from on, until to or about maxBytes.
func (w *window) records(from, to record.Offset, maxBytes int) (records []record.Record, bytes int) {
	records = make([]record.Record, 0, min(to-from, 1024))
	for _, e := range w.entries[from-w.start : to-w.start] {
		records, bytes = append(records, e.Record), bytes+len(e.Record)
		if bytes >= maxBytes && !e.Record.More() {
			break
		}
	}
	return records, bytes
}

// read answers q as a disk would.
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
	return page
}

func (s *Shard) trimWindow() {
	if (s.log.sweeps+int(s.ID))%windowSweeps != 0 {
		return
	}
	w := &s.window
	if s.writer != nil && s.keepForFollower() {
		w.postponed++
		return
	}
	w.postponed = 0
	if drop := min(w.settled, w.end()); drop > w.start {
		clear(w.entries[:drop-w.start])
		w.start, w.entries = drop, w.entries[drop-w.start:]
	}
	if len(w.entries) == 0 {
		w.entries = nil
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
	for _, e := range w.entries {
		bytes += len(e.Record)
	}
	if l.keptBytes+bytes > l.PendingBytes {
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
