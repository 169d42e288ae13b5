package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/shardmap"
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
	floors := make([]record.Offset, len(l.shards))
	var reports []shardmap.Progress
	for _, s := range l.shards {
		saved := l.Disk.Checkpointed(s.ID)
		// A node that may have to rebuild the state needs the records after its own checkpoint.
		if floors[s.ID] = s.Horizon(); s.member || slices.Contains(s.Info().Homes, l.ID()) {
			floors[s.ID] = min(floors[s.ID], saved)
		}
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
