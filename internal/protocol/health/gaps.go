package health

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// Gaps learns how long a healthy partner's stream of envelopes can pause. All partners are
// taken together, since machines tend to share what delays them, and long gaps are rare.
type Gaps struct {
	// longest is the longest recent gap. It fades with time.
	longest time.Duration
	// watched is the total length of the gaps that have been seen.
	watched time.Duration
}

// Note takes a gap that has ended, of which slack was announced. One beyond timing.Suspicion is a stall, for which see Patience.
func (g *Gaps) Note(gap, slack time.Duration) {
	if gap <= timing.Suspicion {
		g.longest, g.watched = max(g.longest, gap-slack), min(g.watched+gap, timing.LearnGaps)
	}
}

// Fade lets time pass.
func (g *Gaps) Fade(step time.Duration) { g.longest = follow(g.longest, 0, step, timing.GapMemory) }

// LeastGapTimeout is the timeout while no gap has been longer than keepalives leave.
const LeastGapTimeout = timing.KeepaliveGap + timing.GapMargin

// Timeout returns the gap after which a node is suspected. There is none until enough has been seen.
func (g *Gaps) Timeout() (timeout time.Duration, ok bool) {
	return max(g.longest+timing.GapMargin, LeastGapTimeout), g.watched == timing.LearnGaps
}

// AreLong reports whether some recent gap has spanned several keepalives.
func (g *Gaps) AreLong() bool { return g.longest > 3*timing.KeepaliveGap }
