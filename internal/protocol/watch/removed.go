package watch

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A watch of several streams may fall behind one namespace's floor, or the purge of a trim, while other streams' events
// are still there. If it has missed any, it is told to resync, and goes on with those that survive.
// That one resync covers all that had been removed by then.
//
// A trimmed event leaves a stub in its own place. But below a floor, a stream's only stub may lie
// many pages ahead, and the watcher must hear first. So that namespace is searched for stubs beforehand.

// A lookout is how far a namespace has been searched for events that a subscription has missed.
type lookout struct {
	// searched is where the search goes on, and it has missed none below clear.
	searched, clear record.Offset
}

func (s *Subscription) spansStreams() bool {
	return s.filter.Class == record.All || s.filter.Class == record.Streams
}

// hasMissed reports whether an entry is the stub of an event that the subscriber has neither had nor been told of.
func (s *Subscription) hasMissed(e record.Entry) bool {
	if !e.Record.IsStub() || e.Offset < s.next {
		return false
	}
	name := e.Record.Name()
	switch {
	case s.excused == nil:
		return true
	case e.Offset < s.hub.log.Floors().Of(name): // It may stand for a deletion, which only a floor removes.
		return e.Offset >= s.excused.Floors.Of(name)
	}
	return e.Offset >= max(s.excused.StartOf(name), s.strays[string(name)])
}

// firstDoubt returns the first offset from which the subscription may have missed records without a stub
// in their place, and in which namespace. It is history.Unbounded if there is none.
func (s *Subscription) firstDoubt() (from record.Offset, namespace string) {
	if from = history.Unbounded; !s.spansStreams() {
		return from, ""
	}
	floors := s.hub.log.Floors()
	own := floors.Index([]byte(s.filter.Name))
	for i, f := range floors {
		if f.Offset <= s.next || i != own && !strings.HasPrefix(f.Prefix, s.filter.Name) {
			continue
		}
		sure := max(s.next, s.lookouts[f.Prefix].clear)
		if s.excused != nil {
			sure = max(sure, s.excused.Floors.Of([]byte(f.Prefix)))
		}
		sure = s.hub.log.PastSkipped(sure) // A floor that has passed only a skip has taken nothing.
		if sure < min(f.Offset, from) {
			from, namespace = sure, f.Prefix
		}
	}
	return from, namespace
}

// lookOut takes the next step in the search of a namespace for stubs.
func (w *Watches) lookOut(s *Subscription, namespace string, g flow.Grant) {
	if s.filter.Class == record.All && namespace == "" { // The registry's changes leave no stubs.
		g.DoneWithoutReading(0)
		s.resyncPast(s.next)
		w.reschedule(s)
		return
	}
	q := record.Query{
		Range:  record.Range{From: max(s.next, s.lookouts[namespace].searched), To: history.Unbounded},
		Filter: record.Filter{Class: record.Streams, Name: max(namespace, s.filter.Name)}, MaxRecords: math.MaxInt, MaxBytes: minPageBytes,
	}
	s.hub.log.ReadWhile(q, func() bool { return !s.over() }, func(got record.Page, err error) {
		g.Done(got.Bytes)
		switch outcome, lost := history.OutcomeOf(err); {
		case s.over():
		case outcome == history.Trimmed || outcome == history.Lost && lost.Accepted || slices.ContainsFunc(got.Entries, s.hasMissed):
			s.resyncPast(s.next)
		case outcome == history.Lost:
			s.endAtLoss(lost)
		case err != nil || got.Next == q.Start():
			w.stalled = append(w.stalled, s)
			return
		default:
			s.noteSearched(namespace, got.Next)
		}
		w.reschedule(s)
	})
}

// noteSearched counts a search only up to the floor. The events above that may expire before the subscriber gets to them.
func (s *Subscription) noteSearched(namespace string, next record.Offset) {
	l, floor := s.lookouts[namespace], s.hub.log.Floors().Of([]byte(namespace))
	if l.searched = min(next, floor); next >= floor {
		l.clear = floor
	}
	if s.lookouts == nil {
		s.lookouts = map[string]lookout{}
	}
	s.lookouts[namespace] = l
}

