package node

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// No tenant's writes shorten another's history. While several have records within the retention,
// a limit on retained bytes drops nothing (shardmap/authors.go), and this file keeps the log to it
// by refusing events. The last eighth of the limit is shared out, so the tenant that floods is
// refused first, and those that write little go on.

const (
	limitReason = "a node of this shard is at its --max-bytes, and this tenant has used its share of what is left." +
		" Nothing is dropped early while several tenants have history: wait for the retention to free room, raise the limit, or add a node"
	limitProblem = "the log is at --max-bytes, and several tenants have history, so nothing is dropped early and the busiest tenants' events are refused:" +
		" raise the limit, or add a node"
)

// limits is what a writer keeps to protect its tenants from each other.
type limits struct {
	// unnoted has the tenants that have written, or want to, and that the map has yet to note.
	unnoted []access.Tenant
	// written is the events that each tenant has written to shards with a node at its limit.
	written fairshare.Account
}

// checkLimit turns a tenant's write away if it must wait or be refused, and otherwise charges it.
// Only events ever do either, so that the registry goes on.
func (s *shard) checkLimit(w *write) verdict {
	n, tenant := s.node, w.session.tenant
	m := n.host.Map
	safe, due := m.Protects(tenant)
	if due && !slices.Contains(n.limits.unnoted, tenant) {
		n.limits.unnoted = append(n.limits.unnoted, tenant)
		n.store.Propose(shardmap.Command{Authors: []access.Tenant{tenant}})
	}
	switch {
	case len(w.Events) == 0 || !m.Limited:
	case len(m.Tokens.Live) == 0 && m.MayShorten():
		// No other tenant can write yet, so this one need not wait for its note. It does need
		// the note, or the first token's flood would erase what a restore has brought back.
	case !safe:
		return turnAway(api.Code_RETRY, "the map must first note that this tenant has history")
	case !m.MayShorten() && !s.takeLimitRoom(w.Write.Write, tenant):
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
	return least == 0 || n.limits.written.Take(tenant, w.SizeVT()+writeOverhead, int(least/8)/len(n.host.Map.Members))
}

// limitReachedBy returns a member's limit if its log is within an eighth of that, and otherwise 0.
func (n *Node) limitReachedBy(id shardmap.NodeID) uint64 {
	if m := n.detector.View().Member(id); m.Reachable {
		return m.Said.LimitReached
	}
	return 0
}

// sweepLimits repeats the notes that the map has yet to take, and shares the room out afresh once no node is at its limit.
func (n *Node) sweepLimits() {
	m, l := n.host.Map, &n.limits
	l.unnoted = slices.DeleteFunc(l.unnoted, func(tenant access.Tenant) bool {
		_, due := m.Protects(tenant)
		return !due
	})
	if len(l.unnoted) > 0 {
		n.store.Propose(shardmap.Command{Authors: slices.Clone(l.unnoted)})
	}
	reached := func(member shardmap.Member) bool { return n.limitReachedBy(member.ID) > 0 }
	if l.written.Total() > 0 && (m.MayShorten() || !slices.ContainsFunc(m.Members, reached)) {
		l.written = fairshare.Account{}
	}
}
