package node

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// tickBulk tells the budget for bulk flows how replication has fared since the last tick.
func (n *Node) tickBulk(elapsed time.Duration) {
	bulk := &n.host.Bulk
	load := flow.Load{Delay: n.detector.NetworkDelay(bulk.IsRelayed()), Rationing: n.sessions.IsRationing(), Shared: n.detector.PartnerIsFilling()}
	bulk.Tick(min(elapsed, timing.LongestTick), load)
	n.detector.SayFilling(bulk.IsFilling())
}

// noteFollowed tells the budget how much replication an envelope has brought.
func (n *Node) noteFollowed(e *peer.Envelope) {
	bytes := 0
	for i := range e.Replicates {
		for _, r := range e.Replicates[i].Run.Records {
			bytes += len(r)
		}
	}
	n.host.Bulk.NoteFollowed(bytes)
}

// AskToUpload calls granted with how many bytes the driver may send to the archive, at most so many, when it is their turn.
func (n *Node) AskToUpload(most int, granted func(bytes int)) {
	n.host.Bulk.Ask(flow.Flow{Kind: flow.Uploads}, most, func(g flow.Grant) {
		g.Done(g.Bytes)
		granted(g.Bytes)
	})
}
