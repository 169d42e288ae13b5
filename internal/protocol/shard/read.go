package shard

import (
	"cmp"
	"errors"
	"math"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

var classes = map[api.Filter_Kind]record.Class{
	api.Filter_SHARD:        record.All,
	api.Filter_STREAM:       record.Stream,
	api.Filter_SERVICE:      record.Service,
	api.Filter_PREFIX:       record.Prefix,
	api.Filter_STREAMS:      record.Streams,
	api.Filter_STATE:        record.State,
	api.Filter_STATE_PREFIX: record.StatePrefix,
}

func filterOf(f *api.Filter) record.Filter {
	filter := record.Filter{Class: classes[f.GetKind()], Name: f.GetName()}
	if filter.Class == record.State || filter.Class == record.StatePrefix {
		filter.Machine = f.Machine
	}
	return filter
}

// whenFresh runs read once the shard's state here is at most so stale.
func (s *shard) whenFresh(session *Session, r *api.Request, maxStalenessUs uint64, read func()) {
	if session.TokenIsRevoked() { // The request was queued before the node heard of that, and closed the session.
		session.Fail(r, api.Code_DENIED, auth.TokenRevoked)
		return
	}
	if staleness := api.Micros(s.Staleness()); staleness <= maxStalenessUs && staleness != api.UnknownStaleness {
		read()
		return
	}
	s.HurryReadIndex()
	s.confirm(session, r.SizeVT(), func(ok bool) {
		if ok {
			read()
		} else {
			session.Fail(r, api.Code_RETRY, "the shard's replicas did not confirm its epoch")
		}
	})
}

func (s *shard) scan(session *Session, r *api.Request) {
	s.set.served.scans++
	maxStalenessUs := r.Scan.MaxStalenessUs
	if record.Offset(max(r.Scan.GetFrom(), r.Scan.GetTo())) > s.Applied() {
		maxStalenessUs = 0 // The client has seen more than this node has.
	}
	if _, diverges := s.diverges(r.Scan.History, r.Scan.From); diverges {
		maxStalenessUs = 0 // Only a current state knows where the reader can go on.
	}
	s.whenFresh(session, r, maxStalenessUs, func() {
		if next, diverges := s.diverges(r.Scan.History, r.Scan.From); diverges {
			session.Send(&api.Response{
				Id: r.Id, Code: api.Code_LOST, Next: uint64(next), End: uint64(next), LossAccepted: true,
				Message: "the cursor is from a history that the cluster has given up",
			})
		} else if s.withinLog(session, r, max(r.Scan.GetFrom(), r.Scan.GetTo())) {
			s.readPage(session, r)
		}
	})
}

// withinLog refuses a cursor that is beyond the end of a state known to be current.
func (s *shard) withinLog(session *Session, r *api.Request, offset uint64) bool {
	ok := record.Offset(offset) <= s.Applied()
	if !ok {
		session.Fail(r, api.Code_INVALID, "the cursor is beyond the end of the shard")
	}
	return ok
}

func (s *shard) readPage(session *Session, r *api.Request) {
	if !session.BeginScan(r) {
		return
	}
	m, now, applied := r.Scan, s.set.host.Now, s.Applied()
	began, staleness, horizon := now(), s.Staleness(), s.History.Start(filterOf(m.Filter))
	fromStart := m.From == nil && !m.Backward && m.Filter.GetKind() == api.Filter_STREAM
	q := record.Query{
		Range:  record.Range{From: min(horizon, s.Applied()), To: s.Applied()},
		Filter: filterOf(m.Filter), Backward: m.Backward, OnlySure: !m.IncludeUnsure,
		MaxRecords: int(cmp.Or(min(m.Limit, math.MaxInt32), math.MaxInt32)), MaxBytes: session.PageBytes(m, history.PageBytes),
	}
	if m.From != nil {
		q.Range.From = record.Offset(*m.From)
	}
	if m.To != nil {
		q.Range.To = record.Offset(*m.To)
	}
	if !m.Backward {
		q.Range.From = s.History.PastSkipped(q.Range.From, q.Range, false) // The horizon may have passed a skip that follows the cursor.
	}
	key := s.stubsKeyOf(q)
	var answerWith func(page record.Page, start record.Offset, err error)
	answerWith = func(page record.Page, start record.Offset, err error) {
		if fromStart && history.ResumeAt(err) > s.History.Start(q.Filter) {
			// The note counts only once unexplained stubs are met, since they may have been a peer's, and be events by now.
			if known := s.unexplained[key]; known > horizon {
				horizon, q.Range.From = known, min(known, q.Range.To)
				s.readToStart(session, q, answerWith)
			} else {
				s.passUnexplainedStubs(session, r, key, q, history.ResumeAt(err), now()+timing.LongestScan)
			}
			return
		}
		if m.SkipTrimmed && s.Applied() < applied { // The node has dropped its state, and knows no trims.
			page, err = record.Page{}, history.ErrUnavailable
		}
		if err == nil && m.Backward && q.Filter.Class == record.Stream { // It has obeyed no later trim.
			horizon = max(horizon, start, s.Floors().Of([]byte(q.Filter.Name)))
		} else if err != nil || m.Backward {
			horizon = max(s.History.Start(q.Filter), start, history.ResumeAt(err)) // Otherwise it must be the one that the page began at.
		}
		if err == nil && !m.Backward && q.Filter.Class == record.All {
			page.Next = s.pastLeap(page.Next)
		}
		floors := s.floorsForCopy(m, page)
		thinned := s.leaveOutRemoved(m, q, &page)
		answer := &api.Response{
			Id: r.Id, Entries: s.markUnsure(watch.Entries(page)), Next: uint64(page.Next), End: uint64(q.Range.To),
			Horizon: uint64(horizon), ThinnedBelow: uint64(thinned), Floors: floors,
		}
		if m.To != nil {
			answer.Applied = uint64(s.Applied())
		}
		switch outcome, lost := history.OutcomeOf(err); {
		case outcome == history.Lost && m.Backward:
			answer.Code, answer.Message, answer.Next, answer.LossAccepted = api.Code_LOST, err.Error(), uint64(lost.Range.From), lost.Accepted
		case outcome == history.Lost:
			answer.Code, answer.Message, answer.Next, answer.LossAccepted = api.Code_LOST, err.Error(), uint64(lost.Range.To), lost.Accepted
			if lost.Accepted {
				answer.LostBeforeMs = s.lostBeforeMs(lost.Range.To)
			}
		case outcome == history.Trimmed && m.To == nil && q.Filter.Class == record.Stream && q.Range.To < s.Floors().Of([]byte(q.Filter.Name)):
			answer.Code, answer.Message = api.Code_RETRY, "the node was too far behind to tell whether any events are gone"
		case outcome == history.Trimmed && m.From != nil:
			answer.Code = api.Code_TRIMMED
		case outcome != history.Found:
			answer.Code, answer.Message = api.Code_RETRY, err.Error()
		}
		if m.WithoutData {
			page.Bytes = dropData(answer.Entries)
		}
		isLast := page.Next == q.End() || len(page.Entries) >= q.MaxRecords
		session.EndScanWith(r, page.Bytes, isLast, func() {
			answer.StalenessUs = api.Micros(staleness + host.Padded(now()-began))
			session.Send(answer)
		})
	}
	s.readToStart(session, q, answerWith)
}

// pastLeap moves a page's end out of a leap, in which the scan's To may lie. A cursor there would prove a loss.
func (s *shard) pastLeap(next record.Offset) record.Offset {
	m := s.set.host.Map
	if _, diverges := m.Diverges(s.ID, m.History(), next); diverges {
		return s.History.PastSkipped(next, record.Range{To: s.Applied()}, false)
	}
	return next
}

// dropData leaves the entries' positions and times, and returns about the size of those.
func dropData(entries []*api.Entry) (bytes int) {
	for _, e := range entries {
		e.Data, e.Headers = nil, nil
		bytes += e.Cost()
	}
	return bytes
}

func (s *shard) markUnsure(entries []*api.Entry) []*api.Entry {
	unsure := s.Info().Unsure
	for _, e := range entries {
		e.Unsure = unsure.Has(record.Offset(e.Offset))
	}
	return entries
}

// readToStart is Read, except that a backward read ends at an accepted loss if nothing that it wants
// came before that. The loss's end is then the start of its history, as the horizon would be. Without
// this, every new stream would seem damaged until retention had passed the loss.
func (s *shard) readToStart(session *Session, q record.Query, done func(page record.Page, start record.Offset, err error)) {
	now := s.set.host.Now
	end := now() + timing.LongestScan
	wanted := func() bool { return session.IsOpen() && now() < end }
	if q.Filter.Class == record.Streams && !q.Backward && q.Range.From < min(s.History.Start(q.Filter), q.Range.To) {
		done(record.Page{Next: q.Start()}, 0, history.ErrTrimmed) // It could find nothing but stubs.
		return
	}
	s.History.ReadWhile(q, wanted, func(page record.Page, err error) {
		if start := history.ResumeAt(err); start > 0 && q.Backward {
			done(record.Page{Next: min(start, q.Range.To)}, start, nil)
			return
		}
		lost, _ := errors.AsType[*history.LostError](err)
		if !q.Backward || lost == nil || !lost.Accepted {
			done(page, 0, err)
			return
		}
		if s.History.Start(q.Filter) >= lost.Range.To {
			done(page, lost.Range.To, nil)
			return
		}
		// A stream with a trim of its own is no new one, though it may have no record left.
		if trims, name := s.History.Trims, q.Filter.Name; q.Filter.Class == record.Stream && trims.Of(name).Before > trims.Forgotten().Of([]byte(name)) {
			done(page, 0, err)
			return
		}
		// The search begins within the loss, so that it finds unsure records too.
		s.newestBefore(page.Next, q.Filter, wanted, func(next record.Offset, unknown error) {
			if unknown != nil || next > 0 {
				done(page, 0, cmp.Or(unknown, err))
			} else {
				done(page, lost.Range.To, nil)
			}
		})
	})
}

// maxPausedSearches bounds shard.unsearched.
const maxPausedSearches = 256

// A searchBeforeLoss has its epoch, since a rebuilt map may give the same offsets to other records.
type searchBeforeLoss struct {
	epoch  record.Epoch
	from   record.Offset
	filter record.Filter
}

// newestBefore finds the offset after the last retained record before a loss, or after a stream's head there, or 0.
// No page can say how far this search has got. So a long one pauses, its read is told to retry,
// and whoever next wants it goes on from there.
func (s *shard) newestBefore(from record.Offset, filter record.Filter, wanted func() bool, done func(record.Offset, error)) {
	search := searchBeforeLoss{s.Epoch(), from, filter}
	to, paused := s.unsearched[search]
	if !paused {
		to = from
	}
	s.History.Last(filter, to, wanted, func(last record.Entry, err error) {
		next := last.Offset
		if last.Record != nil {
			isHead := filter.Class == record.Stream && !last.Record.EndsStream()
			if next++; history.IsRemoved(last) && !isHead {
				next = 0
			}
		}
		if errors.Is(err, history.ErrUnfinished) {
			if s.unsearched == nil || len(s.unsearched) >= maxPausedSearches {
				s.unsearched = map[searchBeforeLoss]record.Offset{}
			}
			s.unsearched[search] = min(next, cmp.Or(s.unsearched[search], next))
		}
		done(next, err)
	})
}

// whenFreshAndUncongested is whenFresh for a read whose answer may be large. The
// wait for the connection comes second, because many reads are found fresh at once.
func (s *shard) whenFreshAndUncongested(session *Session, r *api.Request, maxStalenessUs uint64, read func()) {
	s.whenFresh(session, r, maxStalenessUs, func() {
		epoch := s.Epoch()
		session.WhenUncongested(r, func() {
			if s.Epoch() == epoch {
				read()
			} else {
				s.handle(session, r) // This node may no longer have the shard's state.
			}
		})
	})
}

// diverges is shardmap.Map.Diverges for a request, which may have no cursor, or name no history.
func (s *shard) diverges(history, cursor *uint64) (next record.Offset, diverges bool) {
	if history == nil || cursor == nil {
		return 0, false
	}
	next, diverges = s.set.host.Map.Diverges(s.ID, *history, record.Offset(*cursor))
	return min(next, s.Applied()), diverges
}
