package node

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file says how far others may rely on this node's copies, before a disk is given up.

// verifiedShards returns the shards that this node has whole. A removal rests on
// them, so there are none while the disk may have damage that it should have found.
func (n *Node) verifiedShards() []record.ShardID {
	if checks := n.host.Disk.Checks(); checks.Doubted > 0 || checks.Overdue() {
		return nil
	}
	return n.log.History.WholeShards()
}

// scrubPeriod returns how soon rot must be found. The default has most records checked twice before they expire.
func (c Config) scrubPeriod(retention time.Duration) time.Duration {
	return cmp.Or(c.Tuning.ScrubPeriod, min(max(retention/2, timing.ShortestScrubPeriod), timing.LongestScrubPeriod))
}
