package shard

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/dedup"
)

// commitWaits is a histogram of how long writes take to commit. It times only the
// first write after each tick, so that the others pay for one branch.
type commitWaits struct {
	due     bool
	buckets [api.CommitWaitBuckets]uint64
	total   time.Duration
	// lately is a moving average.
	lately time.Duration
}

// sample returns an answer that also counts the time from now until the commit.
func (w *commitWaits) sample(now func() time.Duration, answer dedup.Reply) dedup.Reply {
	w.due = false
	began := now()
	return dedup.Call(func(o dedup.Outcome) {
		if o.Status == dedup.Committed {
			wait := now() - began
			w.buckets[api.CommitWaitBucket(wait)]++
			w.total += wait
			w.lately += (wait - w.lately) / 4
		}
		answer.Send(o)
	})
}
