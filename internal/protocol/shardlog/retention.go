package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// longestReportGap keeps a node that is over its limit on retained bytes from waiting long.
const longestReportGap = time.Second

// moveHorizons tells the map how far this node's shards have got, and lets the
// disk drop what lies below their horizons. shardmap/retention.go has the rest.
func (l *Log) moveHorizons(now time.Duration) {
	if now-l.lastReport < min(l.Map.AgeStep(), longestReportGap) {
		return
	}
	l.lastReport = now
	excess := l.Disk.Usage().Excess
	floors := make([]disk.Floor, len(l.shards))
	var reports []shardmap.Progress
	for _, s := range l.shards {
		saved := l.Disk.Checkpointed(s.ID)
		floors[s.ID] = s.floor()
		report := shardmap.Progress{Shard: s.ID, Excess: min(excess[s.ID], s.commit)}
		if s.Serving() {
			report.Commit = s.commit
			for _, f := range s.writer.followers {
				report.Saved = max(report.Saved, min(saved, f.saved))
			}
		}
		if l.Map.Wants(report) {
			reports = append(reports, report)
		}
	}
	l.Disk.Drop(floors)
	if len(reports) > 0 {
		l.store.Propose(shardmap.Command{Progress: reports})
	}
}

// floor returns where the records begin that this node must keep.
func (s *Shard) floor() disk.Floor {
	floor := disk.Floor{Offset: s.Horizon()}
	// A node that may have to rebuild the state needs the records after its own checkpoint.
	if s.isReplica || slices.Contains(s.Info().Homes, s.log.ID()) {
		floor.Offset = min(floor.Offset, s.log.Disk.Checkpointed(s.ID))
	}
	// On an idle shard, the offset alone would never pass records that a close has dropped.
	// Like any others, they stay until retention has begun.
	if epoch, span := s.Info().Locate(floor.Offset); floor.Offset > 0 && span.From <= floor.Offset {
		floor.Epoch = epoch
	}
	return floor
}
