package health

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// A node may be silent for this many times the jitter of the latest node, or of the median one.
	ofWorstJitter  = 2
	ofMedianJitter = 4
	// One late node can stretch the timeout to someLate times its least, and a cluster in which
	// most are late to allLate times. The first outlasts a long turn. Any more would still fall
	// short of many stalls, and an alarm costs most when it comes near the end of one.
	someLate = 2
	allLate  = 50
	// OneLate is the delay, in multiples of the least timeout, that one node may have by mere chance.
	OneLate = 4
)

// Jitter is the worst recent lateness of one node's heartbeats. It fades with time.
type Jitter time.Duration

// Note takes how late a heartbeat was.
func (j *Jitter) Note(late time.Duration) { *j = max(*j, Jitter(late)) }

// Fade lets time pass.
func (j *Jitter) Fade(step time.Duration) {
	*j -= Jitter(float64(*j) * float64(step) / float64(timing.JitterMemory))
}

// Timeout returns how long a node may be silent before it is suspected, given the
// jitter of each node that is watched, this one included. It sorts jitters.
//
// Detection is most of a failover, so the timeout is short while everything is on
// time. Any late node lengthens it a little, since nodes tend to share what delays
// them. Only when most are late does it grow further: the cause is then overload or
// the network, and a failover would add to the trouble. Beyond LongestSilence, it
// excuses only late work.
func Timeout(least time.Duration, jitters []Jitter) time.Duration {
	slices.Sort(jitters)
	worst, median := time.Duration(jitters[len(jitters)-1]), time.Duration(jitters[(len(jitters)-1)/2])
	return max(least, min(ofWorstJitter*worst, someLate*least), min(ofMedianJitter*median, allLate*least))
}

// SharedLateness returns how much more a Timeout has grown than one late node can explain.
func SharedLateness(least, timeout time.Duration) time.Duration { return timeout - someLate*least }

// longestStall is the longest silence, in multiples of the least timeout, that counts as
// a stall. Any longer one is an outage, which no timeout should wait for.
const longestStall = 6

// beyondStalls, in the same unit, also outlasts the long turn with which a busy node wakes.
const beyondStalls = 8

// LongestSilence returns the most that a node may be silent, however late all have been. The timeout
// takes many seconds to fade, and a node that fails meanwhile must not hold its shards up for as long.
func LongestSilence(least time.Duration, room bool) time.Duration {
	if room {
		return longestStall * least
	}
	return beyondStalls * least
}

// Patience is how long one node may be silent because it has stalled before.
type Patience struct {
	// longest is a little more than its longest recent stall.
	longest time.Duration
	// recurs is set if the last stall came before an earlier one had faded.
	recurs bool
	// waking is its longest recent silence that was a stall only if it ended with a busy node's long turn.
	waking time.Duration
}

// Learn takes a silence after which the node was heard again, under the same boot, and reports whether it was a stall.
func (p *Patience) Learn(silence, least time.Duration) (stall bool) {
	if silence > least && silence <= longestStall*least {
		p.recurs = p.longest > least
		p.longest = max(p.longest, min(withMargin(silence), longestStall*least))
	} else if silence > least && silence <= beyondStalls*least {
		p.waking = max(p.waking, silence)
	}
	return silence > least && silence <= beyondStalls*least
}

func withMargin(stall time.Duration) time.Duration { return stall + stall/4 }

// Fade lets time pass.
func (p *Patience) Fade(step time.Duration) {
	p.longest -= time.Duration(float64(p.longest) * float64(step) / float64(timing.StallMemory))
	p.waking -= time.Duration(float64(p.waking) * float64(step) / float64(timing.StallMemory))
}

// WithoutRoom returns the patience where a false alarm would overload the other nodes.
//
// The worst alarm comes just as a stall ends, since appends then wait for the stall and for
// the failover. So once a stall has lasted two timeouts, the patience outlasts every stall.
func (p *Patience) WithoutRoom(least time.Duration) time.Duration {
	if max(p.longest, p.waking) > withMargin(2*least) {
		return beyondStalls * least
	}
	return p.longest
}

// WithRoom returns the patience where a false alarm is cheap. A single stall then doesn't
// slow the node's real failover.
func (p *Patience) WithRoom() time.Duration {
	if !p.recurs {
		return 0
	}
	return p.longest
}