// certainPart returns as much of a page as the subscriber may get now, and whether it has missed the record after that.
func (s *Subscription) certainPart(p *page) (part *page, missed bool) {
	end, _ := s.firstDoubt()
	end = min(end, p.To)
	if i := slices.IndexFunc(p.stubs, s.hasMissed); i >= 0 && p.stubs[i].Offset < end {
		end, missed = p.stubs[i].Offset, true
	}
	entries := sort.Search(len(p.entries), func(i int) bool { return record.Offset(p.entries[i].Offset) >= end })
	part = &page{Range: record.Range{From: p.From, To: end}, entries: p.entries[:entries]}
	if s.excused != nil && slices.ContainsFunc(part.entries, s.isExcused) {
		part.entries = slices.DeleteFunc(slices.Clone(part.entries), s.isExcused)
	}
	return part, missed
}

// isExcused reports whether a resync has covered an event that a disk has yet to purge. The
// subscriber must not get it, since it would hear nothing if it then missed the stream's next.
func (s *Subscription) isExcused(e *api.Entry) bool {
	due := *s.excused
	due.Purged = s.purgedAtResync
	return e.Kind == api.Entry_EVENT && record.Offset(e.Offset) < max(due.StartOf([]byte(e.Name)), s.strays[e.Name])
}

// excuseStrays has the next resync cover those of a page's stubs that no floor or trim explains. A recovery
// may have given up the trim that a disk had obeyed, and the subscriber would then resync at its stub for ever.
func (s *Subscription) excuseStrays(stubs []record.Entry) {
	maps.DeleteFunc(s.strays, func(_ string, end record.Offset) bool { return end <= s.next })
	for _, e := range stubs {
		if name := string(e.Record.Name()); e.Offset >= s.hub.log.Start(record.Filter{Class: record.Stream, Name: name}) {
			if s.strays == nil {
				s.strays = map[string]record.Offset{}
			}
			s.strays[name] = max(s.strays[name], e.Offset+1)
		}
	}
}

func stubsIn(got record.Page) (stubs []record.Entry) {
	for _, e := range got.Entries {
		if e.Record.IsStub() {
			stubs = append(stubs, e)
		}
	}
	return stubs
}

// resyncPast says that records from an offset on are missing. The watch goes on there, unless none of its streams has anything left so early.
func (s *Subscription) resyncPast(missed record.Offset) {
	_, highest := s.hub.log.Floors().Under(s.filter.Name)
	s.thinnedBelow = max(highest, missed+1)
	s.resync(max(missed, min(s.hub.log.Start(s.filter), s.hub.log.Applied())))
}

// Removed returns what a resync would cover now: all that the shard's disks may have purged.
func Removed(log Log) *record.Removal {
	removed := *log.Hidden()
	removed.Purged = log.Purged()
	return &removed
}

// Excuse has a subscription of several streams pass what Removed has returned, without a resync. It must come before Start.
func (s *Subscription) Excuse(removed *record.Removal) {
	s.excused, s.resyncedAt, s.purgedAtResync = removed, history.Unbounded, removed.Purged
}

// excuseRemoved notes what a resync that goes on at next covers. That is no trim which has yet to be purged, since
// the subscriber may get some of its events and then miss the rest. But a peer may purge by a newer map than
// this node has. So a second resync in one place covers every trim until the next event, or there would be no end of them.
func (s *Subscription) excuseRemoved(next record.Offset) {
	if !s.spansStreams() {
		return
	}
	excused, purged := *s.hub.log.Hidden(), s.hub.log.Purged()
	if last := s.excused; last == nil || s.resyncedAt != next || last.Purged < purged || !slices.Equal(last.Floors, excused.Floors) {
		excused.Purged = purged
	}
	s.excused, s.resyncedAt, s.purgedAtResync = &excused, next, purged
}

// ThinnedBelow returns an offset above a record whose lack the last resync told of, if the watch went on before it. Otherwise it may be 0.
func (s *Subscription) ThinnedBelow() record.Offset { return s.thinnedBelow }
