package dispatch

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Events have no number within their stream, so only reading tells how much of a backlog retention has left. Groups
// that are so far behind may have much to read, and it only mends their lag. So a node reads one page for that in each sweep.

// A tally counts the events that a stream had yet to read when it began.
type tally struct {
	stream *stream
	rest   record.Range
	// excess is what the stream's count said of them, less those that have been found.
	excess  uint64
	reading bool
}

// wantTally puts the dispatcher in line, once.
func (d *dispatcher) wantTally() {
	if !d.awaitsTally {
		d.awaitsTally, d.groups.untallied = true, append(d.groups.untallied, d)
	}
}

func (d *dispatcher) cancelTally() {
	if d.awaitsTally {
		d.groups.untallied = slices.DeleteFunc(d.groups.untallied, func(other *dispatcher) bool { return other == d })
	}
}

// void holds once the stream's count has changed in another way than by single events.
func (t *tally) void() bool { return t == nil || t.stream.gone() || t.stream.counted != tallying }

func (gs *Groups) sweepTally() {
	for gs.tally.void() && len(gs.untallied) > 0 {
		gs.tally = shift(&gs.untallied).beginTally()
	}
	if gs.tally.void() {
		gs.tally = nil
	} else if !gs.tally.reading {
		gs.tally.read()
	}
}

// beginTally takes the dispatcher's streams in turn. It returns nil if none is overcounted.
func (d *dispatcher) beginTally() *tally {
	d.awaitsTally = false
	for range d.list {
		d.tallied = (d.tallied + 1) % len(d.list)
		if s := d.list[d.tallied]; s.counted == tooHigh && s.unread < s.End {
			known := len(s.cached)
			if s.run.kind == api.Run_EVENTS {
				known += len(s.run.sent)
			}
			s.counted = tallying
			d.wantTally()
			return &tally{stream: s, rest: record.Range{From: s.unread, To: s.End}, excess: s.Count - min(uint64(known), s.Count)}
		}
	}
	return nil
}

func (t *tally) read() {
	s := t.stream
	wanted := func() bool { return s.d.groups.tally == t && !t.void() }
	t.reading = true
	s.d.shard.log.ReadWhile(s.query(t.rest, history.PageBytes), wanted, func(page record.Page, err error) {
		if t.reading = false; !wanted() {
			return
		}
		if outcome, _ := history.OutcomeOf(err); outcome == history.Unavailable {
			s.counted = tooHigh
			s.d.wantTally()
			return
		} else if outcome != history.Found { // The stream asks again when it skips what is gone.
			s.counted = trusted
			return
		}
		t.excess -= min(uint64(len(watch.Entries(page))), t.excess)
		if t.rest.From = page.Next; t.rest.From >= t.rest.To {
			s.counted, s.Count = trusted, s.Count-min(t.excess, s.Count)
			s.d.noteChange(s)
			s.d.unsaved = s.d.unsaved || t.excess > 0
		}
	})
}

// A countState says what is known of a stream's Count.
type countState uint8

const (
	trusted countState = iota
	tooHigh
	tallying
)
