package shard

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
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
	// shards counts those that this node writes. Each writer may use that part of a margin.
	shards int
	of     map[shardmap.NodeID]*margin
}

// A margin is a writer's account of one node's last room.
type margin struct {
	// The node has said these.
	size, used int
	ofLimit    bool
	// taken has what each tenant has been admitted, as if at every writer.
	taken fairshare.Account
	// gone is used, with what may not have been measured. unmeasured has been admitted since the node last said something new.
	gone, unmeasured int
}

// settle brings the account into line with what the node says is used. Room that has been
// freed goes back to the tenants alike, since nobody knows whose events had it.
func (m *margin) settle(used int) {
	if used == m.used {
		return
	}
	if used < m.used {
		m.taken.Scale(float64(used) / float64(m.used))
	}
	m.gone = min(max(m.gone, used), used+m.unmeasured)
	m.used, m.unmeasured = used, 0
}

func (m *margin) fits(tenant access.Tenant, bytes int) bool {
	if tenant == access.NoTenant {
		return m.gone+bytes <= m.size
	}
	return m.taken.Fits(tenant, bytes, m.size-max(m.gone-m.taken.Total(), 0))
}

// OwnMargin returns the room that this node wants shared out, or 0, how much of that is used, and whether its limit is the reason.
func (set *Set) OwnMargin(usage disk.Usage) (bytes, used uint64, ofLimit bool) {
	m := set.host.Map
	if usage.NearLimit && !m.MayShorten() {
		return usage.Limit / 8, usage.LogBytes - max(usage.Limit-usage.Limit/8, min(set.ringBytes, usage.LogBytes)), true
	}
	// While other nodes have room, the shards move there once this disk is full, and nobody need be refused.
	roomy := func(other *health.Member) bool {
		return other.ID != set.host.ID() && other.Reachable && !other.Said.Low
	}
	if usage.Low && !usage.Full && set.detector.View().Count(roomy) < 2 && m.Tokens.SeveralTenants() {
		return usage.LowRoom, usage.LowUsed, false
	}
	return 0, 0, false
}

// checkLimit refuses a tenant's events once it has used its share of a margin.
func (s *shard) checkLimit(w *write) verdict {
	set := s.set
	if len(set.margins.of) == 0 || len(w.Events) == 0 {
		return admitted
	}
	var scarce []*margin
	consider := func(id shardmap.NodeID) {
		if m := set.margins.of[id]; m != nil && !slices.Contains(scarce, m) {
			scarce = append(scarce, m)
		}
	}
	for _, r := range s.Info().Open().Replicas {
		consider(r.Node)
	}
	for _, home := range s.Info().Homes {
		consider(home)
	}
	// Until the node has measured it, every other writer is taken to have written as much for each of its shards.
	bytes := (w.SizeVT() + writeOverhead) * len(set.shards) / max(set.margins.shards, 1)
	for _, m := range scarce {
		switch {
		case m.fits(w.Tenant, bytes):
		case m.ofLimit:
			return turnAway(api.Code_FULL, limitReason)
		default:
			return turnAway(api.Code_FULL, lowDiskReason)
		}
	}
	for _, m := range scarce {
		m.taken.Add(w.Tenant, bytes)
		m.gone, m.unmeasured = m.gone+bytes, m.unmeasured+bytes
	}
	return admitted
}

// tickMargins goes by what the nodes now say of their room.
func (set *Set) tickMargins() {
	if usage := set.host.Disk.Usage(); set.host.Map.MayShorten() || usage.LogBytes < set.ringBytes {
		set.ringBytes = min(usage.LogBytes, usage.Limit)
	}
	before := set.margins.of
	set.margins = margins{}
	for _, member := range set.host.Map.Members {
		seen := set.detector.View().Member(member.ID)
		if !seen.Reachable || seen.Said.Margin == 0 {
			continue
		}
		m := cmp.Or(before[member.ID], &margin{})
		m.size, m.ofLimit = int(seen.Said.Margin), seen.Said.MarginOfLimit
		m.settle(int(seen.Said.MarginUsed))
		if set.margins.of == nil {
			set.margins.of = map[shardmap.NodeID]*margin{}
		}
		set.margins.of[member.ID] = m
	}
	if set.margins.of == nil {
		return
	}
	for _, s := range set.shards {
		if s.IsWriter() {
			set.margins.shards++
		}
	}
}
