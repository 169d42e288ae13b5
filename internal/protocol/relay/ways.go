package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Heartbeats say only which ways should work: they have a lane of their own, and a member that
// hears the target may not be heard by it. So a relay remembers which ways have failed it,
// and tries the others in turn.

// A way leads to target on one lane. hop is the target itself, or a member that passes requests on.
type way struct {
	hop, target string
	lane        peer.Lane
}

// failures is what a relay remembers of its ways. The times are on its channels' clock.
type failures struct {
	// failedAt has the ways that have failed lately.
	failedAt map[way]time.Duration
	// bypassedAt has the members whose lane of renewals has, by address.
	bypassedAt map[string]time.Duration
	// losses has the targets for which renewals have lately been lost on the way.
	losses map[string]losses
	// droppedAt has those for which renewals have just been ended unanswered, and none has been answered since.
	droppedAt map[string]time.Duration
}

func newFailures() failures {
	return failures{map[way]time.Duration{}, map[string]time.Duration{}, map[string]losses{}, map[string]time.Duration{}}
}

func (s *stream) way() way { return way{s.channel.addr, s.to, s.channel.kind()} }

func (s *stream) noteFailure() { s.caller.relay.failedAt[s.way()] = s.caller.relay.clock }

func (c *channel) inDoubt() bool { return c.channels.clock-c.movedAt > timing.ChannelDoubt }

// nextHop returns the target's address, unless that way has failed and another may work. A client
// with no other node, such as a gRPC caller, could otherwise lose its leases to one cut link.
// What has been relayed already goes straight on, so that nothing can go round in circles.
func (c *Caller) nextHop(target *health.Member, lane peer.Lane) string {
	if c.SecondHop || (target.Reachable && len(c.relay.failedAt) == 0) {
		return target.Addr
	}
	return c.relay.choose(target, lane)
}

// choose returns the first hop whose way has not failed lately, or else the one that failed longest ago.
func (r *Relay) choose(target *health.Member, lane peer.Lane) (best string) {
	oldest := r.clock + 1
	if _, failed := r.failedAt[way{target.Addr, target.Addr, lane}]; target.Reachable && !failed {
		return target.Addr // This spares the appends for all other targets a list of hops.
	}
	for _, hop := range r.hopsTo(target) {
		at, failed := r.failedAt[way{hop, target.Addr, lane}]
		if !failed {
			return hop
		}
		if at < oldest {
			best, oldest = hop, at
		}
	}
	return best
}

// hopsTo lists the members that a request for target could be sent to, the best first.
func (r *Relay) hopsTo(target *health.Member) (hops []string) {
	view := r.outlook.View
	for i := range view.Members {
		if m := &view.Members[i]; m.ID != view.Self && m.ID != target.ID && m.RelaysTo(target.ID) {
			hops = append(hops, m.Addr)
		}
	}
	if len(hops) == 0 || target.Reachable {
		return slices.Insert(hops, 0, target.Addr)
	}
	return hops
}

// tickWays moves requests off the ways that have failed.
func (r *Relay) tickWays() {
	r.forgetFailures()
	r.bypass()
	r.divert()
}

// divert ends the requests that wait on a channel which is in doubt, wherever
// another way is worth trying. A short lease can't wait for the channel to break.
func (r *Relay) divert() {
	for _, c := range r.all {
		if c.closed || !c.inDoubt() || !r.isWorthLeaving(c) {
			continue
		}
		end := c.end.(*relayEnd)
		for _, id := range slices.Sorted(maps.Keys(end.streams)) {
			if s := end.streams[id]; len(s.pending) > 0 && s.shouldLeave() {
				s.noteFailure()
				s.noteDrop()
				s.abort(r.host.From.Addr + " is trying another way to " + s.to)
			}
		}
	}
}

// isWorthLeaving reports whether requests may leave a channel that is in doubt. Sending writes
// and watches again would add to the load of a hop that is only busy, so it must be suspected too.
// The same goes for renewals while most nodes are overloaded, since every way is slow then.
func (r *Relay) isWorthLeaving(c *channel) bool {
	return r.suspects(c.addr) || c.kind() == peer.ForwardedRenewals && !r.isStrained()
}

func (r *Relay) suspects(addr string) bool {
	return r.members[addr] == nil || !r.members[addr].Reachable
}

// shouldLeave reports whether there is a better way for a stream of such a channel.
func (s *stream) shouldLeave() bool {
	r, w := s.caller.relay, s.way()
	suspected, target := r.suspects(w.hop), r.members[w.target]
	if s.caller.SecondHop {
		return true // The first relay has the choice of ways.
	}
	return target != nil && slices.ContainsFunc(r.hopsTo(target), func(other string) bool {
		_, failed := r.failedAt[way{other, w.target, w.lane}]
		return other != w.hop && (suspected || !failed)
	})
}

// losses says when renewals for a target were last lost, and whether others had been just before.
type losses struct {
	at       time.Duration
	repeated bool
}

