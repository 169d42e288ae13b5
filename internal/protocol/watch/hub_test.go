package watch

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func newWatches() *Watches { return New(func(coverage.Branch) {}, new(flow.Budget)) }

// takeTurn does what a node does at the end of a turn, and returns when it wants the next, or 0.
func takeTurn(w *Watches, now time.Duration) time.Duration {
	next := w.Flush(now, 0)
	w.bulk.Serve(now)
	w.bulk.Tick(timing.BulkStep, flow.Load{})
	return cmp.Or(next, w.bulk.Due(now))
}

// A recorder is a connection that notes which subscriptions were sent entries.
type recorder struct{ served []uint64 }

func (r *recorder) Backlogged() bool { return false }
func (r *recorder) Congested() bool  { return false }

func (r *recorder) Send(answer *api.Response) {
	if len(answer.Entries) > 0 {
		r.served = append(r.served, answer.Id)
	}
}

// subscribeMany starts n subscriptions to one stream, with ids from 0. Each has
// credit for one record, after which it leaves the hub's index.
func subscribeMany(conn Conn, n int) (*Hub, []*Subscription) {
	hub := newWatches().NewHub(new(slowLog))
	subs := make([]*Subscription, n)
	for i := range subs {
		subs[i] = hub.Subscribe(conn, 0, uint64(i), record.Filter{Class: record.Stream, Name: "orders"}, nil, 1)
	}
	return hub, subs
}

func TestEndingASubscriptionCostsTheSameAmongMany(t *testing.T) {
	_, subs := subscribeMany(new(recorder), 5000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, sub := range subs {
		sub.Cancel()
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(subs)); each > 100 {
		t.Errorf("ending each of %d subscriptions allocated %d bytes", len(subs), each)
	}
}

func TestSubscriptionsKeepTheirOrderAsOthersLeave(t *testing.T) {
	conn := new(recorder)
	hub, subs := subscribeMany(conn, 100)
	var want []uint64
	leaving := map[*Subscription]bool{}
	for i, sub := range subs {
		if i%3 == 0 {
			want = append(want, sub.id)
		} else {
			leaving[sub] = true
		}
	}
	for sub := range leaving {
		sub.Cancel()
	}
	publish(hub, record.Entry{Epoch: 1, Record: event})
	if !slices.Equal(conn.served, want) {
		t.Errorf("the record went to %v, want %v", conn.served, want)
	}
}

func TestAChangeGoesToEveryPrefixOfItsServiceAndNoOther(t *testing.T) {
	conn, hub := new(recorder), newWatches().NewHub(new(slowLog))
	for id, prefix := range []string{"", "app/", "app/api", "app/api/", "api", "b"} {
		hub.Subscribe(conn, 0, uint64(id), record.Filter{Class: record.Prefix, Name: prefix}, new(uint64), 1)
	}
	publish(hub, record.Entry{Epoch: 1, Record: record.New(record.Registered, "app/api", record.Origin{}, false, nil)})
	if want := []uint64{0, 1, 2}; !slices.Equal(conn.served, want) {
		t.Errorf("the change went to %v, want %v", conn.served, want)
	}
}

func (l *slowLog) PastSkipped(offset record.Offset) record.Offset { return offset }

func (l *slowLog) Diverged(record.Offset) bool { return false }

func TestATokenBeyondItsAllowanceCatchesUpAndAnotherStaysLive(t *testing.T) {
	const records, greedy = 100, 2 * workPerTurn / 100
	log, w := new(slowLog), newWatches()
	hub := w.NewHub(log)
	all := make([]*subscriber, greedy+1)
	for i := range all {
		all[i] = &subscriber{t: t, window: 1 << 30}
		all[i].sub = hub.Subscribe(all[i], access.Tenant(1+i/greedy), 1, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<30)
	}
	for offset := range record.Offset(records) {
		log.length++
		publish(hub, record.Entry{Epoch: 1, Offset: offset, Record: event})
	}
	now := time.Hour
	takeTurn(w, now)
	if all[0].next == records || all[greedy].next != records {
		t.Fatalf("after one turn, the first token is at %d, and the other at %d", all[0].next, all[greedy].next)
	}
	// Each subscriber checks that it misses nothing.
	for slices.ContainsFunc(all, func(s *subscriber) bool { return s.next < records }) {
		for _, answer := range log.pending {
			answer()
		}
		log.pending, now = nil, now+timing.CatchUpStep
		takeTurn(w, now)
	}
}

func publish(hub *Hub, e record.Entry) {
	hub.Match(e)
	hub.Publish()
}

// A turn matches many records before it publishes any.
func TestASubscriptionThatBeginsAfterAMatchIsNotOfferedIt(t *testing.T) {
	log, w := new(slowLog), newWatches()
	hub := w.NewHub(log)
	subscribe := func() *subscriber {
		s := &subscriber{t: t, window: 1 << 20, next: uint64(log.length)}
		s.sub = hub.Subscribe(s, 0, 1, record.Filter{Class: record.Stream, Name: "orders"}, nil, 1<<20)
		return s
	}
	match := func() {
		log.length++
		hub.Match(record.Entry{Epoch: 1, Offset: log.length - 1, Record: event})
	}
	early := subscribe()
	match()
	match()
	late := subscribe()
	match()
	hub.Publish()
	takeTurn(w, time.Hour) // Each subscriber checks that it gets the next record and no other.
	if early.next != 3 || late.next != 3 {
		t.Errorf("the subscribers are at %d and %d, want both at 3", early.next, late.next)
	}
}
