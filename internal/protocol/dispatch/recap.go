package dispatch

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A recap is a member's word on what it has handled, whichever writer gave that out. It stands in for acknowledgements that were lost.

// recap takes one, and reports whether the committed progress says the same, so that the member may forget it.
func (d *dispatcher) recap(from *member, ack *api.RunAck) (committed bool) {
	p, s, next := d.shard.ledger.Committed(d.group.name), d.streams[ack.Stream], record.Offset(ack.Next)
	if next > d.shard.log.Applied() || api.CheckName("stream", ack.Stream) != nil {
		return false
	}
	if ack.Kind == api.RunAck_RECAP_PARKED {
		if s != nil && slices.Contains(s.replays, next-1) {
			s.unpark(next - 1)
		}
		_, parked := p.Parked[groups.ParkedKey{Stream: ack.Stream, Offset: next - 1}]
		return !parked
	}
	d.noteHandover(ack.Stream, from)
	if d.isDormant(ack.Stream) && next > p.Backlogs[ack.Stream].From {
		s = d.stream(ack.Stream)
	}
	if s != nil && next > s.recapped {
		if s.recapped = next; next > s.From {
			s.wake()
		}
	}
	if next > d.scanned && len(d.recapped) < maxRecapped {
		d.recapped[strings.Clone(ack.Stream)] = max(d.recapped[ack.Stream], next)
		d.furthestRecap = max(d.furthestRecap, next)
		d.schedule()
	}
	b, behind := p.Backlogs[ack.Stream]
	committed = next <= p.Next && (!behind || next <= b.From)
	d.unsaved = d.unsaved || next > p.Next && next <= d.scanned
	return committed
}

// maxRecapped bounds the recaps that wait for a dispatcher's feed. Without one, events may be repeated.
const maxRecapped = 4 * api.GroupWindow

// sweepRecaps drops those that the feed has passed. Their streams have them by now.
func (d *dispatcher) sweepRecaps() {
	maps.DeleteFunc(d.recapped, func(_ string, next record.Offset) bool { return next <= d.scanned })
	for _, name := range slices.Sorted(maps.Keys(d.earlyFailures)) {
		d.takeEarlyFailure(name)
	}
}

// holdsRecaps reports whether any is only in memory so far. The next writer would then have to ask for it again, by a barrier.
func (d *dispatcher) holdsRecaps() bool {
	return len(d.recapped)+len(d.earlyFailures) > 0 || slices.ContainsFunc(d.list, func(s *stream) bool { return s.From < min(s.recapped, s.End) })
}

func (s *stream) recapNeedsRead() bool {
	return len(s.cached) == 0 && s.unread < min(s.recapped, s.End)
}

// passRecapped moves the backlog past events that have been handled already, and reports whether there were any, or may be.
// It passes only those that it has read, since any among them that are gone may call for a notice.
func (s *stream) passRecapped() bool {
	if s.run.id != 0 && s.run.kind == api.Run_EVENTS {
		return false
	}
	if s.recapNeedsRead() {
		s.wantRead()
		return true
	}
	n := 0
	for n < len(s.cached) && record.Offset(s.cached[n].Offset) < s.recapped {
		n++
	}
	if n > 0 {
		last := s.uncache(n)[n-1]
		s.pass(sent{offset: record.Offset(last.Offset), timeMs: last.TimeMs}, n)
		s.d.unsaved = true
		s.wake()
	}
	return n > 0
}

// recapFailure takes a member's word that an event has failed. Without it, a member that gave
// the stream up after a failover would have that event tried again at once, whatever pause it had asked for.
func (d *dispatcher) recapFailure(ack *api.RunAck) {
	failure := &api.RunAck{Next: ack.Next, Count: ack.Count, Error: api.FailureText(ack.Error), RetryAfterMs: ack.RetryAfterMs}
	switch offset := record.Offset(ack.Next); {
	case offset < d.scanned:
		d.giveFailure(ack.Stream, failure)
	case offset < d.shard.log.Applied() && len(d.earlyFailures) < maxRecapped && api.CheckName("stream", ack.Stream) == nil:
		if d.earlyFailures == nil {
			d.earlyFailures = map[string]*api.RunAck{}
		}
		d.earlyFailures[strings.Clone(ack.Stream)] = failure
	}
}

// takeEarlyFailure gives a stream one that was recapped before the feed had reached its event, once it has.
func (d *dispatcher) takeEarlyFailure(name string) {
	if failure := d.earlyFailures[name]; failure != nil && record.Offset(failure.Next) < d.scanned {
		delete(d.earlyFailures, name)
		d.giveFailure(name, failure)
	}
}

func (d *dispatcher) giveFailure(name string, failure *api.RunAck) {
	s := d.streams[name]
	if s == nil && d.isDormant(name) {
		s = d.stream(name)
	}
	if s != nil && s.lacks(failure) {
		s.recappedFailure = failure
		s.wake()
	}
}

// lacks reports whether a failure is of an event in the backlog, and has yet to be counted.
func (s *stream) lacks(failure *api.RunAck) bool {
	offset := record.Offset(failure.Next)
	return offset < s.End && (s.From < offset || s.From == offset && s.Failures <= failure.Count)
}

// takeRecappedFailure counts it once nobody holds the stream, and reports whether the stream must wait.
func (s *stream) takeRecappedFailure() bool {
	s.d.takeEarlyFailure(s.Stream)
	f := s.recappedFailure
	if f == nil || s.holder != nil {
		return false
	}
	if s.lacks(f) && s.From < record.Offset(f.Next) && len(s.cached) == 0 { // Only a read tells which event is the first.
		s.wantRead()
		return true
	}
	s.recappedFailure = nil
	if !s.lacks(f) || s.From != record.Offset(f.Next) {
		return false
	}
	s.Failures = min(f.Count, math.MaxInt32) // Earlier ones may have been lost with it.
	s.failUnsent(sent{offset: s.From, timeMs: s.TimeMs}, false, f.Error, f.RetryAfterMs)
	return true
}
