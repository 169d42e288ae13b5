package detector

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Heartbeats are too far apart to show a failure within a few tens of milliseconds, and more of
// them would make an idle cluster expensive. But a node that takes appends sends its partners records
// all the time. Such a node says in its heartbeats that it is streaming, and fills the gaps with keepalives
// (peer/keepalive.go). Its partners suspect it as soon as a gap is clearly longer than those that they have seen.
//
// Keepalives are sent outside the turns, so neither a long turn nor a full CPU makes a gap. Load alone therefore
// never turns this timing off, which is as well, since a failure matters most at peak.

// stream is what has lately arrived from one node, on any lane.
type stream struct {
	// arrived is set if an envelope has come since the last call of Watch.
	arrived bool
	// gap is how long this node has listened since the last one.
	gap time.Duration
	// timed is set if that gap began while the node was streaming and the cluster was steady.
	timed bool
	// slack is how much longer than usual the node has said that this gap may be. It is negative for a brisk stream.
	slack time.Duration
}

// briskRate is the appends a second from which a node's records fill nearly every timing.BriskKeepaliveGap.
const briskRate = 2000

// NoteAppend says that a client has sent an append, which makes this node stream for a while.
func (d *Detector) NoteAppend() {
	if d.Streams {
		d.streamUntil = d.clock + timing.StreamFor
		d.appends++
	}
}

// isBrisk is called for each heartbeat. Keepalives that seldom have to be sent can be close together, but
// not where packets or turns are so scarce that records are far apart.
func (d *Detector) isBrisk() bool {
	elapsed := d.clock - d.countedAt
	if elapsed < timing.Sweep {
		return d.own.Brisk
	}
	rate := float64(d.appends) / elapsed.Seconds()
	d.appends, d.countedAt = 0, d.clock
	return rate >= briskRate && d.queueing.Least < timing.SpaceAtDelay
}

// Watch times the gaps in the partners' streams. It is called in every turn, after the
// inputs, and returns when a gap will be too long if nothing arrives, or 0.
func (d *Detector) Watch(now time.Duration) (next time.Duration) {
	// While this node was late it wasn't listening, and that is no fault of the others.
	step := min(now-d.watchedAt, timing.Tick)
	d.watchedAt = now
	ownLateness := d.ownLateness(step)
	shortest := timing.Forever
	states, self := d.states(), d.state(d.host.ID())
	for _, s := range states {
		if s == self {
			continue
		}
		s.stream.gap += step
		// A node that is told that it is far stops its heartbeats, and so can't take back its promise.
		s.stream.timed = s.stream.timed && d.beatsFast(s)
		if s.stream.arrived {
			if s.stream.timed {
				d.gaps.Note(s.stream.gap-ownLateness, s.stream.slack)
			}
			// The rush after a failover makes long turns. An alarm then would only add to them.
			s.stream = stream{timed: s.beat.Streaming && d.beatsFast(s) && d.clock >= d.steadyAt}
			s.stream.slack = s.beat.KeepaliveGap() - timing.KeepaliveGap
		}
		shortest = min(shortest, s.stream.gap)
	}

	for i, s := range states {
		if !s.stream.timed || s.suspected {
			continue
		}
		member := d.host.Map.Members[i]
		timeout := health.LeastGapTimeout
		if s.stream.gap >= timeout+s.stream.slack { // Most turns are spared the rest.
			timeout = d.gapTimeout(member.ID)
		}
		timeout += s.stream.slack
		if left := timeout - s.stream.gap; left > 0 {
			next = min(cmp.Or(next, now+left), now+left)
		} else if s.stream.gap-shortest >= timeout/2 { // If nobody is heard, this node's own reading may have stalled.
			d.suspect(member, "its stream has stopped", timeout)
		}
	}
	return next
}

// ownLateness returns how much of a step the envelopes that have just arrived may have lain here. That part of a gap
// could have raised no alarm, so it teaches no patience. A node that only slept would have been woken by the first
// of them, so it takes two brisk streams to show that it was late.
func (d *Detector) ownLateness(step time.Duration) time.Duration {
	if step <= timing.UsualTurnGap {
		return 0
	}
	arrived := 0
	for _, s := range d.states() {
		if s.stream.arrived && s.beat.Brisk {
			arrived++
		}
	}
	if arrived < 2 {
		return 0
	}
	return step - timing.UsualTurnGap
}

// gapTimeout returns the gap in a node's stream after which it is suspected.
func (d *Detector) gapTimeout(id shardmap.NodeID) time.Duration {
	learnt, known := d.gaps.Timeout()
	switch accusers := d.accusers(id); {
	case !d.Streams:
		return timing.Forever
	case accusers >= 2: // Those two are taking over already.
		return health.LeastGapTimeout
	case !known || d.cautious || d.machinesAreStarved() || d.linksAreLate() || d.state(id).patience.WithRoom() > d.Suspicion:
		return timing.Forever
	case accusers == 1:
		// The accuser has seen the same stream, so any longer gaps that this node has learnt were its own lateness.
		return health.LeastGapTimeout
	}
	return learnt
}

// machinesAreStarved reports whether most nodes are late, and even their keepalives are. A failover would add to the trouble.
func (d *Detector) machinesAreStarved() bool {
	return d.gaps.AreLong() && health.SharedLateness(d.Suspicion, d.timeout) > 0
}

// linksAreLate reports whether most partners' heartbeats have lately been held up on their way, as when packets are
// lost. A gap then says little about its sender. The lateness that either node's long turns explain doesn't count.
func (d *Detector) linksAreLate() bool {
	own := d.state(d.host.ID()).jitter
	isPartner := func(m *health.Member) bool { return m.Partner && m.Reachable && m.ID != d.host.ID() }
	return d.View().Majority(isPartner, func(m *health.Member) bool {
		s := d.state(m.ID)
		return time.Duration(s.jitter-own)-s.beat.Paused > d.Suspicion/2
	})
}
