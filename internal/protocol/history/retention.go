package history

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

// MoveHorizons tells the map how far this node's shards have got, and lets the
// disk drop what lies below their horizons. shardmap/retention.go has the rest.
func (h *History) MoveHorizons(now time.Duration) {
	usage, gap := h.Disk.Usage(), min(h.Map.AgeStep(), timing.LongestMarkGap)
	if usage.PacksWithin > 0 {
		gap = min(gap, usage.PacksWithin) // A purge takes four of these steps.
	}
	if now-h.lastReport < gap {
		return
	}
	h.lastReport = now
	current, excess := h.measuredAsKept(usage), h.excess(usage)
	if h.awaitsPurge(usage, now) {
		excess = nil
	}
	floors := make([]disk.Floor, len(h.shards))
	var reports []shardmap.Progress
	for _, s := range h.shards {
		s.reviewStubs(usage)
		floors[s.ID] = s.floor()
		s.recallSkipsAfterArchive()
		report := s.replica.Report()
		s.followRemovals(&report, usage, now)
		if current {
			report.Excess = s.committedBelow(excess[s.ID])
			s.reviewRelease(usage)
		}
		if h.Map.Wants(report) {
			reports = append(reports, report)
		}
	}
	h.Disk.Drop(floors)
	h.tellKept()
	h.logExcess(reports, now)
	if limited := usage.Limit > 0 && !h.Map.Limited; limited || len(reports) > 0 {
		h.Propose(shardmap.Command{Progress: reports, Limited: limited})
	}
}

// excess returns the floors that this node's limit asks for, if the map lets a limit drop records.
func (h *History) excess(usage disk.Usage) map[record.ShardID]disk.Floor {
	if !h.Map.MayShorten() {
		return nil
	}
	return usage.Excess
}

// Trimming reports whether a horizon has yet to pass records that the retention or this node's limit has given up.
func (h *History) Trimming() bool {
	excess := h.excess(h.Disk.Usage())
	for _, s := range h.shards {
		if s.Info().FloorsDue() > s.Info().Saved || s.committedBelow(excess[s.ID]) > s.Horizon() {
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
	next, known := endOf(s.Info(), s.index, floor.Epoch)
	if !known {
		return 0
	}
	return min(floor.Offset, s.replica.Progress().Commit, next)
}

// logExcess warns that reports give up records which retention would have kept.
func (h *History) logExcess(reports []shardmap.Progress, now time.Duration) {
	e := &h.excessLog
	for _, report := range reports {
		// A report is repeated until the map has taken it.
		from := max(h.Map.Shards[report.Shard].Aged, e.asked[report.Shard])
		if report.Excess > from {
			e.asked[report.Shard] = report.Excess
			e.records += h.shards[report.Shard].RecordsIn(record.Range{From: from, To: report.Excess})
		}
	}
	if e.records > 0 && now >= e.nextAt {
		h.Log.Warn("--max-bytes is shortening retention: this node's log is over the limit, so its shards' oldest records are dropped early on every node",
			"records", e.records, "disk_bytes", h.Disk.Usage().Bytes, "retention", h.Map.Settings.Retention)
		e.records, e.nextAt = 0, now+timing.ExcessLogGap
	}
}

// floor returns where the records begin that this node must keep.
func (s *Shard) floor() disk.Floor {
	floor := disk.Floor{Offset: max(s.Info().OnDisksFrom(), s.mayDropBelow())}
	if s.releaseHolds() {
		floor.Offset = max(floor.Offset, s.released)
	}
	// A replica needs the records after its own checkpoint. Any other node would begin from a peer's.
	if s.replica.Progress().IsReplica {
		floor.Offset = min(floor.Offset, s.all.Disk.Checkpointed(s.ID))
	}
	// On an idle shard, the offset alone would never pass records that a close has dropped.
	// Like any others, they stay until retention has begun.
	if epoch, _, known := s.locate(floor.Offset); known && floor.Offset > 0 {
		floor.Epoch = epoch
	}
	return floor
}
