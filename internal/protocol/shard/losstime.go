package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The times of lost events are lost with them. A reader that starts at a time may pass
// a loss only if the loss is older, so the node tells it the latest that those can have been.

// knownLosses is a shard's accepted losses, and since when this node has known of them all.
type knownLosses struct {
	lost  record.Ranges
	since time.Duration
}

func (s *shard) noteLosses(now time.Duration) {
	known, lost := &s.knownLosses, s.Info().Lost
	if slices.Equal(lost, known.lost) {
		return
	}
	if slices.ContainsFunc(lost, func(r record.Range) bool { return slices.ContainsFunc(known.lost.Gaps(r), s.Info().HasLoss) }) {
		known.since = now
	}
	known.lost = lost
}

// lostBeforeMs returns api.Response.LostBeforeMs for the loss that ends at an offset. The marks
// that retention goes by are coarse, but a node that has restarted has nothing else, unless a fork has dated the loss.
func (s *shard) lostBeforeMs(end record.Offset) int64 {
	m, marks, now := s.set.host.Map, s.Info().Marks, s.set.host.Now()
	s.noteLosses(now)
	end = s.History.PastSkipped(end, record.Range{}, true) // A leap that follows a loss has no events.
	latest := s.knownLosses.since
	if i := slices.IndexFunc(marks, func(mark shardmap.Mark) bool { return mark.Offset >= end }); i >= 0 {
		latest = min(latest, now-(m.Age-m.AgeStep()-marks[i].Age))
	}
	unixMs := s.set.clock.Latest() + latest.Milliseconds()
	if fork := s.Info().Fork; fork.UnixMs != 0 && end <= fork.At {
		unixMs = min(unixMs, fork.UnixMs)
	}
	return unixMs + timing.ClockLead.Milliseconds()
}
