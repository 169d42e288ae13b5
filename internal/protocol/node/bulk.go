package node

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// tickBulk tells the budget for bulk flows how replication has fared since the last tick.
func (n *Node) tickBulk(elapsed time.Duration) {
	bulk := &n.host.Bulk
	load := flow.Load{Delay: n.detector.NetworkDelay(bulk.IsRelayed()), Rationing: n.sessions.IsRationing()}
	bulk.Tick(min(elapsed, timing.LongestTick), load)
}

// AskToUpload calls granted with how many bytes the driver may send to the archive, at most so many, when it is their turn.
func (n *Node) AskToUpload(most int, granted func(bytes int)) {
	n.host.Bulk.Ask(flow.Flow{Kind: flow.Uploads}, most, func(g flow.Grant) {
		g.Done(g.Bytes)
		granted(g.Bytes)
	})
}
