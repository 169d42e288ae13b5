package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file says how far others may rely on this node's copies, before a disk is given up.

// incomplete says why the disk may lack history that peers can give it, or returns "".
func (n *Node) incomplete(checks disk.Checks) string {
	switch shards := n.log.History.IncompleteShards(); {
	case shards > 0:
		return fmt.Sprintf("it has yet to copy some of the history of %d shards", shards)
	case checks.Doubted > 0:
		return "it has yet to check its log for damage"
	case !n.store.CaughtUp():
		return "it has yet to hear of the newest map, which says what it should hold"
	}
	return ""
}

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
