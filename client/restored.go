package client

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
)

// missed is what a restore could not bring back for the holder of a cursor. The nodes can't
// tell, since their log begins with the restore, so the cursor itself asks for the Resync.
type missed uint8

const (
	missedNothing missed = iota
	// missedRegistry is the registrations, and the changes to them. A stream's reader goes on exactly.
	missedRegistry
	// missedEvents is some events as well.
	missedEvents
)

// concerns reports whether a reader with this filter has missed something.
func (m missed) concerns(filter *api.Filter) bool {
	return m >= missedEvents || m == missedRegistry && filter.Kind != api.Filter_STREAM
}

var errMissed = fmt.Errorf("%w: the cursor comes from a backup, which lacks some records after it", ErrTrimmed)

// RestoredCursor is CursorAt for a cursor that a restore has moved from another cluster, whose
// registrations are gone. A watch from it begins with a Resync and a read fails with a GapError,
// unless it is of a stream. If events after it were overtaken, that goes for a stream too.
// Any watch of a service or a prefix takes it.
func (c Cluster) RestoredCursor(shard uint32, next uint64, overtaken bool) Cursor {
	p := place{cluster: c.ID, first: shard, next: []uint64{next}, missed: missedRegistry}
	if overtaken {
		p.missed = missedEvents
	}
	return p.cursor()
}

// Overtaken reports whether a cursor is a RestoredCursor after which events were overtaken.
func (c Cluster) Overtaken(cursor Cursor) bool {
	p, err := c.locate(cursor)
	return err == nil && p.missed >= missedEvents
}

// resumeAfter moves a watcher that has not begun to a cursor.
func (w *Watcher) resumeAfter(cursor Cursor, filter *api.Filter) (err error) {
	cluster := w.client.cluster
	p, err := cluster.locate(cursor)
	if err != nil {
		return err
	}
	if p.missed.concerns(filter) {
		w.place.missed = p.missed
	}
	if w.registry && p.missed != missedNothing && p.source == anySource {
		w.place.next = slices.Repeat([]uint64{notBegun}, len(w.feeds))
		return nil
	}
	if w.place.next, err = cluster.offsets(cursor, w.place.source, w.place.first, len(w.feeds)); err != nil {
		return err
	}
	if !w.registry && w.place.missed != missedNothing {
		resync := delivery{}
		resync.Response, resync.AsOf = &api.Response{Restart: api.Restart_RESTART_RESYNC, Next: w.place.next[0]}, -UnknownStaleness
		w.queue.push(resync)
	}
	return nil
}
