package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestAMemberThatDrainsFinishesItsTaskAndPassesOnTheRest(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	began, finish, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	must(c.Append(ctx, name+"long", []byte("long"), []byte("next")))
	stop := consume(ctx, t, c, name, client.ConsumeOptions{Drain: time.Hour}, func(ctx context.Context, e client.Event) error {
		close(began)
		<-client.Draining(ctx)
		<-finish
		return ctx.Err()
	})
	<-began
	go func() {
		defer close(stopped)
		stop()
	}()
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	for i := range 10 {
		must(c.Append(ctx, fmt.Sprint(name, i), []byte("short")))
		must(m.Next(ctx, 1)).Ack()
	}
	close(finish)
	<-stopped
	if e := must(m.Next(ctx, 1)).Events[0]; string(e.Data) != "next" {
		t.Errorf("after the drain came %q", e.Data)
	}
}

func TestAHandlerThatOutlastsTheDrainIsInterruptedWithoutBlame(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, began := newName(), make(chan struct{})
	must(c.Append(ctx, name, []byte("endless")))
	stop := consume(ctx, t, c, name, client.ConsumeOptions{Drain: 50 * time.Millisecond}, func(ctx context.Context, _ client.Event) error {
		close(began)
		if <-ctx.Done(); !errors.Is(context.Cause(ctx), context.Canceled) {
			t.Errorf("the cause is %v", context.Cause(ctx))
		}
		return errors.New("interrupted")
	})
	<-began
	stop()
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	if e := must(m.Next(ctx, 1)).Events[0]; e.Attempt != 1 {
		t.Errorf("it comes again as attempt %d", e.Attempt)
	}
}

func TestAHandlerSeesItsAttemptAndChoosesItsPause(t *testing.T) {
	t.Parallel()
	const pause = time.Second
	ctx, c := connect(t, client.Config{})
	name, waited := newName(), make(chan time.Duration, 1)
	must(c.Append(ctx, name, []byte("later")))
	var failedAt time.Time
	defer consume(ctx, t, c, name, client.ConsumeOptions{}, func(_ context.Context, e client.Event) error {
		if e.Attempt == 1 {
			failedAt = time.Now()
			return fmt.Errorf("wrapped: %w", client.RetryAfter(pause, nil))
		}
		waited <- time.Since(failedAt)
		return nil
	})()
	if got := <-waited; got < pause {
		t.Errorf("the retry came after %v", got)
	}
}

func TestPendingSaysWhichStreamsRunWaitAndFail(t *testing.T) {
	t.Parallel()
	const waiting = 100
	ctx, c := connect(t, client.Config{})
	name := newName()
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	must(c.Append(ctx, name+"failing", nil))
	must(m.Next(ctx, 1)).Fail(0, client.RetryAfter(time.Hour, errors.New("no such customer")))
	must(c.Append(ctx, name+"running", nil))
	must(m.Next(ctx, 1))
	for i := range waiting {
		must(c.Append(ctx, fmt.Sprint(name, i), nil))
	}
	want := map[string]int{"FAILING 1 no such customer": 1, "RUNNING 1 ": 1, "WAITING 0 ": waiting}
	for got := map[string]int{}; !maps.Equal(got, want); time.Sleep(20 * time.Millisecond) {
		streams, err := c.Pending(ctx, name)
		if err != nil {
			t.Fatalf("the streams are %v: %v", got, err)
		}
		clear(got)
		for _, s := range streams {
			if s.Member == m.Name() {
				got[fmt.Sprint(s.State, " ", s.Attempts, " ", s.LastError)]++
			}
		}
	}
}
