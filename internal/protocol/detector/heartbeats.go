package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	beatsPerSuspicion = 3
	// A far node gets one heartbeat in farSlowdown, and is suspected after missing farBeatsMissed.
	farSlowdown    = 50
	farBeatsMissed = 5
)

func (d *Detector) period() time.Duration { return d.Suspicion / beatsPerSuspicion }

// beatGap is the time between this node's heartbeats. Their pings show a Backlog, which a long Suspicion must not hide.
func (d *Detector) beatGap() time.Duration { return min(d.period(), timing.Sweep) }

// Beat sends heartbeats if they are due, or if there is news.
func (d *Detector) Beat(said peer.Health) {
	said.Busy, said.Overloaded, said.Congested = d.load.Busy(), d.load.Overloaded(), d.load.Congested()
	if said != d.own.Health {
		d.news = true
		d.noteChange()
	}
	period := d.beatGap()
	if said.Rationing || d.queuedAtBeat || d.queueing.Longest >= timing.BackgroundDelay/2 {
		period = min(period, timing.QueueSample) // A long Suspicion must not slow flow control down.
	}
	if !d.news && d.clock-d.lastBeat < period {
		return
	}
	d.news, d.lastBeat, d.queuedAtBeat = false, d.clock, d.queueing.Longest >= timing.BackgroundDelay/2
	beat := peer.Heartbeat{Sequence: d.own.Sequence + 1, MapVersion: d.host.Map.Version, Health: said, DiskClock: d.host.Disk.Clock()}
	beat.Syncing, beat.Paused = d.load.Syncing(), time.Duration(d.state(d.host.ID()).jitter)
	beat.Use, beat.Streaming = float32(d.load.Use()), d.clock < d.streamUntil
	beat.Brisk, beat.Filling = d.isBrisk(), d.own.Filling
	beat.Unheard, beat.Slow = d.suspects(), d.latePartners()
	// A stop goes to far nodes at once, which would otherwise take seconds to miss the node.
	toAll := beat.Sequence%farSlowdown == 0 || said.Leaving != d.own.Health.Leaving
	d.own = beat
	for _, member := range d.host.Map.Members {
		s := d.state(member.ID)
		// Two nodes' maps may differ, so it takes both of them to slow down.
		if member.ID == d.host.ID() || (s.far && s.beat.Far && !s.owed && !toAll) {
			continue
		}
		personal := beat
		personal.Echo, personal.Far = peer.Echo{Boot: s.boot, Sequence: s.beat.Sequence}, s.far
		personal.DeadLanes, personal.Streaming = s.lanes.dead, beat.Streaming && d.isPartner(member.ID)
		if d.isPartner(member.ID) {
			personal.Queueing, personal.Ping = s.queueing().Truncate(timing.BackgroundDelay/2), d.ping(s)
			personal.Packets = s.work.loss.Report()
		}
		s.owed = false
		d.host.To(member.Addr, peer.Control).Heartbeat = &personal
	}
}

// Receive takes any envelope from a member.
func (d *Detector) Receive(e *peer.Envelope) {
	s := d.state(e.From.Node)
	if e.Heartbeat != nil {
		d.onHeartbeat(s, e.From, *e.Heartbeat)
	}
	if e.From.Boot != s.boot {
		return
	}
	if !s.suspected {
		d.hear(s)
	}
	if e.Pong != nil {
		d.onPong(s, *e.Pong)
	}
}

// hear ends a node's silence.
func (d *Detector) hear(s *state) {
	if d.beatsFast(s) {
		silence := d.clock - s.heard
		if silence > d.Suspicion && s.lastAt > d.awakeSince {
			silence = d.lastTick - s.lastAt // A busy node's own clock runs slow, and would understate the stall.
		}
		d.noteSilence(s, silence)
	}
	s.heard, s.lastAt, s.stream.arrived = d.clock, d.lastTick, true
}

func sameNodes(a, b []peer.Lateness) bool {
	return slices.EqualFunc(a, b, func(a, b peer.Lateness) bool { return a.Node == b.Node })
}

func (d *Detector) onHeartbeat(s *state, from peer.Sender, beat peer.Heartbeat) {
	restarted := from.Boot != s.boot
	var echoed uint64
	if beat.Echo.Boot == d.host.From.Boot {
		echoed = beat.Echo.Sequence
	}
	if restarted && !s.yieldsTo(echoed) {
		s.owed = true // If it lives, it needs something to echo.
		return
	}
	if !restarted && beat.Sequence <= s.beat.Sequence {
		return
	}
	if !restarted && echoed > s.echoed {
		s.echoedAt = d.clock
		d.watchLanes(s, from, min(d.clock-s.beatAt, d.Suspicion))
	}
	s.echoed = echoed
	if restarted {
		s.boot, s.work, s.lanes, s.wellFor = from.Boot, work{}, lanes{}, 0
	} else if d.beatsFast(s) {
		d.noteLate(s, d.clock-s.beatAt-d.period())
	}
	if s.suspected {
		d.host.Log.Info("heard a suspected node", "peer", from.Addr, "restarted", restarted, "silence", d.clock-s.heard)
	}
	if outage := d.clock - s.heard; outage > health.LongestSilence(d.Suspicion, false) {
		s.work.forgetPings(d.host.Now())
		if outage < timing.KeepForFollower { // After a longer one, shards that came back would wait behind its backlog.
			s.work.excusedUntil = d.host.Now() + timing.ShortestProbation
		}
	}
	if restarted {
		s.heard, s.stream = d.clock, stream{} // The time that it was down for was no stall.
	}
	if s.suspected || restarted {
		s.owed, d.news = true, true
		d.noteChange()
	}
	if beat.Health != s.beat.Health || !slices.Equal(beat.Unheard, s.beat.Unheard) || !sameNodes(beat.Slow, s.beat.Slow) {
		d.noteChange()
	}
	if !slices.Equal(beat.Unheard, s.beat.Unheard) {
		s.noteSuspects(beat.Unheard, d.clock)
	}
	if slices.Contains(beat.Unheard, d.host.ID()) {
		d.accusedAt = d.host.Now()
	}
	s.beat, s.beatAt, s.heardAt, s.suspected = beat, d.clock, d.host.Now(), false
	if beat.Ping != nil {
		d.host.To(from.Addr, peer.Replication).Pong = beat.Ping
	}
	d.testLanes(s, from.Addr)
}

func (s *state) noteSuspects(unheard []shardmap.NodeID, now time.Duration) {
	before := s.suspectsSince
	s.suspectsSince = map[shardmap.NodeID]time.Duration{}
	for _, id := range unheard {
		since, listed := before[id]
		if !listed {
			since = now
		}
		s.suspectsSince[id] = since
	}
}

// yieldsTo reports whether another boot, which has echoed this much, takes the
// place of the known one. Boots have no order, and a dead one's heartbeats may
// still be arriving, so it must prove that it lived later. That is waived only if
// the known one is silent and never proved anything either, or two nodes that
// each knew a dead boot of the other would never echo the living one.
func (s *state) yieldsTo(echoed uint64) bool {
	return s.boot == 0 || echoed > s.echoed || s.suspected && s.echoed == 0
}
