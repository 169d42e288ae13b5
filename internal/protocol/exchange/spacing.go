package exchange

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// With fewer than leastPackets a second of requests and records, packets are not what is scarce. A spacing would only add a wait.
	leastPackets = 2000
	// Clients are told of the spacing again when it has changed by one part in restateShare.
	restateShare = 8
	// A node's turns are one part in turnsPerSpacing apart. An append waits for about four of them.
	turnsPerSpacing = 12
)

// A Spacing finds T. It grows with a queue that stands, and always decays. So it settles at a multiple of the queue's
// mean, and a delay that it can't shorten, such as a noisy host's, costs only that much.
type Spacing struct {
	exact, stated time.Duration
	// forLoss is the least that lost packets call for.
	forLoss time.Duration
	// lateFor is how long the delay has been above its target. standingFor leaves out most of each long turn.
	lateFor, standingFor time.Duration
	packets              flow.Recent
}

// Now returns T.
func (s *Spacing) Now() time.Duration { return s.stated }

// TurnGap returns the least time between the node's turns. Each costs a packet to every partner.
func (s *Spacing) TurnGap() time.Duration { return s.stated / turnsPerSpacing }

// Delays are how long work has waited in queues.
type Delays struct {
	// All is the wait, whether for the network or for a CPU.
	All time.Duration
	// Dropping is set if the node's packets are being lost.
	Dropping bool
}

// Tick lets a step of time pass, in which so many packets have come.
func (s *Spacing) Tick(step time.Duration, delays Delays, packets int) {
	s.packets.Fade(step, timing.PacketMemory)
	s.packets.Add(packets)
	excess := delays.All - timing.SpaceAtDelay - s.TurnGap()
	s.standingFor += min(step, timing.Tick) // One long turn is no standing queue.
	s.lateFor += step
	if excess <= 0 {
		s.lateFor, s.standingFor = 0, 0
	}
	step = min(step, timing.LongestTick)
	if s.standingFor >= timing.SpaceAfter && s.hasManyPackets() {
		s.exact += scale(min(excess, timing.LongestExcess), step, timing.SpacingRises)
	}
	s.exact -= scale(s.exact+timing.SpacingTail, step, timing.SpacingFalls)
	s.followLoss(step, delays.Dropping)
	s.exact = min(max(s.exact, s.forLoss), timing.LongestSpacing)
	if (s.exact - s.stated).Abs() > s.stated/restateShare {
		s.stated = s.exact
	}
}

// followLoss is for a queue that drops packets before it has made them wait. Nothing shows that such a queue is nearly
// full, and each loss stalls a client for TCP's timeout. So this falls slowly. It is bounded, since losses can have other causes.
func (s *Spacing) followLoss(step time.Duration, dropping bool) {
	if dropping && s.hasManyPackets() {
		s.forLoss += scale(timing.LongestForLoss, step, timing.SpacingRisesForLoss)
	}
	s.forLoss -= scale(s.forLoss+timing.SpacingTail, step, timing.SpacingFallsAfterLoss)
	s.forLoss = min(max(s.forLoss, 0), timing.LongestForLoss)
}

// MayDrain reports whether a queue may yet drain by the spacing alone. Rationing would add packets, and cut the work that is done.
func (s *Spacing) MayDrain() bool {
	return s.stated > 0 && s.lateFor < timing.SpacingDrains
}

func (s *Spacing) hasManyPackets() bool {
	return float64(s.packets) > leastPackets*timing.PacketMemory.Seconds()
}

// scale returns the share of d that a step is of a period.
func scale(d, step, period time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(step) / float64(period))
}
