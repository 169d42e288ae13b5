package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

func TestALockGoesToThoseWhoWaitInTheOrderOfTheirArrival(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	untilQueued := func(n int) {
		for state, err := range c.WatchLockState(ctx, name) {
			if len(must(state, err).Queue) == n {
				return
			}
		}
	}
	first := must(c.Lock(ctx, name, client.LockOptions{}))
	impatient, giveUp := context.WithCancel(ctx)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		if _, err := c.Lock(impatient, name, client.LockOptions{}); !errors.Is(err, context.Canceled) {
			t.Errorf("the one that gave up got %v", err)
		}
	})
	leaders := make(chan string, 3)
	for i := range cap(leaders) {
		untilQueued(2 + i)
		waiting.Go(func() {
			l := must(c.Lock(ctx, name, client.LockOptions{Value: fmt.Sprint(i)}))
			if leader := must(c.LockQueue(ctx, name))[0]; leader.Token == l.Token() && first.Context().Err() != nil {
				leaders <- leader.Value
			}
			must(0, l.Unlock(ctx))
		})
	}
	untilQueued(2 + cap(leaders))
	giveUp()
	untilQueued(1 + cap(leaders))
	must(0, first.Unlock(ctx))
	waiting.Wait()
	if close(leaders); !slices.Equal([]string{<-leaders, <-leaders, <-leaders}, []string{"0", "1", "2"}) {
		t.Error("they held it out of turn")
	}
}

func TestALockPassesOnFromAHolderThatDies(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	_, doomed := connect(t, client.Config{})
	name := newName()
	old := must(doomed.Lock(ctx, name, client.LockOptions{TTL: time.Second}))
	doomed.Close()
	l := must(c.Lock(ctx, name, client.LockOptions{}))
	if until := old.LeaseStatus().Until; time.Now().Before(until) || old.Context().Err() == nil {
		t.Errorf("it passed on while the holder could count on it, until %v", until)
	}
	must(c.Put(ctx, name, nil, client.PutOptions{Fence: l.Fence()}))
	if _, err := c.Put(ctx, name, []byte("late"), client.PutOptions{Fence: old.Fence()}); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the former holder's write got %v", err)
	}
}

func TestTheWriterRefusesARenewalThatStatesAnotherTTL(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	in := must(client.Contender(newName(), time.Hour, ""))
	token := must(c.RegisterOnce(ctx, in, false)).Incarnation()
	for ms, want := range map[uint32]error{0: nil, 3_600_000: nil, 5000: client.ErrConflict} {
		if err := client.OnBehalfOf(c, request.Origin{TTLMs: ms}).Renew(ctx, in.Service, in.Name, token); !errors.Is(err, want) {
			t.Errorf("%d ms got %v, want %v", ms, err, want)
		}
	}
}
