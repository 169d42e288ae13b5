package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Trimmed and deleted events wait on the disks for their purge, and count towards a limit on retained bytes meanwhile.
// They must not push out live ones. So a node that is about to drop records first weighs such events. If they
// take an eighth of the limit, it ends their wait, and drops nothing until they have gone.

// purgeFirst is what a node knows of that.
type purgeFirst struct {
	// since is when the log went over its limit, or 0, and logBytes is its size then. weighedAt is when it last weighed since then.
	since, weighedAt time.Duration
	logBytes         uint64
	// startedAt is when this process first looked.
	startedAt time.Duration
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
	p.startedAt = cmp.Or(p.startedAt, now)
	if len(h.excess(usage)) == 0 {
		p.since = 0
		return false
	} else if p.since == 0 {
		p.since, p.weighedAt, p.logBytes = now, now, usage.LogBytes
	}
	h.weighTrims(now)
	h.hurryTrims(usage.Limit / 8)
	if p.weighing > 0 {
		p.weighedAt = now
	}
	// Whoever has ended the wait, the disk hears of it after every replica's next checkpoint. That may never come, nor may room for a purge.
	soon := now-p.weighedAt < timing.CheckpointAfter+timing.PurgePatience
	waits := p.weighing > 0 || usage.Purging && (soon || !usage.RanOut) || soon && slices.ContainsFunc(h.shards, (*Shard).mayBePurgedSoon)
	return waits && usage.LogBytes <= p.logBytes+usage.Limit/8 && now-p.since < 3*usage.PacksWithin+timing.CheckpointAfter+timing.PurgePatience
}

// mayBePurgedSoon reports whether the disk has yet to be told of a purge, or a node that is back has yet to learn of the trims.
func (s *Shard) mayBePurgedSoon() bool {
	progress, told := s.replica.Progress(), s.purging.told
	returning := s.Info().AwaitsReturnOf(s.all.ID()) || s.all.Now()-s.all.purgeFirst.startedAt < timing.PurgePatience
	return s.keeps() && (told == nil || told.Purged < s.PurgeDue() || returning && !(progress.IsReplica && progress.Ready))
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

// hurryTrims ends the wait of the trims that have been weighed, if they remove so many bytes together.
func (h *History) hurryTrims(least uint64) {
	var waiting []*purging
	var bytes uint64
	for _, s := range h.shards {
		if p := &s.purging; p.weight.below > s.PurgeDue() && p.weight.bytes > 0 {
			waiting, bytes = append(waiting, p), bytes+p.weight.bytes
		}
	}
	if bytes == 0 || bytes < least {
		return
	}
	for _, p := range waiting {
		p.due = p.weight.below
	}
}

func sum(sizes []uint64) (bytes uint64) {
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
