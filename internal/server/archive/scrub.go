package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Scrub implements history.Archive. A pack's digest gives it a moment in each period, so
// that whichever node tends the shard goes on from the time of day, and none saves its progress.
func (a *Archive) Scrub(of history.ArchivedShard, from, to time.Time, period time.Duration) (damaged []shardmap.Object, reached time.Time, _ error) {
	wait := func(o shardmap.Object) time.Duration {
		return (time.Duration(o.Digest%uint64(period)) - time.Duration(from.UnixNano())%period + period) % period
	}
	var due []shardmap.Object
	for _, v := range of.Volumes {
		err := a.useIndex(of, v, func(x *index) error {
			for _, p := range x.packs {
				if p.Range.To > of.Floor && wait(p.Object) < to.Sub(from) {
					due = append(due, p.Object)
				}
			}
			return nil
		})
		if err != nil && !isDamage(err) { // A collection reports a damaged index.
			return nil, from, err
		}
	}
	slices.SortStableFunc(due, func(a, b shardmap.Object) int { return cmp.Compare(wait(a), wait(b)) })
	var size int64
	for i, o := range due {
		if reached = from.Add(wait(o)); i == packsPerCheck || size >= bytesPerCheck {
			return damaged, reached, nil
		}
		if _, err := a.downloadPack(of, o); isDamage(err) {
			damaged = append(damaged, o)
		} else if err != nil {
			return damaged, reached, err
		}
		size += o.Size
	}
	return damaged, to, nil
}
