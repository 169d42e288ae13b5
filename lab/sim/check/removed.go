package check

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// removals is what may be gone from one shard: by the highest floors that any map has had, and by the committed trims.
type removals struct {
	floors record.Floors
	// version is that of the map with those floors. forgotten and purged are its Base and Purged.
	version           uint64
	forgotten, purged record.Offset
	trims             map[string][]trim
}

type trim struct {
	at, before record.Offset
	known      time.Duration
}

// trimmedBy returns where a stream begins by the trims below an offset.
func (r *removals) trimmedBy(stream string, below record.Offset) (start record.Offset) {
	for _, t := range r.trims[stream] {
		if t.at < below {
			start = max(start, t.before)
		}
	}
	return start
}

// isPurgeable reports whether a record may be gone for every reader.
func (r *removals) isPurgeable(e *entry) bool {
	switch name := e.Record.Name(); e.Record.Kind() {
	case record.Event:
		return e.Offset < max(r.floors.Of(name), r.trimmedBy(string(name), r.purged))
	case record.Deleted:
		return e.Offset < r.floors.Of(name)
	case record.Command:
		if e.Record.IsCommandOf(api.TimersMachine) && e.Offset < max(r.floors.Of(name), r.trimmedBy(string(name), r.purged)) {
			return true
		}
	}
	return e.Offset < r.floors.Of(nil)
}

// mayLack is isPurgeable for the reader with a filter. That of one stream obeys a trim at once.
func (r *removals) mayLack(f *api.Filter, e *entry) bool {
	return r.isPurgeable(e) || f.GetKind() == api.Filter_STREAM && e.Offset < r.trimmedBy(f.Name, shardmap.NoEnd)
}

// start returns the highest offset at which the history of a filter may be said to begin.
func (r *removals) start(f *api.Filter) uint64 {
	if f.GetKind() == api.Filter_STREAM {
		return uint64(max(r.floors.Of([]byte(f.Name)), r.trimmedBy(f.Name, shardmap.NoEnd)))
	}
	lowest, _ := r.floors.Under(f.GetName())
	return uint64(lowest)
}

// noteTrim takes the write that made a committed record, if that is a trim or a deletion.
func (l *ledger) noteTrim(e *entry, w *api.Write) {
	t := trim{at: e.Offset, before: e.Offset + 1, known: e.known}
	if kind := e.Record.Kind(); kind == record.Command && w.GetCommand().GetOperation() == api.OpTrimStream {
		before, _ := binary.Uvarint(w.Command.Args)
		t.before = record.Offset(before)
	} else if kind != record.Deleted {
		return
	}
	s, stream := &l.shards[e.shard], string(e.Record.Name())
	if s.trims == nil {
		s.trims = map[string][]trim{}
	}
	s.trims[stream] = append(s.trims[stream], t)
}

// Removed notes what some node's map has removed of a shard.
func (c *Checker) Removed(shard record.ShardID, m *shardmap.Map) {
	h, info, s := c.history, m.Shards[shard], &c.ledger.shards[shard]
	h.hadOldVersion = h.hadOldVersion || m.ClusterVersion() < api.ClusterVersion4
	if m.Table != nil {
		h.tables[m.TableRevision] = m.Table
	}
	if m.Version > s.version {
		h.raised(shard, s.floors, info.Floors())
		if s.forgotten < info.Base() && info.Remembered != nil && h.MaxBytes == 0 {
			h.forgot(shard, info.Base())
		}
		s.floors, s.version, s.forgotten, s.purged = info.Floors(), m.Version, info.Base(), info.Purged
	}
	h.trimmed(shard, info.Horizon)
}

// retentionOf returns the shortest retention that a record has ever had, and whether it has had a quota that trims.
func (c *history) retentionOf(e *entry) (shortest time.Duration, hasQuota bool) {
	names := []string{""}
	if name := string(e.Record.Name()); e.Record.IsOfStream() {
		names[0] = name
	} else if e.Record.IsCommandOf(api.TimersMachine) {
		names = append(names, name)
	}
	shortest = time.Duration(1<<63 - 1)
	if e.table == 0 {
		shortest = c.Retention
	}
	for revision, table := range c.tables {
		for _, name := range names {
			if n := table[table.Of(name)]; revision >= e.table {
				shortest, hasQuota = min(shortest, n.Retention), hasQuota || n.Trims()
			}
		}
	}
	return shortest, hasQuota
}

// raised checks that no namespace's floor passes a record before its retention has. Without namespaces, trimmed does.
func (c *history) raised(shard record.ShardID, old, floors record.Floors) {
	from, _ := old.Under("")
	_, to := floors.Under("")
	if len(c.tables) == 0 || slices.Equal(old, floors) || c.MaxBytes > 0 {
		return
	}
	c.commit(shard, to)
	was, is := removals{floors: old}, removals{floors: floors}
	var early []*entry
	for _, e := range c.between(shard, from, to) {
		if was.isPurgeable(e) || !is.isPurgeable(e) {
			continue
		}
		e.floored = c.Now()
		switch retention, hasQuota := c.retentionOf(e); {
		case c.Now()-e.safe >= retention:
		case !hasQuota:
			c.failf("L3", "%v was removed at the age of %v, and its namespace's retention is %v", e, c.Now()-e.safe, retention)
		case e.Record.Kind() == record.Event && e.Offset >= c.shards[shard].trimmedBy(string(e.Record.Name()), shardmap.NoEnd):
			early = append(early, e)
		}
	}
	c.trimmedEarly(early)
}

