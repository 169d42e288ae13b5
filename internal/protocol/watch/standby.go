package watch

import (
	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A standby (api.Subscribe.Standby) begins when its node takes the shard over. The node doesn't know the
// subscriber's cursor, so it sends the last few records again, and says for which cursors that is enough.
// Most watches have nothing among those. They go live without a word, and say it before their first answer.

// takeoverPages don't wait for the budget of bulk flows. A live watch would have been sent as much in the time that the
// failover took, and the watchers of one busy stream need more than the budget's whole rate, so they would gain slowly.
const takeoverPages = 3

// Unsettled returns the last few records, which the writer before this node may not have delivered.
func (h *Hub) Unsettled() record.Range { return h.touched.tags.unsettled() }

// CanTakeOver reports whether TakeOver may be called with a range from Unsettled.
func (h *Hub) CanTakeOver(unsettled record.Range) bool {
	return h.covers(unsettled.From) && !h.log.Diverged(h.touched.covered.From)
}

// TakeOver is Start for a standby.
func (s *Subscription) TakeOver(unsettled record.Range) {
	h := s.hub
	s.preface = &api.Takeover{From: uint64(h.quietSince(s.filter, unsettled.From)), To: uint64(unsettled.To)}
	if missed := h.skipUnmatched(s.filter, unsettled.From); missed < s.next {
		s.next, s.freePages = missed, takeoverPages
		s.announce()
		h.watches.schedule(s)
		return
	}
	s.goLive()
}

// quietSince returns the lowest offset from which no record before end is known to match.
func (h *Hub) quietSince(filter record.Filter, end record.Offset) record.Offset {
	t := &h.touched
	if isByName(filter) {
		end = min(end, max(t.after[bucket(xxhash.Sum64String(filter.Name))], t.covered.From))
	}
	return t.tags.afterLast(end, patternOf(filter))
}

// announce tells a standby's subscriber of the takeover, unless it has been told. That must come before any other answer but an error.
func (s *Subscription) announce() {
	if s.preface != nil && !s.ended {
		s.conn.Send(&api.Response{Id: s.id, Takeover: s.preface})
		s.preface = nil
	}
}
