package node

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
)

// Measures is what explains a node's waits. It is for its own metrics, and too large for the status that all nodes exchange.
type Measures struct {
	Latency *latency.Histograms
	Links   []detector.Link
	// BulkBytes has what each kind of bulk flow has moved, and BulkWaiting the pages that wait for the budget.
	BulkBytes   [flow.Kinds]uint64
	BulkWaiting int
	Rationing   bool
	Spacing     time.Duration
}

// Measures returns a copy.
func (n *Node) Measures() *Measures {
	m := &Measures{
		Latency: n.host.Latency.Histograms(), BulkBytes: n.host.Bulk.Moved(), BulkWaiting: n.host.Bulk.Waiting(),
		Rationing: n.sessions.IsRationing(), Spacing: n.Spacing(),
	}
	if n.log != nil {
		m.Links = n.detector.Links()
	}
	return m
}

// tenantName returns the name of a tenant's first token, or its number once that is gone.
func (n *Node) tenantName(tenant access.Tenant) string {
	if first := n.host.Map.Tokens.Find(access.TokenID(tenant)); first != nil {
		return first.Name
	}
	return fmt.Sprint(tenant)
}
