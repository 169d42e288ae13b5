package history

import (
	"errors"
	"math"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Unbounded as the end of a forward read is however far the shard has been
// applied when the read gets there.
const Unbounded = record.Offset(math.MaxUint64)

// Read gets a page of committed records, across epochs and from whichever
// nodes hold them; q's Shard and Epoch are ignored. It fails only if it gets
// nowhere, and OutcomeOf then says why. done may be called before Read returns.
//
// A read of one stream ends as Trimmed at an event that is gone. One of several streams has
// at least one stub for each stream whose events it lacks, though perhaps only in a later page.
func (s *Shard) Read(q record.Query, done func(record.Page, error)) {
	s.ReadWhile(q, func() bool { return true }, done)
}

// ReadWhile is Read, but ends the page where it has got to once it is no longer wanted.
// A search for a rare name can take many steps, each of which others must wait for.
func (s *Shard) ReadWhile(q record.Query, wanted func() bool, done func(record.Page, error)) {
	s.readStubs(q, wanted, func(page record.Page, err error) {
		if err == nil && q.Filter.Class == record.Stream {
			page, err = s.endAtStub(q, page)
		}
		done(page, err)
	})
}

// readStubs is ReadWhile, but gives stubs whatever the filter.
func (s *Shard) readStubs(q record.Query, wanted func() bool, done func(record.Page, error)) {
	q.Shard, q.NoHoles = s.ID, !q.Unpurged
	q.MaxRecords, q.MaxBytes = min(q.MaxRecords, s.all.PageRecords), min(q.MaxBytes, PageBytes)
	q = q.Rest(s.firstUsed(q))
	trimmed := s.trimFor(q) // The node may drop its state during the read, and the trims with it.
	s.readOn(q, record.Page{Next: s.resume(q)}, false, wanted, func(page record.Page, err error) {
		if !q.Backward { // That can't go on to the events which came before a later trim, so it must not obey one.
			trimmed = max(trimmed, s.trimFor(q))
		}
		page.Entries = s.hide(q, page.Entries, trimmed)
		done(page, err)
	})
}

// readOn takes the next step of a read. barren says that the last one found nothing.
func (s *Shard) readOn(q record.Query, page record.Page, barren bool, wanted func() bool, done func(record.Page, error)) {
	fail := func(err error) {
		if outcome, _ := OutcomeOf(err); outcome == Unavailable && s.stopsShortOfStub(q, page) {
			s.pause(q, page.Next)
			page = record.Page{Next: q.Start()} // Another try may show that the reader has missed nothing.
		}
		if page.Next != q.Start() {
			err = nil
		}
		done(page, err)
	}
	page.Next = s.PastSkipped(page.Next, s.bounded(q.Range), q.Backward)
	step, err := s.nextStep(q, page)
	switch {
	case err != nil:
		fail(err)
	case page.Full(q) || step.Range.From >= step.Range.To:
		done(page, nil)
	case page.Next != q.Start() && !wanted():
		fail(ErrUnfinished)
	default:
		var beyond []record.Stretch
		if q.Filter.Class != record.All && barren {
			beyond = s.stretchesAfter(step, q)
		}
		s.search(step, beyond, func(got record.Page, err error) {
			if err != nil {
				fail(s.explain(step, err))
				return
			}
			if step.Range.From < s.reach(q) { // It may have been purged meanwhile, without a trace.
				s.readOn(q, page, barren, wanted, done)
				return
			}
			barren := len(got.Entries) == 0
			if page.Entries != nil {
				got.Entries = append(page.Entries, got.Entries...)
			}
			got.Bytes += page.Bytes
			s.readOn(q, got, barren, wanted, done)
		})
	}
}

// firstUsed returns where a read begins, beyond any skipped offsets. To pass only those is no progress, and hides no failure.
func (s *Shard) firstUsed(q record.Query) record.Offset {
	return s.PastSkipped(q.Start(), s.bounded(q.Range), q.Backward)
}

// bounded returns a read's range, with an end.
func (s *Shard) bounded(r record.Range) record.Range {
	if r.To == Unbounded {
		r.To = s.replica.Progress().Applied
	}
	return r
}

// maxStretches bounds the epochs that a search passes over in one step.
const maxStretches = 256

// stretchesAfter returns the steps that q would take after one. The disk is given the same ranges
// as those steps would give it, since it may have records of an epoch from beyond its closed end.
func (s *Shard) stretchesAfter(step, q record.Query) (stretches []record.Stretch) {
	for len(stretches) < maxStretches {
		var err error
		next := s.PastSkipped(step.End(), s.bounded(q.Range), q.Backward)
		if step, err = s.nextStep(q, record.Page{Next: next}); err != nil || step.Range.From >= step.Range.To || step.Epoch == anyEpoch {
			break
		}
		stretches = append(stretches, record.Stretch{Epoch: step.Epoch, Range: step.Range})
	}
	return stretches
}

// nextStep returns the part of q that comes next and lies in one segment.
func (s *Shard) nextStep(q record.Query, page record.Page) (record.Query, error) {
	info, rest, first := s.Info(), q.Range, page.Next
	if q.Backward {
		rest.From, rest.To, first = max(rest.From, s.reach(q)), page.Next, page.Next-1
	} else if rest.From = page.Next; rest.To == Unbounded {
		rest.To = s.replica.Progress().Applied
	}
	if q.Range = rest; rest.From >= rest.To {
		return q, nil
	}
	if first < s.reach(q) {
		return q, s.trimmed(q, 0)
	}
	losses := info.Lost
	if q.OnlySure {
		losses = info.LostOrUnsure()
	}
	for _, lost := range losses {
		if lost.From <= first && first < lost.To {
			return q, &LostError{Range: lost, Accepted: true}
		}
	}
	epoch, span, known := s.locateStep(first)
	if !known {
		return q, ErrUnavailable
	}
	q.Epoch, q.Range = epoch, record.Range{From: max(rest.From, span.From), To: min(rest.To, span.To)}
	for _, lost := range losses {
		if lost.From > first {
			q.Range.To = min(q.Range.To, lost.From)
		} else {
			q.Range.From = max(q.Range.From, lost.To)
		}
	}
	q.MaxRecords, q.MaxBytes = max(q.MaxRecords-len(page.Entries), 1), max(q.MaxBytes-page.Bytes, 1)
	return q, nil
}

// explain tells a real loss, which it notes, from a race with retention.
func (s *Shard) explain(q record.Query, err error) error {
	lost, ok := errors.AsType[*LostError](err)
	switch base := s.Info().Base(); {
	case !ok:
		return err
	case lost.Range.From < base && q.Backward:
		return ErrUnavailable
	case lost.Range.From < base:
		return s.trimmed(q, 0)
	}
	if s.all.NoteLoss(s.ID, q.Epoch, lost.Range); lost.Range.From < s.Horizon() {
		return ErrUnavailable // The base is about to pass that part: see lostStubs.
	}
	return err
}

// Last finds the last record below to that matches, which may be a stub. It gives an entry without a record if there is none.
// On the writer, to may include uncommitted records. Once the answer is no longer wanted, it
// fails with ErrUnfinished, and the entry's offset is how far it has got.
func (s *Shard) Last(filter record.Filter, to record.Offset, wanted func() bool, done func(record.Entry, error)) {
	s.lastOf(record.Query{Filter: filter}, to, wanted, done)
}

// lastOf is Last for what a query matches.
func (s *Shard) lastOf(q record.Query, to record.Offset, wanted func() bool, done func(record.Entry, error)) {
	q.Range, q.Backward, q.MaxRecords, q.MaxBytes, q.Urgent = record.Range{To: to}, true, 1, 1, true
	s.readStubs(q, wanted, func(page record.Page, err error) {
		switch lost, _ := errors.AsType[*LostError](err); {
		case lost != nil && lost.Accepted:
			s.lastOf(q, lost.Range.From, wanted, done)
		case err != nil:
			done(record.Entry{}, err)
		case len(page.Entries) > 0:
			done(page.Entries[0], nil)
		case page.Next <= s.reach(q):
			done(record.Entry{}, nil)
		case wanted():
			s.lastOf(q, page.Next, wanted, done)
		default:
			done(record.Entry{Offset: page.Next}, ErrUnfinished)
		}
	})
}
