package watch

import (
	"sort"
	"strings"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A watch of several streams may fall behind one namespace's floor, or the purge of a trim, while other streams' events
// are still there. It is told to resync at the first sign of a missing record, and goes on with those that survive.
// That one resync covers all that had been removed by then.

// removedIn returns the stubs in a page. Other records leave none, so a hole stands for any that a shard's watcher may lack.
func (h *Hub) removedIn(q record.Query, got record.Page) (removed []record.Entry) {
	lowest, highest := h.log.Floors().Under(q.Filter.Name)
	if from := q.Range.From; from < highest && (q.Filter.Class == record.All || q.Filter.Class == record.Streams && lowest < highest) {
		// A stream's only stub may lie pages ahead, and the watcher must hear before it gets any later event.
		removed = append(removed, record.Entry{Offset: from, Record: record.Hole})
	}
	for _, e := range got.Entries {
		if e.Record.IsStub() {
			removed = append(removed, e)
		}
	}
	return removed
}

// firstMissed returns where a page first lacks a record that the subscriber has not been told of.
func (s *Subscription) firstMissed(p *page) (offset record.Offset, ok bool) {
	for _, e := range p.removed {
		switch {
		case !e.Record.IsStub():
			if s.isBehindANewFloor() {
				return s.next, true
			}
		case e.Offset >= s.next && (s.excused == nil || e.Offset >= s.excused.StartOf(e.Record.Name())):
			return e.Offset, true
		}
	}
	return 0, false
}

// isBehindANewFloor reports whether the floor of any of its streams has passed its cursor, and risen since its last resync.
func (s *Subscription) isBehindANewFloor() bool {
	floors := s.hub.log.Floors()
	for i, f := range floors {
		watched := strings.HasPrefix(f.Prefix, s.filter.Name) || i == floors.Index([]byte(s.filter.Name))
		if watched && f.Offset > s.next && (s.excused == nil || f.Offset > s.excused.Floors.Of([]byte(f.Prefix))) {
			return true
		}
	}
	return false
}

// before returns the part of a page below an offset.
func (p *page) before(offset record.Offset) *page {
	end := sort.Search(len(p.entries), func(i int) bool { return record.Offset(p.entries[i].Offset) >= offset })
	return &page{Range: record.Range{From: p.From, To: offset}, entries: p.entries[:end]}
}

// resyncPast says that records from an offset on are missing. The watch goes on there, unless none of its streams has anything left so early.
func (s *Subscription) resyncPast(missed record.Offset) {
	s.resync(max(missed, min(s.hub.log.Start(s.filter), s.hub.log.Applied())))
}

func (s *Subscription) excuseRemoved() {
	if s.filter.Class == record.All || s.filter.Class == record.Streams {
		s.excused = s.hub.log.Hidden()
	}
}