// lose fails a channel of which either end has missed a batch. One whose
// peer has hung up is no such loss: that node may just be restarting. Nor is one that lapsed
// while this node was paused. The writers missed the node then, and held its holders' leases.
func (c *channel) lose(why string) {
	if end, forwards := c.end.(*relayEnd); forwards && !c.closed && c.channels.clock >= c.lapsedUntil {
		for _, s := range end.streams {
			s.noteLoss()
			s.noteDrop()
		}
	}
	c.fail(why)
}

func (s *stream) noteLoss() {
	r := s.caller.relay
	last, before := r.losses[s.to]
	if s.channel.kind() == peer.ForwardedRenewals && len(s.pending) > 0 && (!before || last.at < r.clock) {
		r.losses[s.to] = losses{r.clock, before}
	}
}

// noteDrop comes before renewals are ended because their way has failed. If their holder has gone on to
// another node, nothing is sent again. It may fare no better there, and no node would see two failures.
func (s *stream) noteDrop() {
	if r := s.caller.relay; s.channel.kind() == peer.ForwardedRenewals && len(s.pending) > 0 {
		r.droppedAt[s.to] = r.clock
	}
}

// noteAnswer takes an answer that came from the target.
func (s *stream) noteAnswer() {
	if s.channel.kind() == peer.ForwardedRenewals {
		delete(s.caller.relay.droppedAt, s.to)
	}
}

// stuckRenewals returns the targets for which renewals wait on a channel that is in doubt, and that divert has
// left there. It adds those whose renewals keep being lost: a channel that breaks at once is never in doubt.
// And it adds those whose renewals were dropped, unless one has got through in the time that a retry needs.
func (r *Relay) stuckRenewals() (targets []string) {
	for target, at := range r.droppedAt {
		if r.clock-at > timing.ChannelKeepalive {
			targets = append(targets, target)
		}
	}
	for target, l := range r.losses {
		if l.repeated && r.clock-l.at <= timing.ChannelDoubt {
			targets = append(targets, target)
		}
	}
	for _, c := range r.all {
		end := c.end.(*relayEnd)
		if c.closed || c.kind() != peer.ForwardedRenewals || !c.inDoubt() {
			continue
		}
		for _, s := range end.streams {
			if len(s.pending) > 0 && (len(targets) == 0 || targets[len(targets)-1] != s.to) {
				targets = append(targets, s.to)
			}
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// standIn carries renewals to a member whose own lane for them is dead. It may be dead from
// every other member too, and a short lease would not outlast trying them all.
const standIn = peer.Control

// kind returns the lane that the channel's requests usually take.
func (c *channel) kind() peer.Lane {
	if c.lane == standIn {
		return peer.ForwardedRenewals
	}
	return c.lane
}

func (r *Relay) laneTo(addr string, usual peer.Lane) peer.Lane {
	if _, bypassed := r.bypassedAt[addr]; bypassed && usual == peer.ForwardedRenewals {
		return standIn
	}
	return usual
}

// bypass moves renewals from each channel that is in doubt to the stand-in, if that may be used and
// has answered. A far member's heartbeats need a second to show a cut, in which it would only waste time.
func (r *Relay) bypass() {
	for _, c := range r.all {
		end := c.end.(*relayEnd)
		if c.closed || c.lane != peer.ForwardedRenewals || r.clock-c.movedAt <= timing.TryStandIn || !r.controlLaneWorks(c.addr) {
			continue
		}
		if other, _ := r.channelTo(c.addr, standIn); !c.inDoubt() || other.peerID == 0 || other.inDoubt() {
			continue
		}
		r.bypassedAt[c.addr] = r.clock
		for _, id := range slices.Sorted(maps.Keys(end.streams)) {
			end.streams[id].noteDrop()
			end.streams[id].abort(r.host.From.Addr + " is trying another lane to " + c.addr)
		}
	}
}

// isStrained reports whether every way is likely to be slow. Leaving one ends its requests, and holds up their clients' other work.
func (r *Relay) isStrained() bool {
	return r.outlook.Spacing > timing.ChannelKeepalive/4 || r.outlook.View.Overloaded()
}

// controlLaneWorks reports whether heartbeats are on time, so that a silent channel may be its own
// lane's fault. While most nodes are overloaded every lane is slow, and heartbeats must keep theirs.
func (r *Relay) controlLaneWorks(addr string) bool {
	m := r.members[addr]
	return m != nil && m.Punctual() && !r.isStrained()
}

func (r *Relay) forgetFailures() {
	const dropMemory = timing.ChannelKeepalive + timing.ChannelDoubt
	maps.DeleteFunc(r.droppedAt, func(_ string, at time.Duration) bool { return r.clock-at > dropMemory })
	maps.DeleteFunc(r.losses, func(_ string, l losses) bool { return r.clock-l.at > timing.FailedWayMemory })
	maps.DeleteFunc(r.bypassedAt, func(_ string, at time.Duration) bool { return r.clock-at > timing.FailedWayMemory })
	maps.DeleteFunc(r.failedAt, func(_ way, at time.Duration) bool { return r.clock-at > timing.FailedWayMemory })
}
