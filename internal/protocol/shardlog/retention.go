package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// excessLog is what a node has yet to log of the history that its limit has cost.
type excessLog struct {
	// asked is the highest Excess that the node has reported for each shard.
	asked   map[record.ShardID]record.Offset
	records uint64
	nextAt  time.Duration
}

// moveHorizons tells the map how far this node's shards have got, and lets the
// disk drop what lies below their horizons. shardmap/retention.go has the rest.
func (l *Log) moveHorizons(now time.Duration) {
	if now-l.lastReport < min(l.Map.AgeStep(), timing.LongestMarkGap) {
		return
	}
	l.lastReport = now
	usage := l.Disk.Usage()
	current := l.measuredAsKept(usage)
	floors := make([]disk.Floor, len(l.shards))
	var reports []shardmap.Progress
	for _, s := range l.shards {
		saved := s.saved()
		floors[s.ID] = s.floor()
		report := shardmap.Progress{Shard: s.ID}
		if current {
			report.Excess = s.committedBelow(l.excess(usage)[s.ID])
			s.reviewRelease(usage)
		}
		if s.Serving() {
			report.Commit, report.Indexed = s.commit, saved
			for _, f := range s.writer.followers {
				report.Saved = max(report.Saved, min(saved, f.saved))
				if !f.idle {
					report.Indexed = min(report.Indexed, f.saved)
				}
			}
			report.Indexed = min(report.Indexed, report.Saved)
		}
		if l.Map.Wants(report) {
			reports = append(reports, report)
		}
	}
	l.Disk.Drop(floors)
	l.tellKept()
	l.logExcess(reports, now)
	if limited := usage.Limit > 0 && !l.Map.Limited; limited || len(reports) > 0 {
		l.store.Propose(shardmap.Command{Progress: reports, Limited: limited})
	}
}

// excess returns the floors that this node's limit asks for, unless they would cost a second tenant its history.
func (l *Log) excess(usage disk.Usage) map[record.ShardID]disk.Floor {
	if !l.Map.MayShorten() {
		return nil
	}
	return usage.Excess
}

// Trimming reports whether a horizon has yet to pass records that the retention or this node's limit has given up.
func (l *Log) Trimming() bool {
	excess := l.excess(l.Disk.Usage())
	for _, s := range l.shards {
		if max(s.Info().Aged, s.committedBelow(excess[s.ID])) > s.Horizon() {
			return true
		}
	}
	return false
}

// committedBelow returns where the committed records end that lie below a floor. A disk
// may hold records past their epoch's closed end. A later epoch has given those offsets
// to newer records, which must not be trimmed in their stead.
func (s *Shard) committedBelow(floor disk.Floor) record.Offset {
	if floor.Offset == 0 {
		return 0
	}
	next, known := s.startAfter(floor.Epoch)
	if !known {
		return 0
	}
	return min(floor.Offset, s.commit, next)
}

// logExcess warns that reports give up records which retention would have kept.
func (l *Log) logExcess(reports []shardmap.Progress, now time.Duration) {
	e := &l.excessLog
	for _, report := range reports {
		// A report is repeated until the map has taken it.
		from := max(l.Map.Shards[report.Shard].Aged, e.asked[report.Shard])
		if report.Excess > from {
			e.asked[report.Shard] = report.Excess
			e.records += uint64(report.Excess - from)
		}
	}
	if e.records > 0 && now >= e.nextAt {
		l.Log.Warn("--max-bytes is shortening retention: this node's log is over the limit, so its shards' oldest records are dropped early on every node",
			"records", e.records, "disk_bytes", l.Disk.Usage().Bytes, "retention", l.Map.Settings.Retention)
		e.records, e.nextAt = 0, now+timing.ExcessLogGap
	}
}

// floor returns where the records begin that this node must keep.
func (s *Shard) floor() disk.Floor {
	floor := disk.Floor{Offset: s.Horizon()}
	if s.releaseHolds() {
		floor.Offset = max(floor.Offset, s.released)
	}
	// A replica needs the records after its own checkpoint. Any other node would begin from a peer's.
	if s.isReplica {
		floor.Offset = min(floor.Offset, s.log.Disk.Checkpointed(s.ID))
	}
	// On an idle shard, the offset alone would never pass records that a close has dropped.
	// Like any others, they stay until retention has begun.
	if epoch, _, known := s.locate(floor.Offset); known && floor.Offset > 0 {
		floor.Epoch = epoch
	}
	return floor
}
