package check

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// watches checks P3, that a watcher gets exactly what follows its cursor or is
// told to resync, and L3, that only the retention forces a resync.
type watches struct {
	*ledger
	reads *reads
}

// A Watch follows one watcher of one shard.
type Watch struct {
	*watches
	shard   record.ShardID
	filter  *api.Filter
	started bool
	cursor  uint64
	// excused is how far the log had come at the last resync of a watch of several streams, which goes on without what was removed.
	excused uint64
	// Subset is set if the watcher follows only that. members is then its last snapshot.
	Subset  *api.Arc
	members [][]byte
}

// Watch notes that a watch begins at from, or now if from is nil.
func (c *Checker) Watch(shard record.ShardID, filter *api.Filter, from *uint64) *Watch {
	w := &Watch{watches: c.watches, shard: shard, filter: filter, started: from != nil}
	if from != nil {
		w.cursor = *from
	}
	return w
}

// isAtALoneLeap recognises an open bug, whose own test is expected to fail: journal/bugs/old-disk-makes-a-handovers-cursor-resync.md.
func (w *Watch) isAtALoneLeap() bool {
	return slices.ContainsFunc(w.newest.Shards[w.shard].Leaps, func(l shardmap.Leap) bool { return l.Lone && uint64(l.Offsets.To) == w.cursor })
}

// Cursor returns the offset that the watcher would resume from.
func (w *Watch) Cursor() uint64 { return w.cursor }

// Delivered checks the watcher's next answer. If it is a mark or a restart, it
// claims to reflect all that was committed before asOf.
func (w *Watch) Delivered(r *api.Response, asOf time.Duration) {
	if w.waived {
		if a := w.aftermath; a != nil && w.started && r.Restart == api.Restart_RESTART_NONE {
			a.shown(w.shard, w.newest.Shards[w.shard], w.filter, record.Range{From: record.Offset(w.cursor), To: record.Offset(r.Next)}, r.Entries, 0)
		}
		w.cursor = r.Next
		return
	}
	registry := w.filter.Kind == api.Filter_SERVICE || w.filter.Kind == api.Filter_PREFIX
	if r.Next < w.cursor {
		w.failf("P3", "a watch of shard %d went back from %d to %d", w.shard, w.cursor, r.Next)
	}
	w.commit(w.shard, record.Offset(r.Next))
	switch {
	case w.Subset != nil: // A mark claims that the last snapshot still holds.
		if r.Restart != api.Restart_RESTART_NONE {
			w.members = r.Snapshot
		}
		w.reads.snapshot("P3", w.shard, selection{filter: w.filter, subset: w.Subset}, &api.Response{Next: r.Next, Snapshot: w.members})
	case r.Restart == api.Restart_RESTART_RESYNC && !w.hasMissed() && !w.isAtALoneLeap():
		w.failf("L3", "a watch of shard %d was told to resync at %d, which is retained", w.shard, w.cursor)
	case r.Restart == api.Restart_RESTART_FIRST && w.started:
		w.failf("P3", "a watch of shard %d at %d began again without a resync", w.shard, w.cursor)
	case r.Restart == api.Restart_RESTART_NONE && !w.started && (registry || len(r.Entries) > 0):
		w.failf("P3", "a watch of shard %d began without its snapshot or mark", w.shard)
	case r.Restart == api.Restart_RESTART_NONE && w.started:
		w.reads.exact("P3", w.shard, w.filter, w.cursor, r.Next, w.excused, r.Entries)
	case w.filter.Kind == api.Filter_STATE: // Only its machine knows what the snapshot means.
	case w.filter.Kind == api.Filter_STATE_PREFIX:
		w.reads.values("P3", w.shard, w.filter, r)
	case registry:
		w.reads.snapshot("P3", w.shard, selection{filter: w.filter, includeUnheard: true}, r)
	case r.Restart == api.Restart_RESTART_RESYNC && w.skipsRetained(r.Next):
		w.failf("P3", "a resync of shard %d skips to %d, past retained records", w.shard, r.Next)
	}
	// The resync of a stream says where history begins, not how it ends.
	if len(r.Entries) == 0 && (registry || r.Restart == api.Restart_RESTART_NONE) {
		w.reads.fresh(w.shard, r.Next, asOf)
	}
	if kind := w.filter.Kind; r.Restart == api.Restart_RESTART_RESYNC && (kind == api.Filter_SHARD || kind == api.Filter_STREAMS) {
		w.excused = uint64(w.next(w.shard))
	}
	w.started, w.cursor = true, r.Next
}

// Current reports whether nothing that the watcher wants is committed past its cursor.
func (w *Watch) Current() bool {
	return !slices.ContainsFunc(w.from(w.shard, record.Offset(w.cursor)), func(e *entry) bool { return e.matches(w.filter) })
}

func (x *Exchange) subscribed(s *api.Subscribe) {
	if len(s.Parts) == 0 {
		x.watches = []*Watch{x.checker.Watch(x.shard, s.Filter, s.From)}
		x.watches[0].Subset = s.Subset
	}
	for _, p := range s.Parts {
		x.watches = append(x.watches, x.checker.Watch(record.ShardID(p.Shard), s.Filter, p.From))
	}
}

// delivered checks a subscription's answer against each shard that it speaks of.
func (x *Exchange) delivered(r *api.Response, asOf time.Duration) {
	if x.request.Subscribe.Filter.GetKind() == api.Filter_GROUP {
		return // See groups.go.
	}
	if t := r.Takeover; t != nil { // The standby must then serve the lowest cursor that it names.
		x.watches[0].started, x.watches[0].cursor = true, t.From
		return
	}
	for i, advance := range r.Advances {
		if w := x.watches[i]; advance > 0 {
			w.Delivered(r.MarkFor(w.cursor+advance-1), asOf)
		}
	}
	if len(r.Advances) == 0 && r.PartEnded == api.Code_OK {
		x.watches[max(r.Part, 1)-1].Delivered(r, asOf)
	}
}
