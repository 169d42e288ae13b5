package node

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A token's budget counts the memory of its subscriptions, but each also costs a progress mark every
// two seconds. On a machine with little CPU those alone can make the node lose its shards, and every
// tenant would pay for that. So while the node has no CPU to spare, and marks are most of its work, the
// tenant that has most of them gets no more.

// mostUseForMarks is a share of the node's time. Marks go in bursts, so its peers find it slow well before it is full.
const mostUseForMarks = 0.5

const tooBusyForWatches = "the node has no CPU to spare, and most of its work is for this tenant's watches"

type watchShare struct {
	// greedy is the tenant whose new subscriptions must wait, or access.NoTenant.
	greedy access.Tenant
	// answers counts those of every kind that have been sent in this round of marks, which began at
	// roundBegan. applied is the sum of the shards' offsets at that time.
	answers    int
	applied    record.Offset
	roundBegan time.Duration
	// mostlyMarks says that marks outnumbered all other answers and records in the last round.
	mostlyMarks bool
}

func (s *Session) mustWaitToWatch() bool {
	return s.tenant != access.NoTenant && s.tenant == s.node.watchShare.greedy
}

func (n *Node) sweepWatchShare(now time.Duration) {
	w := &n.watchShare
	if now-w.roundBegan >= api.ProgressInterval {
		var applied record.Offset
		for _, s := range n.shards {
			applied += s.Applied()
		}
		work := w.answers + max(int(applied-w.applied), 0)
		*w = watchShare{applied: applied, roundBegan: now, mostlyMarks: n.marking.stops > max(work/2, marksTogether)}
	}
	view := n.detector.View()
	if w.greedy = access.NoTenant; !w.mostlyMarks || view.Member(view.Self).Use < mostUseForMarks {
		return
	}
	held := map[access.Tenant]int{}
	for _, s := range n.sessions {
		if held[s.tenant] += s.subscriptions.line.Len(); held[s.tenant] > n.marking.stops/2 {
			w.greedy = s.tenant
		}
	}
}
