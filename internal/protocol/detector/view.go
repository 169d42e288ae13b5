package detector

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file publishes the observations as a health.View, and logs what changes in it.

// View returns how the cluster looks now. Its durations are as of the last tick.
func (d *Detector) View() *health.View {
	if d.outdated || d.viewOf != d.host.Map {
		d.view, d.viewOf, d.outdated = d.observe(), d.host.Map, false
	}
	return d.view
}

func (d *Detector) observe() *health.View {
	members := make([]health.Member, len(d.host.Map.Members))
	for i, member := range d.host.Map.Members {
		s := d.state(member.ID)
		beat := &s.beat
		if member.ID == d.host.ID() {
			beat = &d.own
		}
		o := health.Observation{
			Boot: s.boot, Said: beat.Health, Unheard: beat.Unheard, Slow: beat.Slow, Syncing: beat.Syncing, Use: float64(beat.Use),
			Near: !s.far, Partner: d.isPartner(member.ID), HeardAt: s.heardAt, Silence: d.clock - s.heard,
			WellFor: s.wellFor, FaultFor: s.faultFor, SlowFor: s.slowFor, StuckFor: s.stuckFor, GoneFor: min(s.goneFor, d.clock-s.heard),
		}
		if member.ID == d.host.ID() {
			o.Boot, o.Unheard, o.HeardAt, o.Silence = d.host.From.Boot, d.suspects(), d.host.Now(), 0
		}
		o.Overdue = o.Silence > d.heartbeatsDue(s)
		o.Answering = d.clock-s.echoedAt <= max(d.heartbeatsDue(s), d.allowed)
		members[i] = health.Member{Member: member, Observation: o}
	}
	return health.Judge(d.host.ID(), members, d.partnersOf, d.view)
}

// heartbeatsDue returns the silence after which a node's heartbeats are overdue. It allows
// a far node no more lateness than a near one.
func (d *Detector) heartbeatsDue(s *state) time.Duration {
	if d.beatsFast(s) {
		return health.OneLate * d.Suspicion
	}
	return health.OneLate*d.Suspicion + (farSlowdown-1)*d.period()
}

// suspects returns the members that this node suspects.
func (d *Detector) suspects() (ids []shardmap.NodeID) {
	for _, member := range d.host.Map.Members {
		if d.state(member.ID).suspected {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// record notes how each member has been for the last step of time.
func (d *Detector) record(step time.Duration) {
	view := d.View()
	inTouch := view.Majority(func(m *health.Member) bool { return m.Voter }, func(m *health.Member) bool { return m.Reachable })
	for i := range view.Members {
		m := &view.Members[i]
		s := d.state(m.ID)
		if m.Fault != s.fault || m.Relieved != s.relieved {
			d.changed, d.steadyAt = true, d.clock+timing.Rush
			d.logChange(m, s)
		}
		s.fault, s.relieved, s.wellFor, s.faultFor = m.Fault, m.Relieved, m.WellFor+step, s.faultFor+step
		if m.Fault == health.None {
			s.faultFor = 0
		}
		if m.IsSlow() {
			s.slowFor = min(s.slowFor+step, timing.ReplaceSlowAfter+timing.Probation)
		} else {
			s.slowFor = max(s.slowFor-step, 0)
		}
		s.stuckFor += step
		if m.Fault != health.Stuck {
			s.stuckFor = 0
		}
		if m.Fault == health.Silent && inTouch {
			s.goneFor += step
		}
		s.goneFor = min(s.goneFor, m.Silence)
	}
}

func (d *Detector) logChange(m *health.Member, was *state) {
	if m.Boot == 0 {
		return // It has yet to start.
	}
	if m.Fault == health.None {
		d.host.Log.Info("a node is well again", "peer", m.Addr, "after", was.faultFor)
		return
	}
	if m.IsSlow() && m.Fault != was.fault {
		d.host.Count(coverage.FoundSlow)
	}
	d.host.Log.Warn("a node has a fault", "peer", m.Addr, "fault", m.Cause(), "relieved", m.Relieved)
}
