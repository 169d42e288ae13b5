package watch

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// A counter is a connection that counts its messages.
type counter struct{ sent int }

func (c *counter) Send(*api.Response) { c.sent++ }
func (c *counter) Backlogged() bool   { return false }
func (c *counter) Congested() bool    { return false }

func TestATurnVisitsOnlySoManyOfATokensSubscriptions(t *testing.T) {
	if knownbug.Expect(t, "crowd-of-subscriptions", `one turn visited \d+ subscriptions`) {
		return
	}
	const crowd, most = 100_000, 2 * workPerTurn / batchWork
	w, conn := New(func(tally.Branch) {}), new(counter)
	hub := w.NewHub(&slowLog{})
	for id := range uint64(crowd) {
		hub.Subscribe(conn, 1, id, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<20)
	}
	hub.Publish(record.Entry{Epoch: 1, Record: event})
	if visited := len(w.offered) + len(w.queue); visited > most {
		t.Errorf("for one record, one turn visited %d subscriptions", visited)
	}
	conn.sent = 0
	if hub.EndAll(api.Code_MOVED); conn.sent > most {
		t.Errorf("when the shard moved, one turn visited %d subscriptions", conn.sent)
	}
}
