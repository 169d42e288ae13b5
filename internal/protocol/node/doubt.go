package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file finds the node's reasons to doubt that holders can reach it, and tells
// clients and operators of them. registry/doubt.go says what a doubt does to leases.

type doubts struct {
	// clientLag is World.ClientLag.
	clientLag func() time.Duration
	minority  registry.MinorityTest
	// reason is the last sweep's reason for doubt in all of the node's shards, if any.
	reason api.HoldReason
	// logged is what the log last said expiry was held for, and heldAt when it last was held.
	logged api.HoldReason
	heldAt time.Duration
}

// findDoubt returns the reason for doubt that all of the node's shards share, if any.
func (n *Node) findDoubt(now time.Duration) api.HoldReason {
	var written []*registry.Leases
	for _, s := range n.shards {
		if s.leases != nil {
			written = append(written, s.leases)
		}
	}
	inMinority := n.doubts.minority.InMinority(n.presentMembers(), now, n.config.Tuning.AwayAfter)
	switch {
	case inMinority:
		return api.HoldMinority
	case n.doubts.clientLag() > timing.LongestLag:
		return api.HoldOverloaded
	case registry.MassSilence(written, now):
		n.host.Count(tally.MassSilence)
		return api.HoldMassSilence
	}
	return ""
}

// presentMembers describes the members that are not marked as away.
func (n *Node) presentMembers() (members []registry.Member) {
	for _, m := range n.detector.View().Members {
		if m.State != shardmap.Away || m.ID == n.host.ID() {
			members = append(members, registry.Member{
				InReach: m.Punctual(), Near: m.Near, Drained: drained(n.host.Map, m.Member), HeardAt: m.HeardAt, Silence: m.Silence,
			})
		}
	}
	return members
}

// drained reports whether a member is draining, and has no vote and no shard left.
func drained(m *shardmap.Map, member shardmap.Member) bool {
	return member.State == shardmap.Draining && !member.Voter && !slices.ContainsFunc(m.Shards, func(s *shardmap.Shard) bool {
		_, isReplica := s.Open().On(member.ID)
		return isReplica || slices.Contains(s.Homes, member.ID)
	})
}

// doubt returns the shard's own reason for doubt, or else the node's. A quorum shows in
// confirmations that keep arriving, however long each took on its way.
func (s *shard) doubt() api.HoldReason {
	if s.SinceConfirmation() > timing.LongestGap {
		return api.HoldNoQuorum
	}
	return s.node.doubts.reason
}

// A writersHold is what a follower has heard from its writer about expiry.
type writersHold struct {
	reason api.HoldReason
	until  time.Duration
}

// ExpiryHeld says why the shard may list instances that are dead, or is empty. It
// implements watch.Log.
func (s *shard) ExpiryHeld() api.HoldReason {
	now := s.node.host.Now()
	switch {
	case s.leases != nil:
		return s.leases.Held(now)
	case now < s.writersHold.until:
		return s.writersHold.reason
	}
	return ""
}

// announceHold tells the followers, which answer look-ups and watches too, if the writer
// holds expiry. Every sweep repeats it, so a message that is lost does no harm.
func (s *shard) announceHold() {
	reason := s.ExpiryHeld()
	if reason == "" {
		return
	}
	for _, follower := range s.Info().Open().Replicas[1:] {
		e := s.node.host.ToNode(follower.Node, peer.Control)
		e.Holds = append(e.Holds, peer.Hold{At: peer.At{Shard: s.ID, Epoch: s.leasesEpoch}, Reason: string(reason)})
	}
}

func (s *shard) onHold(hold peer.Hold) {
	if hold.At.Epoch == s.Epoch() {
		s.writersHold = writersHold{api.HoldReason(hold.Reason), s.node.host.Now() + timing.LongestGap}
	}
}

// expiryHeld says why any shard that the node writes holds expiry, or is empty.
func (n *Node) expiryHeld() (reason api.HoldReason) {
	for _, s := range n.shards {
		if s.leases != nil {
			reason = cmp.Or(reason, s.ExpiryHeld())
		}
	}
	return reason
}

// logHold logs when a hold begins and ends. One that comes and goes is logged as one.
func (n *Node) logHold(now time.Duration) {
	reason := n.expiryHeld()
	if reason != "" {
		n.doubts.heldAt = now
	}
	if reason == n.doubts.logged || (reason == "" && now-n.doubts.heldAt < timing.ProblemLogGap) {
		return
	}
	n.doubts.logged = reason
	if reason == "" {
		n.host.Log.Info("expiry is no longer on hold")
	} else {
		n.host.Log.Warn("holding expiry", "reason", string(reason))
	}
}

var holdAdvice = map[api.HoldReason]string{
	api.HoldPaused:      "check the machine's load",
	api.HoldNoQuorum:    "check those nodes, and the network to them",
	api.HoldMinority:    "bring them back",
	api.HoldOverloaded:  "lower the load, or add a node",
	api.HoldMassSilence: "check that clients can reach this node",
}

// holdProblem words a hold for the node's status.
func holdProblem(reason api.HoldReason) string {
	return "expiry is on hold, and leases don't run down, because " + reason.Explain() + ": " + holdAdvice[reason]
}
