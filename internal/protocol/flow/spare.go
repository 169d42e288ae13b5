package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// The links' spare rate is in bytes a second. It never falls to nothing, or a busy cluster would
// stay short of copies, and its readers would never finish.
const leastSpare, firstSpare, mostSpare = 128 << 10, 16 << 20, 4 << 30

// A spare is the rate that the links can carry beside replication, without delaying it.
//
// Until a queue stands, nothing shows that the links are a limit, and the rate grows fast. From then on it
// is cautious: it holds the mean delay a little above the usual one. That leaves part of the link
// empty, since appends arrive in bursts, and would queue for long behind a flow that took all the rest.
type spare struct {
	rate float64
	// mean is the recent delay, and usual what that is without bulk flows, as on a way with jitter.
	mean, usual time.Duration
	// standingFor is how long every delay has been long, and cautiousFor how much longer the links count as a limit.
	standingFor, cautiousFor time.Duration
	// sent has the flows' bytes, and carried what that was before the delay grew.
	sent, carried Recent
}

func (s *spare) perSecond() float64 {
	if s.rate == 0 {
		return firstSpare
	}
	return s.rate
}

func (s *spare) cautious() bool { return s.cautiousFor > 0 }

func sentPerSecond(m Recent) float64 { return float64(m) / timing.BulkMemory.Seconds() }

// adjust lets a step of time pass. binding says that the rate has held a flow back. Otherwise it
// is not being tried, and would grow without bound.
func (s *spare) adjust(step time.Duration, load Load, binding bool) {
	s.rate = s.perSecond()
	s.sent.Fade(step, timing.BulkMemory)
	tolerated := min(max(s.usual, timing.LeastBulkDelay), timing.BackgroundDelay)
	// One lost packet looks like a long queue, so no delay counts for more than a few times the aim.
	s.mean = follow(s.mean, min(load.Delay, s.usual+4*tolerated), step, timing.BulkMemory)
	s.learnUsual(step, load.Rationing, s.mean > s.usual+tolerated)

	s.standingFor += step
	if load.Delay < s.usual+timing.BackgroundDelay {
		s.standingFor = 0
	}
	standing := s.standingFor >= timing.StandingQueue
	// fault is 0 at the aim, and -1 with no more than the usual delay.
	fault := max(float64(s.mean-s.usual)/float64(tolerated)-1, -1)
	inUse := binding || sentPerSecond(s.sent) > leastSpare
	s.cautiousFor = max(s.cautiousFor-step, 0)
	switch {
	case inUse && standing:
		s.rate = min(s.rate, sentPerSecond(s.sent)) * growth(-step, timing.BulkShrinks)
		s.cautiousFor = timing.BulkCaution
	case inUse && s.cautious() && fault > 0:
		s.rate *= growth(time.Duration(-fault*float64(step)), timing.BulkDrift)
		s.cautiousFor = timing.BulkCaution
	case binding && s.cautious():
		// The longer it has not had to yield, the further the rate probably is from the limit.
		haste := 1 + float64(timing.BulkCaution-s.cautiousFor)/float64(timing.BulkDrift)
		s.rate *= growth(time.Duration(-fault*haste*float64(step)), timing.BulkDrift)
	case binding && s.standingFor == 0:
		s.rate *= growth(step, timing.BulkGrows)
	case !s.cautious():
		s.rate = max(s.rate, firstSpare)
	}
	s.rate = min(max(s.rate, leastSpare), mostSpare)
}

// learnUsual accepts a delay that is there without the flows, or that stays though they have been cut to a quarter.
// The queue that rationing keeps standing is never accepted.
func (s *spare) learnUsual(step time.Duration, rationing, late bool) {
	if !late {
		s.carried = s.sent
	}
	switch few := s.sent < s.carried/4 || sentPerSecond(s.sent) < 2*leastSpare; {
	case rationing:
		s.usual = follow(s.usual, 0, step, timing.UsualDelayMemory)
	case few || s.mean < s.usual:
		s.usual = min(follow(s.usual, s.mean, step, timing.UsualDelayMemory), timing.RationAtDelay/2)
	}
}
