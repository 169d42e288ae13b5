package watch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A counter is a connection that counts its messages.
type counter struct{ sent int }

func (c *counter) Send(*api.Response) { c.sent++ }
func (c *counter) Backlogged() bool   { return false }
func (c *counter) Congested() bool    { return false }

func TestATurnVisitsOnlySoManyOfATokensSubscriptions(t *testing.T) {
	const crowd, most = 100_000, 2 * workPerTurn / batchWork
	w, conn := newWatches(), new(counter)
	hub := w.NewHub(&slowLog{})
	for id := range uint64(crowd) {
		hub.Subscribe(conn, 1, id, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<20)
	}
	publish(hub, record.Entry{Epoch: 1, Record: event})
	if visited := len(w.offered) + len(w.payers[1].queue); visited > most {
		t.Errorf("for one record, one turn visited %d subscriptions", visited)
	}
	conn.sent = 0
	if hub.EndAll(api.Code_MOVED); conn.sent > most {
		t.Errorf("when the shard moved, one turn visited %d subscriptions", conn.sent)
	}
}

// A leaver is a subscriber that may be told that its subscription has ended, once.
type leaver struct {
	subscriber
	ended bool
}

func (l *leaver) Send(r *api.Response) {
	if l.ended {
		l.t.Fatalf("got %v after the end", r)
	}
	if l.ended = r.Code != api.Code_OK; !l.ended {
		l.subscriber.Send(r)
	}
}

// Each subscriber checks that it misses nothing, and that no mark passes a record.
func TestACrowdMissesNothingThoughItIsVisitedOverManyTurns(t *testing.T) {
	rng, log, w, now := rand.New(rand.NewPCG(1, 2)), new(slowLog), newWatches(), time.Hour
	hub, crowd := w.NewHub(log), make([]*leaver, 30_000)
	join := func(i int) {
		l := &leaver{subscriber: subscriber{t: t, next: uint64(log.length), window: 1 << 30}}
		l.sub, crowd[i] = hub.Subscribe(l, 1, 1, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<30), l
	}
	publish := func() {
		log.length++
		publish(hub, record.Entry{Epoch: 1, Offset: log.length - 1, Record: event})
	}
	turn := func() {
		for range 100 {
			crowd[rng.IntN(len(crowd))].sub.Mark()
		}
		for _, answer := range log.pending {
			answer()
		}
		log.pending, now = nil, now+timing.CatchUpStep
		takeTurn(w, now)
	}
	settle := func(done func(*leaver) bool) {
		for turns := 0; slices.ContainsFunc(crowd, func(l *leaver) bool { return !done(l) }); turns++ {
			if turn(); turns > 10_000 {
				t.Fatal("some are left waiting")
			}
		}
	}
	for i := range crowd {
		join(i)
	}
	jump := func() { log.length++; hub.Jumped() }
	for _, step := range []func(){publish, jump, publish} {
		step()
		for range 10 {
			i := rng.IntN(len(crowd))
			crowd[i].sub.Cancel()
			join(i)
			turn()
			publish()
		}
		settle(func(l *leaver) bool { return l.next == uint64(log.length) && l.sub.live() })
	}
	publish()
	hub.EndAll(api.Code_MOVED)
	newcomer := &subscriber{t: t, next: uint64(log.length), window: 1 << 30}
	hub.Subscribe(newcomer, 1, 1, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<30)
	publish()
	if settle(func(l *leaver) bool { return l.ended }); w.Len() != 1 {
		t.Fatalf("%d subscriptions are left", w.Len())
	}
	settle(func(*leaver) bool { return newcomer.next == uint64(log.length) })
}
