package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Disks often stall together, as when machines share a host or a storage service. Each node would then find
// its partners stuck, and seal their shards. No seal can finish before the stall is over, so all that this
// gains is a wave of takeovers on top of the backlog, and writers piled on whichever disks came back first.
//
// So a node blames no other's disk while its own is stalled, nor just after. One whose disk is well acts as ever.

// blamesDisks reports whether a change is only for replicas that are heard, and take no records.
func (s *Shard) blamesDisks(change placement.Change) bool {
	if change.Reason != shardmap.WriterDiskStuck && change.Reason != shardmap.FollowerFailed {
		return false
	}
	view := s.log.detector.View()
	return !slices.ContainsFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return !view.Reachable(r.Node) })
}

func (l *Log) sharesStall(now time.Duration) bool {
	return l.detector.DiskHasStalled(now, l.SyncingSince())
}
