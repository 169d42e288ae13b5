package soak

import (
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

const (
	visitorEvery = time.Second
	// patience is the deadline of every operation, and the longest that a job lasts.
	patience = 5 * time.Second
	// ledger is the one stream with conditional appends. A writer caches the heads of
	// thousands of those, so new ones would look like a leak for hours.
	ledger = "ledger"
)

// The load keeps the live state constant while its names keep changing. Whatever a
// node keeps for each stream, service, instance, cursor, watch or client then grows.
type load struct {
	*sim.Cluster
	// resident stays connected throughout, to show what grows within one session.
	resident    *sim.Client
	sent, acked int
}

func startLoad(c *sim.Cluster) *load {
	l := &load{Cluster: c, resident: c.NewClient()}
	l.resident.Timeout = patience
	registration := l.resident.Register("resident", "0", 4*time.Second).Must()
	l.resident.Keep(registration)
	for shard := range c.Map().Shards {
		stream := c.NameIn(record.ShardID(shard))
		watch := l.resident.Watch(sim.Stream(stream))
		c.Every(200*time.Millisecond, func() {
			l.append(l.resident, stream)
			watch.Entries = nil
		})
	}
	c.Every(visitorEvery, func() {
		l.resident.Update(registration)
		l.appendToLedger()
		l.job(l.resident)
	})
	return l
}

// admitVisitor starts a client that does one job and leaves. It waits until that has connected.
func (l *load) admitVisitor() {
	visitor := l.NewClient()
	visitor.Timeout = patience
	l.job(visitor)
	l.After(3*patience, visitor.Close)
}

func (l *load) append(client *sim.Client, stream string) {
	l.sent++
	client.Append(stream, client.Unique()+strings.Repeat(".", 200)).Then = func(op *sim.Op) {
		if op.Err == nil {
			l.acked++
		}
	}
}

func (l *load) appendToLedger() {
	last := &api.Scan{Filter: sim.Stream(ledger), Backward: true, Limit: 1}
	l.resident.Scan(l.ShardOf(ledger), last).Then = func(op *sim.Op) {
		var next uint64
		if op.Err == nil && len(op.Response.Entries) > 0 {
			next = op.Response.Entries[0].Offset + 1
		}
		l.resident.AppendIf(ledger, next, l.resident.Unique())
	}
}

// job uses a new name for a stream, a service and a cursor, and leaves nothing live behind.
func (l *load) job(client *sim.Client) {
	name := "job/" + client.Unique()
	shard := l.ShardOf(name)
	filters := []*api.Filter{sim.Stream(name), sim.Service(name), {Kind: api.Filter_PREFIX, Name: name}}
	watch := client.Subscribe(clientcore.WatchConfig{
		Shard: uint32(shard), Filter: filters[l.Rand.IntN(len(filters))], Window: 1 << 20, Follower: l.Chance(0.5),
	})
	l.After(l.Between(0, patience), watch.Cancel)

	l.append(client, name)
	client.Scan(shard, &api.Scan{Filter: sim.Stream(name)})
	client.Register(name, "0", 2*time.Second).Then = func(registration *sim.Op) {
		if registration.Err != nil {
			return
		}
		lease := client.Keep(registration)
		client.Lookup(shard, sim.Service(name), time.Second)
		l.After(l.Between(0, patience), func() {
			lease.Abandon()
			if l.Chance(0.5) {
				client.Deregister(registration)
			}
		})
	}
	if client == l.resident {
		client.Write(&api.Write{Name: name, Cursor: []byte(name)}).Then = func(*sim.Op) { l.deleteCursor(name) }
	}
}

// deleteCursor tries until it succeeds, since a cursor that stayed would be live state.
func (l *load) deleteCursor(name string) {
	l.resident.Write(&api.Write{Name: name, Cursor: []byte{}}).Then = func(op *sim.Op) {
		if op.Err != nil {
			l.After(time.Second, func() { l.deleteCursor(name) })
		}
	}
}
