package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Where no quota stops a tenant from filling a node, the node's last room is shared out: its
// margin. The tenant that floods is then refused first, and those that write little go on.

const (
	limitAdvice = "raise the limit, add a node, or give the busiest namespace a quota. While the default namespace is the only one," +
		" `tideline namespace set '' --when-full trim` has the limit drop the oldest events instead, whoever wrote them"
	limitReason  = "a node of this shard is at its --max-bytes, and this tenant has used its share of what is left: wait for the retention to free room, " + limitAdvice
	limitProblem = "the log is at --max-bytes, and the busiest tenants' events are refused: " + limitAdvice

	lowDiskAdvice  = "free some space, add a node, or give the busiest namespace a quota"
	lowDiskReason  = "a disk of this shard is nearly full, and this tenant has used its share of what is left: " + lowDiskAdvice
	lowDiskProblem = "the disk is nearly full, too few other nodes have room, and the busiest tenants' events are refused: " + lowDiskAdvice
)

// margins is what a writer knows of the nodes that are running out of room, as of the last tick.
type margins struct {
	// scarce says that some node has a margin.
	scarce bool
	// shards counts those that this node writes. Each writer may use that part of a margin.
	shards int
	// written has what each tenant has appended to shards with such a node.
	written fairshare.Account
}

// ownMargin returns the room that this node wants shared out, or 0, and whether its limit is the reason.
func (n *Node) ownMargin(usage disk.Usage) (bytes uint64, ofLimit bool) {
	m := n.host.Map
	if usage.NearLimit && !m.MayShorten() {
		return usage.Limit / 8, true
	}
	// While other nodes have room, the shards move there once this disk is full, and nobody need be refused.
	roomy := func(other *health.Member) bool { return other.ID != n.host.ID() && other.Reachable && !other.Said.Low }
	if usage.Low && n.detector.View().Count(roomy) < 2 && m.Tokens.SeveralTenants() {
		return usage.LowRoom, false
	}
	return 0, false
}

// checkLimit refuses a tenant's events once it has used its share of a margin.
func (s *shard) checkLimit(w *write) verdict {
	n := s.node
	if !n.margins.scarce || len(w.Events) == 0 {
		return admitted
	}
	least, reason := uint64(0), ""
	consider := func(id shardmap.NodeID) {
		if m := n.detector.View().Member(id); hasMargin(m) && (least == 0 || m.Said.Margin < least) {
			if least, reason = m.Said.Margin, lowDiskReason; m.Said.MarginOfLimit {
				reason = limitReason
			}
		}
	}
	for _, r := range s.Info().Open().Replicas {
		consider(r.Node)
	}
	for _, home := range s.Info().Homes {
		consider(home)
	}
	if least == 0 || n.margins.written.Take(w.session.tenant, w.SizeVT()+writeOverhead, int(least)*max(n.margins.shards, 1)/len(n.shards)) {
		return admitted
	}
	return turnAway(api.Code_FULL, reason)
}

// knowsOfALimit reports whether this node has a limit on retained bytes, or another says that it has reached its own.
func (n *Node) knowsOfALimit() bool {
	return n.host.Disk.Usage().Limit > 0 || n.detector.View().Count(func(m *health.Member) bool { return m.Said.MarginOfLimit }) > 0
}

func hasMargin(m *health.Member) bool { return m.Reachable && m.Said.Margin > 0 }

// tickMargins shares the room out afresh once no node has a margin.
func (n *Node) tickMargins() {
	if n.detector.View().Count(hasMargin) == 0 {
		n.margins = margins{}
		return
	}
	n.margins.scarce, n.margins.shards = true, 0
	for _, s := range n.shards {
		if s.IsWriter() {
			n.margins.shards++
		}
	}
}
