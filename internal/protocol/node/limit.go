package node

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Unless the map lets a limit on retained bytes drop records (shardmap.Map.MayShorten), this file keeps
// the log to it by refusing events. The last eighth of the limit is shared out, so the tenant that floods is
// refused first, and those that write little go on.

const (
	limitAdvice = "raise the limit, add a node, or give the busiest namespace a quota. While the default namespace is the only one," +
		" `tideline namespace set '' --when-full trim` has the limit drop the oldest events instead, whoever wrote them"
	limitReason  = "a node of this shard is at its --max-bytes, and this tenant has used its share of what is left: wait for the retention to free room, " + limitAdvice
	limitProblem = "the log is at --max-bytes, and the busiest tenants' events are refused: " + limitAdvice
)

// checkLimit refuses a tenant's events once it has used its share of a limit's last eighth.
func (s *shard) checkLimit(w *write) verdict {
	if m := s.node.host.Map; m.Limited && len(w.Events) > 0 && !m.MayShorten() && !s.takeLimitRoom(w.Write.Write, w.session.tenant) {
		return turnAway(api.Code_FULL, limitReason)
	}
	return admitted
}

func (s *shard) takeLimitRoom(w *api.Write, tenant access.Tenant) bool {
	n := s.node
	var least uint64
	consider := func(id shardmap.NodeID) {
		if limit := n.limitReachedBy(id); limit > 0 && (least == 0 || limit < least) {
			least = limit
		}
	}
	for _, r := range s.Info().Open().Replicas {
		consider(r.Node)
	}
	for _, home := range s.Info().Homes {
		consider(home)
	}
	// Every member may be writing to that node.
	return least == 0 || n.writtenAtLimit.Take(tenant, w.SizeVT()+writeOverhead, int(least/8)/len(n.host.Map.Members))
}

// limitReachedBy returns a member's limit if its log is within an eighth of that, and otherwise 0.
func (n *Node) limitReachedBy(id shardmap.NodeID) uint64 {
	if m := n.detector.View().Member(id); m.Reachable {
		return m.Said.LimitReached
	}
	return 0
}

// sweepLimits shares the room out afresh once no node is at its limit.
func (n *Node) sweepLimits() {
	m := n.host.Map
	reached := func(member shardmap.Member) bool { return n.limitReachedBy(member.ID) > 0 }
	if n.writtenAtLimit.Total() > 0 && (m.MayShorten() || !slices.ContainsFunc(m.Members, reached)) {
		n.writtenAtLimit = fairshare.Account{}
	}
}
