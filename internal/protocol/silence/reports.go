package silence

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A rack's leases may be spread so thinly that no one writer sees a crowd. So the writers name
// their silent clients to each other, and each judges them all together. A client may be silent
// at several writers, which is why counts would not do.

const (
	// mostNamed bounds the clients of each kind in a report. A writer with many more sees a crowd by itself.
	mostNamed = 2 * crowd
	// leastUsual is the usual number, in thousandths, that is worth a report while nobody is silent.
	leastUsual = 100
)

// A report is another node's latest word on a tenant.
type report struct {
	peer.Silent
	at time.Duration
}

// name notes one more client, if the list has room.
func name(named []uint64, c Client) []uint64 {
	if len(named) == mostNamed {
		return named
	}
	return append(named, c.ID)
}

func (n *tenant) report(id access.Tenant) peer.Silent {
	return peer.Silent{Tenant: id, Usual: uint64(1000 * n.usual), Fresh: n.namedFresh, Stragglers: n.namedStragglers, LongestTTL: n.longest}
}

// Announce tells the other members of this node's crowds and silent clients.
func (cs *Crowds) Announce(h *host.Host) {
	crowds, reports := cs.Seen(), cs.Reports()
	for _, m := range h.Map.Members {
		if len(crowds)+len(reports) > 0 && m.ID != h.ID() {
			e := h.To(m.Addr, peer.Control)
			e.Crowds, e.Silent = crowds, reports
		}
	}
}

// Receive takes what another member's Announce has put in an envelope.
func (cs *Crowds) Receive(e *peer.Envelope, now time.Duration) {
	for _, crowd := range e.Crowds {
		cs.Told(crowd, now)
	}
	for _, report := range e.Silent {
		cs.Reported(e.From.Node, report, now)
	}
}

// Reports returns what the other nodes need to know of this one's silent clients.
func (cs *Crowds) Reports() (reports []peer.Silent) {
	for id, n := range cs.tenants {
		if r := n.report(id); len(r.Fresh)+len(r.Stragglers) > 0 || r.Usual >= leastUsual {
			reports = append(reports, r)
		}
	}
	slices.SortFunc(reports, func(a, b peer.Silent) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return reports
}

// Reported takes one of another node's Reports.
func (cs *Crowds) Reported(by shardmap.NodeID, r peer.Silent, now time.Duration) {
	n := cs.tenants[r.Tenant]
	if n == nil {
		return
	}
	if n.reports == nil {
		n.reports = map[shardmap.NodeID]report{}
	}
	n.reports[by] = report{r, now}
}

// pool looks for a crowd among the silent clients of all the writers.
func (n *tenant) pool(now time.Duration) {
	if len(n.reports) == 0 {
		return
	}
	usual, fresh, stragglers := uint64(1000*n.usual), slices.Clone(n.namedFresh), slices.Clone(n.namedStragglers)
	for by, r := range n.reports {
		if now-r.at >= timing.CrowdMemory {
			delete(n.reports, by)
			continue
		}
		usual, fresh, stragglers = usual+r.Usual, append(fresh, r.Fresh...), append(stragglers, r.Stragglers...)
		n.stragglersElsewhere = n.stragglersElsewhere || len(r.Stragglers) > 0
		n.longestElsewhere = max(n.longestElsewhere, r.LongestTTL)
	}
	n.freshInAll = isCrowd(countDistinct(fresh), float64(usual)/1000)
	n.stragglersInAll = countDistinct(stragglers) >= crowd
}

func countDistinct(clients []uint64) int {
	slices.Sort(clients)
	return len(slices.Compact(clients))
}
