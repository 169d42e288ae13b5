package salvage

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Each shard of an archive ends at its last upload. That is no damage, but after an outage of the bucket it may be long
// before the cluster was lost. Only the operator knows when that was, so a restore must say where the shards end.

// A Backlog counts the records that a snapshot shows to have been committed, and that were never uploaded. There may have been any number more.
type Backlog struct {
	Shards  int
	Records uint64
}

// add takes a shard whose remains end at an offset.
func (b *Backlog) add(s archivedShard, end record.Offset) {
	info, before := s.Snapshot.Shard, b.Records
	from := max(end, info.Horizon)
	for _, gap := range info.Void().Gaps(record.Range{From: from, To: max(from, s.Snapshot.State.Next, info.Committed())}) {
		b.Records += uint64(gap.To - gap.From)
	}
	if b.Records > before {
		b.Shards++
	}
}

// LastEvents returns the earliest and the latest time of a shard's last event, after a whole iteration of Parts.
// Both are zero if no event has a time.
func (r *Remains) LastEvents() (earliest, latest time.Time) {
	for _, s := range r.shards {
		if s.lastEventMs == 0 {
			continue
		}
		at := time.UnixMilli(s.lastEventMs)
		if earliest.IsZero() || at.Before(earliest) {
			earliest = at
		}
		if at.After(latest) {
			latest = at
		}
	}
	return earliest, latest
}

// OpenEnded reports whether some shard may lack its last writes.
func (r *Remains) OpenEnded() bool {
	return slices.ContainsFunc(r.shards, func(s shardRemains) bool { return s.openEnded })
}
