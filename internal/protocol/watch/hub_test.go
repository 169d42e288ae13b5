package watch

import (
	"runtime"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/tally"
)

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
	hub := New(func(tally.Branch) {}).NewHub(new(slowLog))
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

// A session ends its subscriptions in the order of a Go map. If that order showed
// in what the others are sent, the simulator could not replay a run.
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
	hub.Publish(record.Entry{Epoch: 1, Record: event})
	if !slices.Equal(conn.served, want) {
		t.Errorf("the record went to %v, want %v", conn.served, want)
	}
}
