package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Heartbeats say only which ways should work: they have a lane of their own, and a member that
// hears the target may not be heard by it. So a forwarder remembers which ways have failed it,
// and tries the others in turn.

// A Way leads to Target on one lane. Hop is the target itself, or a member that passes requests on.
type Way struct {
	Hop, Target string
	Lane        peer.Lane
}

func (s *stream) way() Way { return Way{s.channel.addr, s.to, s.channel.kind()} }

func (s *stream) noteFailure() { s.caller.channels.failedAt[s.way()] = s.caller.channels.clock }

func (c *channel) inDoubt() bool { return c.channels.clock-c.movedAt > timing.ChannelDoubt }

// Troubled reports whether any way has failed lately.
func (cs *Channels) Troubled() bool { return len(cs.failedAt) > 0 }

// HasFailed reports whether w has failed lately.
func (cs *Channels) HasFailed(w Way) bool {
	_, failed := cs.failedAt[w]
	return failed
}

// Choose returns the first of hops whose way has not failed r's lane lately, or else the one
// that failed longest ago. There must be at least one.
func (cs *Channels) Choose(hops []string, r *api.Request) (best string) {
	lane, oldest := laneOf(r, r.SizeVT()), cs.clock+1
	for _, hop := range hops {
		at, failed := cs.failedAt[Way{hop, r.To, lane}]
		if !failed {
			return hop
		}
		if at < oldest {
			best, oldest = hop, at
		}
	}
	return best
}

// Divert ends the requests that wait on a channel which is in doubt, wherever leave says that
// another way is worth trying. A short lease can't wait for the channel to break.
func (cs *Channels) Divert(leave func(Way, Client) bool) {
	for _, c := range cs.all {
		end, forwards := c.end.(*forwarderEnd)
		if !forwards || c.closed || !c.inDoubt() {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(end.streams)) {
			if s := end.streams[id]; len(s.pending) > 0 && leave(s.way(), s.caller.client) {
				s.noteFailure()
				s.noteDrop()
				s.abort(cs.host.From.Addr + " is trying another way to " + s.to)
			}
		}
	}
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
	if end, forwards := c.end.(*forwarderEnd); forwards && !c.closed && c.channels.clock >= c.lapsedUntil {
		for _, s := range end.streams {
			s.noteLoss()
			s.noteDrop()
		}
	}
	c.fail(why)
}

func (s *stream) noteLoss() {
	cs := s.caller.channels
	last, before := cs.losses[s.to]
	if s.channel.kind() == peer.ForwardedRenewals && len(s.pending) > 0 && (!before || last.at < cs.clock) {
		cs.losses[s.to] = losses{cs.clock, before}
	}
}

// noteDrop comes before renewals are ended because their way has failed. If their holder has gone on to
// another node, nothing is sent again. It may fare no better there, and no node would see two failures.
func (s *stream) noteDrop() {
	if cs := s.caller.channels; s.channel.kind() == peer.ForwardedRenewals && len(s.pending) > 0 {
		cs.droppedAt[s.to] = cs.clock
	}
}

// noteAnswer takes an answer that came from the target.
func (s *stream) noteAnswer() {
	if s.channel.kind() == peer.ForwardedRenewals {
		delete(s.caller.channels.droppedAt, s.to)
	}
}

// StuckRenewals returns the targets for which renewals wait on a channel that is in doubt, and that Divert has
// left there. It adds those whose renewals keep being lost: a channel that breaks at once is never in doubt.
// And it adds those whose renewals were dropped, unless one has got through in the time that a retry needs.
func (cs *Channels) StuckRenewals() (targets []string) {
	for target, at := range cs.droppedAt {
		if cs.clock-at > timing.ChannelKeepalive {
			targets = append(targets, target)
		}
	}
	for target, l := range cs.losses {
		if l.repeated && cs.clock-l.at <= timing.ChannelDoubt {
			targets = append(targets, target)
		}
	}
	for _, c := range cs.all {
		end, forwards := c.end.(*forwarderEnd)
		if !forwards || c.closed || c.kind() != peer.ForwardedRenewals || !c.inDoubt() {
			continue
		}
		for _, s := range end.streams {
			if len(s.pending) > 0 {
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

func (cs *Channels) laneTo(addr string, usual peer.Lane) peer.Lane {
	if _, bypassed := cs.bypassedAt[addr]; bypassed && usual == peer.ForwardedRenewals {
		return standIn
	}
	return usual
}

// Bypass moves renewals from each channel that is in doubt to the stand-in, if that may be used and
// has answered. A far member's heartbeats need a second to show a cut, in which it would only waste time.
func (cs *Channels) Bypass(may func(addr string) bool) {
	for _, c := range cs.all {
		end, forwards := c.end.(*forwarderEnd)
		if !forwards || c.closed || c.lane != peer.ForwardedRenewals || cs.clock-c.movedAt <= timing.TryStandIn || !may(c.addr) {
			continue
		}
		if other, _ := cs.channelTo(c.addr, standIn); !c.inDoubt() || other.peerID == 0 || other.inDoubt() {
			continue
		}
		cs.bypassedAt[c.addr] = cs.clock
		for _, id := range slices.Sorted(maps.Keys(end.streams)) {
			end.streams[id].noteDrop()
			end.streams[id].abort(cs.host.From.Addr + " is trying another lane to " + c.addr)
		}
	}
}

func (cs *Channels) forgetFailures() {
	const dropMemory = timing.ChannelKeepalive + timing.ChannelDoubt
	maps.DeleteFunc(cs.droppedAt, func(_ string, at time.Duration) bool { return cs.clock-at > dropMemory })
	maps.DeleteFunc(cs.losses, func(_ string, l losses) bool { return cs.clock-l.at > timing.FailedWayMemory })
	maps.DeleteFunc(cs.bypassedAt, func(_ string, at time.Duration) bool { return cs.clock-at > timing.FailedWayMemory })
	maps.DeleteFunc(cs.failedAt, func(_ Way, at time.Duration) bool { return cs.clock-at > timing.FailedWayMemory })
}
