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

// Note takes a gap that has ended. One beyond suspicion is a stall, for which see Patience.
func (g *Gaps) Note(gap, suspicion time.Duration) {
	if gap <= suspicion {
		g.longest, g.watched = max(g.longest, gap), min(g.watched+gap, timing.LearnGaps)
	}
}

// Fade lets time pass.
func (g *Gaps) Fade(step time.Duration) { g.longest = follow(g.longest, 0, step, timing.GapMemory) }

// Timeout returns the gap after which a node is suspected: between a third of suspicion and all of it.
func (g *Gaps) Timeout(suspicion time.Duration) time.Duration {
	if g.watched < timing.LearnGaps {
		return suspicion
	}
	return min(max(g.longest+suspicion/4, suspicion/3), suspicion)
}
