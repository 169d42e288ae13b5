package node

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A write doesn't say when it was sent. One that has lain in a frozen node's socket may have been repeated
// elsewhere, and its key may have expired since. So sessions turn it away. Package gateway has the same rule for gRPC and HTTP.

// thawLeftAt returns for how much longer the node must run to have read all that came during a long freeze.
func (n *Node) thawLeftAt(now time.Duration) time.Duration {
	if n.lastTick != 0 && now-n.lastTick >= timing.LongFreeze {
		return timing.ThawFor
	}
	return max(n.thawLeft-min(now-n.lastTick, timing.LongestTick), 0)
}

// isThawing reports whether the node turns some renewals away since a pause or a cut: tokens', or those that repeat a
// registration. A lease's grace allows for ThawFor of the latter, but further pauses make that take longer.
func (n *Node) isThawing(now time.Duration) bool {
	return now >= n.TokensGoodUntil() || n.thawLeft > 0 && now-n.thawBegan > timing.ThawFor
}

// mayStrandHolders reports whether other writers should hold the leases that fell silent with this node.
// One that has just started takes no token yet either, but no holder has been renewing through it.
func (n *Node) mayStrandHolders(now time.Duration) bool {
	return n.thawLeft > 0 || n.isThawing(now) && n.auth.HasHadLease()
}
