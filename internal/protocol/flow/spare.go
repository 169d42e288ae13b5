package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// The links' spare rate is in bytes a second. It never falls to nothing, or a busy cluster would
	// stay short of copies, and its readers would never finish.
	leastSpare, firstSpare, mostSpare = 128 << 10, 2 << 20, 4 << 30
	// Nor does it fall below 1/floorShare of the records that the node follows: so little is not what delays those.
	floorShare = 8
	// confirmedCaution is how many times longer each alarm that confirms the last makes the caution.
	confirmedCaution = 15
)

// A spare is the rate that the links can carry beside replication, without delaying it.
//
// Until a queue stands, nothing shows that the links are a limit, and the rate grows fast. From then on it
// is cautious: it holds the mean delay a little above the usual one. That leaves part of the link
// empty, since appends arrive in bursts, and would queue for long behind a flow that took all the rest.
type spare struct {
	rate float64
	// proven is the most that the flows have sent since a queue last stood. An unused rate returns to it.
	proven float64
	// alarm is what they sent when a queue last began to stand. caution is how long that made it cautious, of which cautiousFor is left.
	alarm                float64
	caution, cautiousFor time.Duration
	// mean is the recent delay, and usual what that is without the flows, as on a way with jitter.
	mean, usual time.Duration
	// excess is by how much the last delay was long, or 0.
	excess time.Duration
	// These say how long the delay has been long, the rate has been too low, and a deep cut has been of no use.
	standingFor, tooLowFor, futileFor time.Duration
	// sent has the flows' bytes, and carried what that was before the delay grew. followed has replication's.
	sent, carried, followed Recent
}

func (s *spare) perSecond() float64 {
	if s.rate == 0 {
		return firstSpare
	}
	return s.rate
}

// now is the rate, less what it takes to drain a long queue before appends are rationed for it.
func (s *spare) now() float64 {
	return max(s.perSecond()*growth(-s.excess, 2*timing.BackgroundDelay), s.floor())
}

func (s *spare) cautious() bool { return s.cautiousFor > 0 }

func bulkPerSecond(m Recent) float64 { return float64(m) / timing.BulkMemory.Seconds() }

func (s *spare) floor() float64 { return max(leastSpare, bulkPerSecond(s.followed)/floorShare) }

// tolerated is how much the flows may add to the mean delay.
func (s *spare) tolerated() time.Duration {
	return min(max(s.usual*2/5, timing.LeastBulkDelay), timing.BackgroundDelay)
}

// fault is 0 when they add that much, and -1 when they add nothing.
func (s *spare) fault() float64 {
	const most = 4
	return min(max(float64(s.mean-s.usual)/float64(s.tolerated())-1, -1), most)
}

// adjust lets a step of time pass. binding says that the rate has held a flow back. Otherwise it
// is not being tried, and would grow without bound.
func (s *spare) adjust(step time.Duration, load Load, binding bool) {
	s.sent.Fade(step, timing.BulkMemory)
	s.followed.Fade(step, timing.BulkMemory)
	// One lost packet looks like a long queue, so only so much of a delay counts.
	s.mean = follow(s.mean, min(load.Delay, s.usual+3*timing.BackgroundDelay), step, timing.BulkMemory)
	s.excess = max(load.Delay-s.usual-max(s.usual, timing.BackgroundDelay), 0)
	if s.excess > 0 {
		s.standingFor = min(s.standingFor+step, timing.StandingQueue)
	} else { // One short delay may only mean that the queue has held up the heartbeats too.
		s.standingFor = max(s.standingFor-2*step, 0)
	}
	inUse := binding || bulkPerSecond(s.sent) > s.floor()
	s.learnUsual(step, load, inUse)

	s.rate = s.perSecond()
	s.cautiousFor = max(s.cautiousFor-step, 0)
	switch {
	case s.standingFor >= timing.StandingQueue && (inUse && s.cautious() || bulkPerSecond(s.sent) > 2*s.floor()):
		if !s.cautious() {
			s.beginCaution()
		}
		s.yield(s.rate * growth(-step, timing.BulkShrinks))
	case s.cautious():
		s.holdDelay(step, inUse, binding)
	case s.standingFor > 0: // A queue may be building.
	case binding:
		// A queue shows some 30 ms late, so the first signs of one must slow the growth.
		signs := float64(max(load.Delay-s.usual, 0)) / float64(s.tolerated())
		s.rate *= growth(time.Duration(float64(step)/max(signs, 1)), timing.BulkGrows)
		s.proven = max(s.proven, bulkPerSecond(s.sent))
	default:
		// A link that carries so much for replication is not swamped by as much again.
		rest := max(firstSpare, s.proven, bulkPerSecond(s.followed))
		s.rate = max(rest, rest+(s.rate-rest)*growth(-step, timing.BulkSearch))
	}
	s.rate = min(max(s.rate, s.floor()), mostSpare)
}

// beginCaution lasts long only if the last queue stood at about the same rate, as a link's limit
// has it do. A noisy machine raises alarms at any rate, and would hold the flows at their floor.
func (s *spare) beginCaution() {
	sent := bulkPerSecond(s.sent)
	if s.alarm/3 < sent && sent < 1.5*s.alarm {
		s.caution = min(confirmedCaution*s.caution, timing.LongestBulkCaution)
	} else {
		s.caution = timing.FirstBulkCaution
	}
	s.alarm, s.cautiousFor = sent, s.caution
	s.rate = min(s.rate, sent) / 2
}

func (s *spare) yield(rate float64) {
	s.rate = max(rate, s.floor())
	s.proven, s.tooLowFor = s.rate, 0
}

// holdDelay is an integral controller of the mean delay. Caution ends early once the last alarm is far behind.
func (s *spare) holdDelay(step time.Duration, inUse, binding bool) {
	const farBehind = 4
	switch fault := s.fault(); {
	case inUse && fault > 0:
		s.yield(s.rate * growth(time.Duration(-fault*float64(step)), timing.BulkDrift))
	case binding:
		// The longer it has been too low, the further it probably is from what the links can spare.
		s.tooLowFor += step
		haste := 1 + float64(s.tooLowFor)/float64(timing.BulkSearch)
		s.rate *= growth(time.Duration(-fault*haste*float64(step)), timing.BulkDrift)
	}
	if s.rate > farBehind*s.alarm {
		s.cautiousFor = 0
	}
}

// few reports whether the flows send too little to be the cause of a delay.
func (s *spare) few() bool { return s.sent < s.carried/4 || bulkPerSecond(s.sent) < 2*s.floor() }

// learnUsual accepts a delay that is there without the flows, or that stays though they have been cut to a quarter.
// It never accepts a queue that rationing or a partner's flows keep standing, or one so long that rationing is near.
func (s *spare) learnUsual(step time.Duration, load Load, inUse bool) {
	const longest = timing.RationAtDelay / 2
	if s.fault() < -0.75 {
		s.carried = s.sent
	}
	s.futileFor += step
	if !s.few() || load.Shared || load.Rationing || s.fault() < -0.75 || load.Delay >= longest {
		s.futileFor = 0
	}
	switch {
	case load.Rationing:
		s.usual = min(s.usual, timing.TargetDelay/3)
	case s.futileFor >= timing.FutileYielding:
		s.futileFor = 0
		if s.mean-s.usual > timing.BackgroundDelay/2 {
			s.cautiousFor, s.alarm = 0, 0 // The alarm was false.
		}
		s.usual = min(s.mean, longest)
	case !inUse && !load.Shared || s.mean < s.usual:
		s.usual = min(follow(s.usual, s.mean, step, timing.UsualDelayMemory), longest)
	}
}
