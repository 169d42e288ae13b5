package client

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// concerns reports whether a reader with this filter has missed something.
func concerns(m place.Missed, filter *api.Filter) bool {
	return m >= place.MissedEvents || m == place.MissedRegistry && filter.Kind != api.Filter_STREAM && filter.Kind != api.Filter_STREAMS
}

var errMissed = fmt.Errorf("%w: the cursor comes from a backup, which lacks some records after it, or a recovery has left it unsure", ErrTrimmed)

// RestoredCursor is CursorAt for a cursor that a restore has moved from another cluster, whose
// registrations are gone. A watch from it begins with a Resync and a read fails with a GapError,
// unless it is of a stream. If events after it were overtaken, that goes for a stream too.
// Any watch of a service or a prefix takes it.
func (c Cluster) RestoredCursor(shard uint32, next uint64, overtaken bool) Cursor {
	return c.RestoredCursorOf(shard, []uint64{next}, overtaken)
}

// RestoredCursorOf is RestoredCursor with an offset for each shard from first on.
func (c Cluster) RestoredCursorOf(first uint32, nexts []uint64, overtaken bool) Cursor {
	p := place.Place{Cluster: c.ID, First: first, Next: make([]uint64, len(nexts)), Missed: place.MissedRegistry}
	for i, next := range nexts {
		p.Set(i, api.CursorHistory(c.History, c.leap), next)
	}
	if overtaken {
		p.Missed = place.MissedEvents
	}
	return Cursor(p.String())
}

// Overtaken reports whether a cursor is a RestoredCursor after which events were overtaken.
func (c Cluster) Overtaken(cursor Cursor) bool {
	p, err := c.locate(cursor)
	return err == nil && p.Missed >= place.MissedEvents
}

// resumeAfter moves a watcher that has not begun to a cursor.
func (w *Watcher) resumeAfter(cursor Cursor, filter *api.Filter) (err error) {
	cluster := w.client.cluster
	p, err := cluster.locate(cursor)
	if err != nil {
		return err
	}
	if concerns(p.Missed, filter) {
		w.place.Missed = p.Missed
	}
	if w.registry && p.Missed != place.MissedNothing && p.Source == place.AnySource {
		w.place.Next = slices.Repeat([]uint64{place.NotBegun}, len(w.feeds))
		return nil
	}
	if w.place.Next, err = cluster.offsets(cursor, w.place.Source, w.place.First, len(w.feeds)); err != nil {
		return err
	}
	w.place.Histories, w.place.NotBefore = p.Histories, p.NotBefore
	w.underWay = slices.Min(w.place.Next) != place.NotBegun
	if filter.Kind == api.Filter_STREAMS && slices.Contains(w.place.Next, place.NotBegun) {
		return request.ErrNotBegun
	}
	if w.registry || w.place.Missed == place.MissedNothing {
		return nil
	}
	for i, next := range w.place.Next {
		resync := delivery{feed: i}
		resync.Response, resync.AsOf = &api.Response{Restart: api.Restart_RESTART_RESYNC, Next: next, History: p.History(i)}, -UnknownStaleness
		w.queue.push(resync)
	}
	return nil
}
