package registry

import (
	"time"

	"github.com/harborline/tideline/api"
)

// When most of a node's leases fall silent together, and they have many
// holders, the fault is more likely ours than theirs. Expiry is then held, for
// a bounded time. The same goes when many fall silent and no renewal arrives at
// all, though most leases have a longer TTL and can't be told silent yet.

const (
	holdTTLs     = 3
	manyHolders  = 10
	recheckAfter = time.Second
)

// A Hold decides whether a node holds expiry. The zero Hold doesn't.
type Hold struct{ held bool }

// Held returns the last decision.
func (h *Hold) Held() bool { return h.held }

// Review decides afresh, given the leases of every shard that the node writes.
func (h *Hold) Review(shards []*Leases) {
	was := h.held
	if h.held = massSilence(shards); was && !h.held {
		// The first half are back, and the rest are probably on their way.
		for _, l := range shards {
			l.clock.forgive()
		}
	}
}

func massSilence(shards []*Leases) bool {
	var total, silent int
	holders := map[uint64]bool{}
	unrenewed, shortestSilent := api.MaxTTL, api.MaxTTL
	for _, l := range shards {
		total += len(l.queue)
		unrenewed = min(unrenewed, l.clock.now-l.renewedAt)
		for _, t := range l.queue {
			if t.deadline-l.clock.now < t.TTL/2 {
				shortestSilent = min(shortestSilent, t.TTL)
				if silent++; len(holders) < manyHolders {
					holders[t.Holder] = true
				}
			}
		}
	}
	return len(holders) >= manyHolders && (2*silent > total || unrenewed > shortestSilent/4)
}
