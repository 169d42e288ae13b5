package gateway

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
)

// This file decides when a caller is sent to another node. In a split, each side may be the only
// one that can serve some shards. So a caller stays while its work gets done, and leaves when it
// waits for a shard beyond this node's reach. One that needs both sides goes from one to the other.
// A node in a minority says cut_off even to those that it keeps, and adds still_serves.

const (
	// strandedAfter is how long a caller waits for a shard beyond reach. That outlasts a failover.
	// The shard may be down for every node, and then each move costs the caller a connection for nothing.
	strandedAfter = time.Second
	// minorityStay is the same at a node in a minority. It is short, since the writers on the other
	// side go on expiring leases. A new call gets as long to bring work that only this side can do.
	minorityStay = 200 * time.Millisecond
	// servedStay is how long a minority keeps a caller after it has served it.
	servedStay = 5 * time.Second
)

// needs is what one call wants of the shards.
type needs struct {
	shards map[uint32]need
	// began is when the call did, servedAt when a request last succeeded, and
	// strandedAt when it was first seen to wait for a shard beyond reach, if it still does.
	began, servedAt, strandedAt time.Time
}

type need struct {
	pending int
	// unmet is set if the last request ran out of time or room, and so is likely to be repeated.
	unmet bool
}

func newNeeds(now time.Time) needs { return needs{shards: map[uint32]need{}, began: now} }

func (n *needs) add(shard uint32) {
	n.shards[shard] = need{n.shards[shard].pending + 1, n.shards[shard].unmet}
}

// settle takes the end of a request that was added.
func (n *needs) settle(shard uint32, unmet bool) {
	n.shards[shard] = need{n.shards[shard].pending - 1, unmet}
}

func (n *needs) waitsFor(shard uint32) bool { return n.shards[shard] != need{} }

// mustLeave reports whether the caller should go to another node. It must be asked at every pulse.
func (n *needs) mustLeave(reach node.Reach, now time.Time) bool {
	stranded := slices.ContainsFunc(reach.Beyond, n.waitsFor)
	if !stranded {
		n.strandedAt = time.Time{}
	} else if n.strandedAt.IsZero() {
		n.strandedAt = now
	}
	switch {
	case reach.Unfit:
		return true
	case !reach.Minority:
		return stranded && now.Sub(n.strandedAt) >= strandedAfter
	case now.Sub(n.began) < minorityStay:
		return false
	}
	return stranded || now.Sub(n.servedAt) >= servedStay
}

// isToldOfMinority reports whether a caller that may stay is to get cut_off all the same, with still_serves. One that
// doesn't know that field leaves, so a new call first has some time for the work that only this side can do.
func (n *needs) isToldOfMinority(reach node.Reach, now time.Time) bool {
	return reach.Minority && now.Sub(n.began) >= strandedAfter
}

// misleads reports whether e is a progress mark that would keep a watcher at a node where nothing
// will come. A deposed writer goes on marking. Silence sends the watcher to another node.
func misleads(e client.Event, r *api.WatchRequest, shards int, reach node.Reach) bool {
	if e.Type != client.Progress || e.Staleness <= api.ProgressInterval {
		return false
	}
	if source := toSource(r); source.Prefix != nil || source.Streams != nil || source.Values != nil {
		return len(reach.Beyond) == shards // Otherwise it keeps its pulse while some shards are down.
	}
	return slices.Contains(reach.Beyond, e.Shard)
}
