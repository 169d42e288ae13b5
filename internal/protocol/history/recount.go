package history

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An estimate may start a quota's trim, but only an exact count of committed records decides it. A tally is exact
// while it has seen each event applied and none has left. Otherwise the events are read again, as any reader would get them.

// recountsAtOnce bounds the reads that a node has under way for that, since clients' reads wait behind them.
const recountsAtOnce = 4

// recounts has how many are running, and those that wait for their turn.
type recounts struct {
	running int
	waiting []func()
}

func (r *recounts) startSome() {
	for r.running < recountsAtOnce && len(r.waiting) > 0 {
		start := r.waiting[0]
		r.running, r.waiting = r.running+1, r.waiting[1:]
		start()
	}
}

// A Count says where some of a namespace's events can be divided, oldest first.
type Count struct {
	Cuts []Cut
	// At is a moment at which the shard had all the bytes that they count, or 0 if there is no count yet.
	At time.Duration
	// Failing says that none may come for long.
	Failing bool
}

// CountExactly counts a namespace's events in a range. If the shard has no such count, it begins one.
func (s *Shard) CountExactly(prefix string, r record.Range) Count {
	t, floor := s.tallyOf(prefix)
	if t == nil {
		return Count{Failing: true}
	}
	now, from := s.all.Now(), max(r.From, floor)
	t.exactUntil = now + 2*timing.UseReportTimeout
	exact := !t.estimated && t.samples[0].offset <= from
	switch {
	case t.measuring:
		return Count{Failing: t.failing}
	case exact && !t.stale:
		t.overtaken = 0
		if cuts, fine := t.cuts(record.Range{From: from, To: min(r.To, s.tallies.next)}); fine {
			return Count{Cuts: cuts, At: now}
		}
	case exact && t.overtaken > 1 && now < t.recountedAt+timing.UseReportTimeout && s.all.Map.ClusterVersion() < api.ClusterVersion4:
		// Where streams are removed all the time, no count is ever current. From that version on, removals wait for one.
		cuts, _ := t.cuts(record.Range{From: from, To: min(r.To, t.measuredTo)})
		return Count{Cuts: cuts, At: t.measuredAt}
	}
	t.measuring = true
	s.all.recounts.waiting = append(s.all.recounts.waiting, func() { s.recount(t, from) })
	s.all.recounts.startSome()
	return Count{Failing: t.failing}
}

// recount replaces all that a tally has counted so far by the committed events from an offset on.
func (s *Shard) recount(t *tally, from record.Offset) {
	finish := func() {
		t.measuring = false
		s.all.recounts.running--
		s.all.recounts.startSome()
	}
	if current, _ := s.tallyOf(t.prefix); current != t || t.total != t.ended.total {
		finish() // It has been replaced, or a write is half applied.
		return
	}
	end, began := sample{offset: s.tallies.next, total: t.total}, s.all.Now()
	from = min(from, end.offset)
	counted := seriesFrom(from)
	if t.stale = false; began > t.recountedAt+2*timing.UseReportTimeout {
		t.overtaken = 0
	}
	s.readEvents(t.prefix, record.Range{From: from, To: end.offset}, &counted, func(ok bool) {
		defer finish()
		if t.failing = !ok; !ok {
			t.stale = true
			return
		}
		t.overtaken++
		t.short = false
		t.replaceBelow(end, counted.all())
		t.estimated, t.measuredAt, t.measuredTo, t.recountedAt = false, began, end.offset, s.all.Now()
	})
}

// readEvents adds a namespace's retained events in a range to a series.
func (s *Shard) readEvents(prefix string, r record.Range, to *series, done func(ok bool)) {
	if r.From = max(r.From, s.Info().Floors().Of([]byte(prefix))); r.From >= r.To {
		done(true)
		return
	}
	q := record.Query{Range: r, Filter: record.Filter{Class: record.Streams, Name: prefix}, MaxRecords: s.all.PageRecords, MaxBytes: PageBytes}
	s.Read(q, func(page record.Page, err error) {
		if _, lost := OutcomeOf(err); lost != nil {
			page.Next, err = lost.Range.To, nil
		}
		if err != nil || page.Next <= r.From || !s.replica.Progress().Ready {
			done(false)
			return
		}
		floors := s.Info().Floors()
		for _, e := range page.Entries {
			if name := e.Record.Name(); e.Record.Kind() == record.Event && floors[floors.Index(name)].Prefix == prefix && e.Offset >= s.Trims.Of(string(name)).Before {
				to.add(e, 0)
			}
		}
		s.readEvents(prefix, record.Range{From: page.Next, To: r.To}, to, done)
	})
}
