package dispatch

import (
	"bytes"
	"math"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// pageBytes is how much of one stream is read at a time, and how much of it may wait in memory.
const pageBytes = 128 << 10

// add takes the stream's newest event.
func (s *stream) add(e *api.Entry) {
	if offset := record.Offset(e.Offset); s.From >= s.End {
		s.From, s.End, s.unread, s.Count, s.TimeMs = offset, offset, offset, 0, e.TimeMs
	}
	if s.unread >= s.End {
		s.cache(e)
	}
	s.afterGap = max(s.afterGap, s.d.feedGap)
	s.End, s.Count = record.Offset(e.Offset+1), s.Count+1
	s.d.noteChange(s)
	s.wake()
}

// pass moves the backlog past its first n events, of which last is the last.
func (s *stream) pass(last sent, n int) {
	s.Count, s.TimeMs, s.Failures = s.Count-min(uint64(n), s.Count), last.timeMs, 0
	s.unread = max(s.unread, last.offset+1)
	s.findFirst()
}

// findFirst has the backlog begin at its first event, or as near to that as is known.
func (s *stream) findFirst() {
	var sent []sent
	if s.run.kind == api.Run_EVENTS {
		sent = s.run.sent
	}
	switch {
	case len(sent) > 0:
		s.From, s.TimeMs = sent[0].offset, sent[0].timeMs
	case len(s.cached) > 0:
		s.From, s.TimeMs = record.Offset(s.cached[0].Offset), s.cached[0].TimeMs
	default:
		s.From = min(s.unread, s.End)
	}
	if s.unread >= s.End {
		s.Count, s.counted = uint64(len(sent)+len(s.cached)), trusted
	}
	s.d.noteChange(s)
}

func (s *stream) cache(e *api.Entry) {
	s.cached, s.unread = append(s.cached, e), record.Offset(e.Offset+1)
	s.charge(e.Cost())
}

func (s *stream) charge(bytes int) {
	s.cachedBytes += bytes
	s.d.groups.cachedBytes += bytes
}

// uncache removes the first n events from memory, and returns them.
func (s *stream) uncache(n int) []*api.Entry {
	first := slices.Clip(s.cached[:n])
	if s.cached, s.copied = s.cached[n:], max(s.copied-n, 0); len(s.cached) == 0 {
		s.cached = nil
	}
	s.charge(-costOf(first))
	return first
}

func (s *stream) dropCache() {
	s.uncache(len(s.cached))
	s.replay = nil
}

// trimCache leaves to the log the newest events, if there is no room for them or nobody to give them to.
// It copies those that stay, since each would otherwise keep a whole batch of records in memory.
func (s *stream) trimCache() {
	gs := s.d.groups
	for len(s.cached) > 0 && (s.cachedBytes > pageBytes || gs.cachedBytes > maxCachedBytes || len(s.d.group.seats) == 0) {
		last := len(s.cached) - 1
		s.charge(-s.cached[last].Cost())
		s.unread, s.cached[last], s.cached = record.Offset(s.cached[last].Offset), nil, s.cached[:last]
	}
	for s.copied = min(s.copied, len(s.cached)); s.copied < len(s.cached); s.copied++ {
		e := s.cached[s.copied]
		s.cached[s.copied] = &api.Entry{Kind: e.Kind, Name: s.Stream, Epoch: e.Epoch, Offset: e.Offset, TimeMs: e.TimeMs, Data: bytes.Clone(e.Data), Headers: bytes.Clone(e.Headers)}
	}
	s.replay = nil
}

func (s *stream) wantRead() {
	s.reading = true
	s.d.groups.Bulk.Ask(flow.Flow{Kind: flow.Backlogs, Tenant: s.d.group.tenant}, pageBytes/2, s.read)
}

// wantsReplay reports whether the next read is of a parked event. A recap comes first, since a member that leaves waits for it.
func (s *stream) wantsReplay() bool { return len(s.replays) > 0 && !s.recapNeedsRead() }

// wanted returns the part of the log that the stream needs next.
func (s *stream) wanted() record.Range {
	if s.wantsReplay() {
		return record.Range{From: s.replays[0], To: s.replays[0] + 1}
	}
	return record.Range{From: s.unread, To: s.End}
}

// read fetches the next page of the backlog, or a parked event.
func (s *stream) read(g flow.Grant) {
	gs, within, isReplay := s.d.groups, s.wanted(), s.wantsReplay()
	if s.gone() || within.From >= within.To {
		g.DoneWithoutReading(0)
		s.reading = false
		s.wake()
		return
	}
	gs.Count(coverage.GroupReread)
	s.d.shard.log.ReadWhile(s.query(within, g.Bytes), func() bool { return !s.gone() }, func(page record.Page, err error) {
		g.Done(page.Bytes)
		gs.Latency.ReadHistory(latency.Group, s.d.group.tenant, s.d.group.name, page.Bytes)
		s.reading = false
		s.wake()
		if !s.gone() && isReplay == s.wantsReplay() && s.wanted().From == within.From {
			s.takePage(page, err)
		}
	})
}

func (s *stream) query(within record.Range, bytes int) record.Query {
	return record.Query{Range: within, Filter: record.Filter{Class: record.Stream, Name: s.Stream}, OnlySure: true, Unpurged: true, MaxRecords: math.MaxInt, MaxBytes: bytes}
}

func (s *stream) takePage(page record.Page, err error) {
	switch outcome, lost := history.OutcomeOf(err); {
	case outcome == history.Found && s.wantsReplay():
		s.takeReplay(watch.Entries(page))
	case outcome == history.Found:
		for _, e := range watch.Entries(page) {
			s.cache(e)
		}
		s.unread = page.Next
		s.findFirst()
	case outcome == history.Unavailable || outcome == history.Lost && !lost.Accepted:
		s.rereadAt = s.d.groups.Now() + timing.Sweep
	case s.wantsReplay():
		s.takeReplay(nil)
	case outcome == history.Trimmed:
		s.skipTo(max(s.d.shard.log.Horizon(), history.ResumeAt(err)))
	default:
		s.skipTo(lost.Range.To)
	}
}

// skipTo gives up the unread events below next, which are gone.
func (s *stream) skipTo(next record.Offset) {
	if s.unread >= min(next, s.End) {
		return
	}
	first := s.From
	s.unread = min(next, s.End)
	if s.findFirst(); s.From != first {
		s.Failures = 0
	}
	s.d.noteGap(next)
	s.afterGap = s.d.gaps
	s.recount()
	s.wake()
}

// recount has a read find what retention has left of the backlog, though no member may want it yet.
func (s *stream) recount() {
	if s.unread >= s.End {
		return
	}
	s.counted = tooHigh // One page settles a short backlog.
	if s.d.wantTally(); !s.reading {
		s.wantRead()
	}
}
