package session

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node with more appends than it can take tells the clients that append. They then keep their
// appends, and ask for credit. Package flow decides when, and how much is granted.
// Credit is not enforced: an append that has arrived has done its harm, and is taken if there is room.

const (
	// lagPerDelay scales a wait for the CPU to one for the network. The former loses no packets,
	// and a node does more with its CPU when its turns are full.
	lagPerDelay = 3
	// Nothing is granted while the memory for pending writes is fuller than this.
	grantingBacklog = 0.75
)

// rationing is the node's side.
type rationing struct {
	gate     flow.Gate
	overload flow.Overload
	// writeLag is Config.WriteLag.
	writeLag func() time.Duration
	// full is set while the pending writes leave no room for more.
	full bool
	// announced is the last spell that the sessions were told of.
	announced uint64
}

// credit is a session's side.
type credit struct {
	want flow.Want
	// wantID is that of the request which want answers.
	wantID uint64
	// toldIn is the spell of rationing that the client knows of, or 0, and toldAt when it was told.
	toldIn uint64
	toldAt time.Duration
	// appendedAt is the node's last tick before the session's last append.
	appendedAt time.Duration
	// unspent is what the client has been granted, less what it has sent since.
	unspent int
}

// TickRationing measures the delay for the last step of time.
func (set *Set) TickRationing(now, step time.Duration, log *shardlog.Log) {
	r := &set.rationing
	was := r.gate.Rationing()
	queueing, lag := set.detector.Queueing().Own, r.writeLag()
	if !was && set.spacing.MayDrain() {
		queueing = min(queueing, timing.RationAtDelay/2)
	}
	delay := max(queueing, lag/lagPerDelay)
	if view := set.detector.View(); view.Member(view.Self).Said.Busy {
		delay = max(queueing, lag) / lagPerDelay
	}
	if r.full = was && log.Backlog() > grantingBacklog; r.full {
		delay = max(delay, 2*timing.TargetDelay)
	}
	accepted := r.gate.Accepted()
	if r.gate.Tick(now, min(step, timing.LongestTick), delay); r.gate.Accepted() > accepted {
		r.overload.Misjudged()
	}
	if set.detector.View().Any(func(m *health.Member) bool { return m.Reachable && m.Said.Rationing }) {
		r.overload.SawRationing()
	}
	lasted := r.overload.IsLasting()
	r.overload.Tick(step, r.gate.IsPressed(), set.detector.View().Count(isDown))
	if lasted && !r.overload.IsLasting() && r.gate.Rationing() {
		r.gate.BeginNewSpell() // Clients that still have credit would otherwise believe their last grants for seconds.
	}
	if is := r.gate.Rationing(); is && !was {
		set.logRationing("replication_delay", queueing, "request_delay", lag)
	} else if was && !is {
		set.host.Log.Info("appends are no longer rationed")
	}
	if r.announced != r.gate.Spell() {
		r.announced = r.gate.Spell()
		for _, s := range set.sessions {
			if at := s.credits.appendedAt; at != 0 && now-at < timing.HeedRationing {
				s.tellOfRationing(now)
			}
		}
	}
}

func (r *rationing) isLasting() bool { return r.overload.IsLasting() && !r.gate.IsFutile() }

func isDown(m *health.Member) bool {
	return m.State == shardmap.Active && (!m.Usable || m.Said.Stuck)
}

// IsRationing reports whether appends need credit.
func (set *Set) IsRationing() bool { return set.rationing.gate.Rationing() }

// NoteFollowed counts the records in an envelope as their writers did, and its packet if a spacing would save some.
func (set *Set) NoteFollowed(e *peer.Envelope) {
	if len(e.Replicates)+len(e.Batches) > 0 {
		set.NotePackets(1)
	}
	for i := range e.Replicates {
		for _, r := range e.Replicates[i].Run.Records {
			set.rationing.gate.Followed(len(r) + api.WriteOverhead)
		}
	}
}

// RationForMemory is for a write that found no room among the pending ones.
func (set *Set) RationForMemory() {
	if !set.rationing.gate.Rationing() {
		set.logRationing("pending_writes", "full")
	}
	set.rationing.gate.Ration(set.host.Now())
}

func (set *Set) logRationing(why ...any) {
	set.host.Count(coverage.Rationed)
	set.host.Log.Warn("rationing appends: clients offer more than the links, CPUs or disks can carry", why...)
}

// GrantCredit answers the wants whose turn has come. It returns when it must be called again, or 0.
func (set *Set) GrantCredit(now time.Duration) time.Duration {
	r := &set.rationing
	if r.gate.Waiting() == 0 || r.full {
		return 0
	}
	r.gate.Serve(now)
	return now + max(timing.GrantGap, set.spacing.TurnGap())
}

// noteAppend counts an append that has arrived, and tells its client if it should have had credit.
func (s *Session) noteAppend(cost int) {
	set := s.set
	c := &s.credits
	gate := &set.rationing.gate
	set.detector.NoteAppend()
	set.rationing.overload.Took()
	if c.appendedAt = set.tickedAt; !gate.Rationing() {
		gate.Took(cost, false)
		return
	}
	now := set.host.Now()
	s.tellOfRationing(now)
	gate.Took(cost, c.unspent < cost && now-c.toldAt > timing.HeedRationing)
	c.unspent = max(c.unspent-cost, 0)
}

func (s *Session) tellOfRationing(now time.Duration) {
	if c, spell := &s.credits, s.set.rationing.gate.Spell(); c.toldIn != spell {
		c.toldIn, c.toldAt = spell, now
		s.Send(&api.Response{RationedBy: s.set.host.From.Addr})
	}
}

// want takes a request for credit.
func (s *Session) want(r *api.Request) {
	c, gate := &s.credits, &s.set.rationing.gate
	if c.want.Waiting() {
		gate.Withdraw(&c.want)
		s.grant(0)
	}
	if !gate.Rationing() {
		c.toldIn = 0
		s.Send(&api.Response{Id: r.Id})
		return
	}
	c.wantID, c.toldIn = r.Id, gate.Spell()
	c.want = flow.Want{Least: int(min(r.Want.Least, api.MaxRequestBytes)), Most: int(r.Want.Most), Grant: s.grant}
	gate.Join(s.tenant, &c.want)
}

func (s *Session) grant(cost int) {
	s.credits.unspent += cost
	s.Send(&api.Response{Id: s.credits.wantID, Granted: new(uint32(cost)), LastingOverload: s.set.rationing.isLasting()})
}
