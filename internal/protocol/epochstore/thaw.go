package epochstore

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A revocation doesn't wait long for a node that is silent. So a node that was paused may have a
// revoked token in its map, and that token's requests in its sockets, ahead of the news. It takes no
// token until it has asked the members for a newer map. Heartbeats won't do: they may have waited too.

// A thaw is the end of a pause.
type thaw struct {
	// ranAt is the time of the last tick.
	ranAt time.Duration
	// at is when the last pause ended, or 0 once the map is as new as that.
	at time.Duration
}

// TokensGoodUntil returns the time from which the map's tokens must not be taken, unless the node
// has run meanwhile. Compare it with the clock for each request, which may come before any tick.
func (s *Store) TokensGoodUntil() time.Duration {
	if s.thaw.at != 0 {
		return 0
	}
	return s.thaw.ranAt + timing.TokenTrust
}

// watchPauses begins and ends the wait. A node that the voters don't answer is cut off from them,
// and goes by its own map like any other such. Its shards may work, and their leases must live.
func (s *Store) watchPauses(now time.Duration) {
	t, m := &s.thaw, s.host.Map
	switch {
	case now-t.ranAt >= timing.TokenTrust && m != nil && len(m.Tokens.Live) > 0:
		t.at, s.lastAsk = now, 0
	case t.at != 0 && (s.votersHaveAnswered() || now-t.at >= timing.ThawWait):
		t.at = 0
	}
	t.ranAt = now
}

// votersHaveAnswered reports whether most voters, and all that are in reach, have answered
// since the thaw. A majority is not enough, since the others in it may have been paused too.
func (s *Store) votersHaveAnswered() bool {
	answered := func(m *health.Member) bool {
		a := s.answers[m.Addr]
		return m.ID == s.host.ID() || a.from.Node == m.ID && a.Checked && a.Thaw == s.thaw.at
	}
	awaited := func(m *health.Member) bool { return m.Voter && m.Reachable && !answered(m) }
	return s.view().Majority(votes, answered) && !s.view().Any(awaited)
}
