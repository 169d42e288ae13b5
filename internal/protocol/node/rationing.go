package node

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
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
	gate flow.Gate
	// writeLag is World.WriteLag.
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

// tickRationing measures the delay for the last step of time.
func (n *Node) tickRationing(now, step time.Duration) {
	r := &n.rationing
	was := r.gate.Rationing()
	queueing, lag := n.detector.Queueing().Own, r.writeLag()
	delay := max(queueing, lag/lagPerDelay)
	if view := n.detector.View(); view.Member(view.Self).Said.Busy {
		delay = max(queueing, lag) / lagPerDelay
	}
	if r.full = was && n.log.Backlog() > grantingBacklog; r.full {
		delay = max(delay, 2*timing.TargetDelay)
	}
	r.gate.Tick(now, min(step, timing.LongestTick), delay)
	if is := r.gate.Rationing(); is && !was {
		n.logRationing("replication_delay", queueing, "request_delay", lag)
	} else if was && !is {
		n.host.Log.Info("appends are no longer rationed")
	}
	if r.announced != r.gate.Spell() {
		r.announced = r.gate.Spell()
		for _, s := range n.sessions {
			if at := s.credits.appendedAt; at != 0 && now-at < timing.HeedRationing {
				s.tellOfRationing(now)
			}
		}
	}
}

// noteFollowed counts the records in an envelope as their writers did.
func (n *Node) noteFollowed(e *peer.Envelope) {
	for i := range e.Replicates {
		for _, r := range e.Replicates[i].Run.Records {
			n.rationing.gate.Followed(len(r) + api.WriteOverhead)
		}
	}
}

// rationForMemory is for a write that found no room among the pending ones.
func (n *Node) rationForMemory() {
	if !n.rationing.gate.Rationing() {
		n.logRationing("pending_writes", "full")
	}
	n.rationing.gate.Ration(n.host.Now())
}

func (n *Node) logRationing(why ...any) {
	n.host.Count(coverage.Rationed)
	n.host.Log.Warn("rationing appends: clients offer more than the links, CPUs or disks can carry", why...)
}

// grantCredit answers the wants whose turn has come. It returns when it must be called again, or 0.
func (n *Node) grantCredit(now time.Duration) time.Duration {
	r := &n.rationing
	if r.gate.Waiting() == 0 || r.full {
		return 0
	}
	r.gate.Serve(now)
	return now + timing.GrantGap
}

// noteAppend counts an append that has arrived, and tells its client if it should have had credit.
func (s *Session) noteAppend(cost int) {
	n, c := s.node, &s.credits
	gate := &n.rationing.gate
	n.detector.NoteAppend()
	if c.appendedAt = n.lastTick; !gate.Rationing() {
		gate.Took(cost, false)
		return
	}
	now := n.host.Now()
	s.tellOfRationing(now)
	gate.Took(cost, c.unspent < cost && now-c.toldAt > timing.HeedRationing)
	c.unspent = max(c.unspent-cost, 0)
}

func (s *Session) tellOfRationing(now time.Duration) {
	if c, spell := &s.credits, s.node.rationing.gate.Spell(); c.toldIn != spell {
		c.toldIn, c.toldAt = spell, now
		s.Send(&api.Response{RationedBy: s.node.config.Addr})
	}
}

// want takes a request for credit.
func (s *Session) want(r *api.Request) {
	c, gate := &s.credits, &s.node.rationing.gate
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
	s.Send(&api.Response{Id: s.credits.wantID, Granted: new(uint32(cost))})
}

// offer tells a client whether another attempt at an append is worth its payload.
func (s *shard) offer(session *Session, r *api.Request) {
	o := r.Offer
	send := func() { session.fail(r, api.Code_SEND, "") }
	answer := func(outcome dedup.Outcome) {
		if outcome.Status == dedup.Forgotten {
			send() // That depends on fields that only the write has.
		} else {
			session.Send(s.answer(r.Id, outcome.AfterLosses(s.Info(), int(o.Events))))
		}
	}
	origin := record.Origin{Producer: session.producer(o.Producer), Sequence: o.Sequence}
	if !s.Dedup().Admit(dedup.Attempt{Origin: origin, Known: s.Applied()}, dedup.Call(answer)) {
		return
	}
	if v := s.roomFor(int(o.Cost), true); v != admitted {
		session.fail(r, v.code, v.message)
		return
	}
	send()
}
