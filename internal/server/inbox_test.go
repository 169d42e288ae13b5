package server

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// fill puts as many requests in the inbox as fit, and checks that one more waits.
func fill(t *testing.T, b *inbox) uint64 {
	const size = 1000
	fit := uint64(limits[appends].queued / (size + inputOverhead))
	for id := range fit {
		if err := b.put(t.Context(), appends, input{request: &api.Request{Id: id}}, size); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if b.put(ctx, appends, input{}, size) == nil {
		t.Fatal("a full inbox took more")
	}
	return fit
}

func TestARenewalOvertakesAFullBacklog(t *testing.T) {
	b := newInbox()
	backlog := fill(t, b)
	renewal := &api.Request{Renew: &api.Renew{}}
	if err := b.put(t.Context(), renewals, input{request: renewal}, 10); err != nil {
		t.Fatal(err)
	}
	turn := b.take(nil)
	if turn[0].request != renewal {
		t.Error("the renewal was not first")
	}
	if uint64(len(turn)) > backlog/10 {
		t.Errorf("one turn took %d of a backlog of %d", len(turn), backlog)
	}
}

func TestABacklogDrainsInOrderAndFreesItsRoom(t *testing.T) {
	b := newInbox()
	backlog := fill(t, b)
	var next uint64
	for len(b.ready) > 0 {
		<-b.ready
		for _, in := range b.take(nil) {
			if in.request.Id != next {
				t.Fatalf("got request %d, want %d", in.request.Id, next)
			}
			next++
		}
	}
	if next != backlog {
		t.Errorf("the loop was woken for %d of %d requests", next, backlog)
	}
	if err := b.put(t.Context(), appends, input{}, 1<<30); err != nil {
		t.Errorf("an empty inbox must take an input of any size: %v", err)
	}
}
