package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Trimmed and deleted events wait on the disks for their purge, and count towards a limit on retained bytes meanwhile.
// They must not push out live ones. So a node that is about to drop records first weighs such events. If they
// take an eighth of the limit, it ends their wait, and drops nothing until they have gone.

// purgeFirst is what a node knows of that.
type purgeFirst struct {
	// since is when the log went over its limit, or 0, and logBytes is its size then. hurried is set if a wait has been ended since.
	since    time.Duration
	logBytes uint64
	hurried  bool
	// weighing counts the shards that are being weighed. The next round begins no sooner than weighAt.
	weighing int
	weighAt  time.Duration
}

// A weight says how many bytes a shard's trims below an offset remove, beyond those that are due.
type weight struct {
	below record.Offset
	bytes uint64
}

// awaitsPurge reports whether the node should put off giving up its excess. It does that for a bounded time and growth.
func (h *History) awaitsPurge(usage disk.Usage, now time.Duration) bool {
	p := &h.purgeFirst
	if len(h.excess(usage)) == 0 {
		p.since, p.hurried = 0, false
		return false
	} else if p.since == 0 {
		p.since, p.logBytes = now, usage.LogBytes
	}
	h.weighTrims(now)
	p.hurried = h.hurryTrims(usage.Limit/8) || p.hurried
	isUntold := func(s *Shard) bool {
		return s.replica.Progress().IsReplica && s.purging.told != nil && s.purging.told.Purged < s.purging.hurried
	}
	purging := p.hurried && (usage.Purging || slices.ContainsFunc(h.shards, isUntold))
	return (p.weighing > 0 || purging) && usage.LogBytes <= p.logBytes+usage.Limit/8 && now-p.since < 3*usage.PacksWithin
}

// weighTrims has the disk measure the shards with trims that are neither due nor weighed.
func (h *History) weighTrims(now time.Duration) {
	p := &h.purgeFirst
	if p.weighing > 0 || now < p.weighAt {
		return
	}
	for _, s := range h.shards {
		progress, end := s.replica.Progress(), s.Trims.End()
		if !s.keeps() || !progress.IsReplica || !progress.Ready || end <= max(s.PurgeDue(), s.purging.weight.below) {
			continue
		}
		_, after := s.splitAtEviction(s.sizesQuery("", record.Range{From: min(s.Horizon(), end), To: end}))
		before := after
		before.Removal = &record.Removal{Floors: after.Removal.Floors, Trims: after.Removal.Trims, Purged: s.PurgeDue()}
		p.weighing++
		h.Disk.Sizes(before, func(with []uint64) {
			h.Disk.Sizes(after, func(without []uint64) {
				if with != nil && without != nil {
					s.purging.weight = weight{end, sum(with) - min(sum(with), sum(without))}
				}
				p.weighing--
				p.weighAt = h.Now() + measureRest*(h.Now()-now)
			})
		})
	}
}

// hurryTrims ends the wait of the trims that have been weighed, if they remove so many bytes together, and reports whether it has.
func (h *History) hurryTrims(least uint64) bool {
	var waiting []*purging
	var bytes uint64
	for _, s := range h.shards {
		if p := &s.purging; p.weight.below > s.PurgeDue() && p.weight.bytes > 0 {
			waiting, bytes = append(waiting, p), bytes+p.weight.bytes
		}
	}
	if bytes == 0 || bytes < least {
		return false
	}
	for _, p := range waiting {
		p.due, p.hurried = p.weight.below, p.weight.below
	}
	return true
}

func sum(sizes []uint64) (bytes uint64) {
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