// forgot checks that heads are remembered for long enough after their events have gone.
func (c *history) forgot(shard record.ShardID, base record.Offset) {
	if s := &c.shards[shard]; base > s.base && base <= s.horizon {
		if e := c.before(shard, base); e != nil && c.Now()-e.safe < c.Remember {
			c.failf("L3", "the head at %v was forgotten at the age of %v, and is to be remembered for %v", e, c.Now()-e.safe, c.Remember)
		}
	}
}

// hasMissed reports whether a watcher has cause for a resync. It must have missed a record, unless its
// cursor is from before all that the shard remembers. Of the registry's changes it remembers only those that it retains.
func (w *Watch) hasMissed() bool {
	s := &w.shards[w.shard]
	kind, cursor := w.filter.Kind, record.Offset(w.cursor)
	exact := kind == api.Filter_STREAM || kind == api.Filter_STREAMS
	if cursor < s.forgotten || !exact && cursor < s.floors.Of(nil) {
		return true
	}
	return slices.ContainsFunc(w.from(w.shard, cursor), func(e *entry) bool { return e.matches(w.filter) && w.mayMiss(e) })
}

func (w *Watch) mayMiss(e *entry) bool {
	return w.shards[w.shard].mayLack(w.filter, e)
}

// skipsRetained reports whether a resync that goes on at next would pass a record that is not removed.
func (w *Watch) skipsRetained(next uint64) bool {
	s := &w.shards[w.shard]
	from := min(max(record.Offset(w.cursor), s.horizon), w.next(w.shard))
	return slices.ContainsFunc(w.from(w.shard, from), func(e *entry) bool {
		return uint64(e.Offset) < next && e.matches(w.filter) && !w.mayMiss(e)
	})
}

// hidesTrimmed checks that a read of a stream shows nothing that was trimmed in the state that it was read from.
func (c *reads) hidesTrimmed(shard record.ShardID, f *api.Filter, r *api.Response) {
	start := c.shards[shard].trimmedBy(f.Name, record.Offset(r.End))
	for _, e := range r.Entries {
		if f.Kind == api.Filter_STREAM && e.Kind == api.Entry_EVENT && record.Offset(e.Offset) < start {
			c.failf("P4", "a read as of offset %d shows %v, though the stream was trimmed to %d", r.End, e, start)
		}
	}
}

// streams checks a page of a listing. It must have each stream that had a retained event
// at r.Next and still has it, and none whose events were deleted or trimmed by then.
func (c *reads) streams(shard record.ShardID, l *api.Lookup, r *api.Response) {
	var asked api.ListStreamsRequest
	var page api.ListStreamsResponse
	if asked.UnmarshalVT(l.Command.Args) != nil || page.UnmarshalVT(r.Result) != nil {
		c.failf("P4", "a listing is garbled")
	}
	s, last := &c.shards[shard], map[string]*entry{}
	for _, e := range s.log[:s.below(record.Offset(r.Next))] {
		if name := string(e.Record.Name()); e.Record.IsOfStream() && strings.HasPrefix(name, l.Filter.Name) && name > asked.After && (page.Next == "" || name <= page.Next) {
			last[name] = e
		}
	}
	for _, listed := range page.Streams {
		e := last[listed.Stream]
		if e == nil || uint64(e.Offset) != listed.Offset || e.Record.Kind() != record.Event || e.Offset < s.trimmedBy(listed.Stream, record.Offset(r.Next)) {
			c.failf("P4", "a listing as of offset %d has %v, but that stream's last record is %v", r.Next, listed, e)
		}
		delete(last, listed.Stream)
	}
	for _, e := range s.log {
		if name := string(e.Record.Name()); last[name] == e && e.Record.Kind() == record.Event && !s.mayLack(&api.Filter{Kind: api.Filter_STREAM, Name: name}, e) {
			c.failf("P4", "a listing as of offset %d, after %q and through %q, lacks the stream of %v", r.Next, asked.After, page.Next, e)
		}
	}
}

// IsPurgeable reports whether a committed record may be gone for every reader.
func (c *Checker) IsPurgeable(shard record.ShardID, offset record.Offset) bool {
	return c.ledger.shards[shard].isPurgeable(c.ledger.at(shard, offset))
}

// hasRemoved reports whether any record may be gone.
func (r *removals) hasRemoved() bool {
	_, highest := r.floors.Under("")
	return max(highest, r.purged) > 0
}

// IsRemoved reports whether a committed event may be gone for a reader of its stream, or a restore.
func (c *Checker) IsRemoved(shard record.ShardID, offset record.Offset) bool {
	e := c.ledger.at(shard, offset)
	return c.ledger.shards[shard].mayLack(&api.Filter{Kind: api.Filter_STREAM, Name: string(e.Record.Name())}, e)
}
