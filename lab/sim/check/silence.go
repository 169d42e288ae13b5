package check

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A node's word that its clients are silent excuses a lease only if the checker sees that too.

// crowd is how many clients make a mass silence.
const crowd = 10

// A tenure is one process's spell as the writer of a shard.
type tenure struct {
	writer shardmap.Replica
	began  time.Duration
}

// An audience is the clients that hold leases at one writer, and when it certainly heard any of them.
type audience struct {
	clients map[uint64]bool
	heard   time.Duration
}

func (l *lease) client() uint64 {
	return cmp.Or(l.registered.instance.Holder, l.registered.Record.Origin().Producer)
}

func (c *expiry) noteWriters(m *shardmap.Map) {
	for id, s := range m.Shards {
		if writer := s.Open().Writer(); writer != c.tenures[id].writer {
			c.tenures[id] = tenure{writer, c.Now()}
		}
	}
}

// countSilence notes the grounds for a hold that each lease has now.
func (c *expiry) countSilence() {
	audiences, silent := map[shardmap.Replica]*audience{}, map[uint64]bool{}
	for _, l := range c.live {
		t := c.tenures[l.registered.shard]
		a := audiences[t.writer]
		if a == nil {
			a = &audience{clients: map[uint64]bool{}}
			audiences[t.writer] = a
		}
		// A writer may know nothing of what came before it, not even that a lease was never renewed.
		if l.renewed >= t.began {
			a.heard = max(a.heard, l.renewed)
		}
		if l.heard == 0 && l.registered.proposed >= t.began {
			continue
		}
		a.clients[l.client()] = true
		if c.Now()-l.renewed > l.ttl/2 {
			silent[l.client()] = true
		}
	}
	for _, l := range c.live {
		if len(silent) >= crowd {
			l.inCrowd = c.Now()
		}
		if a := audiences[c.tenures[l.registered.shard].writer]; len(a.clients) >= crowd && c.Now()-a.heard > l.ttl/2 {
			l.noneHeard = c.Now()
		}
	}
}
