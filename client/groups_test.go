package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// consume runs a member until stop is called, which fails the test if the member did.
func consume(ctx context.Context, t *testing.T, c *client.Client, name string, o client.ConsumeOptions, handle func(context.Context, client.Event) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := c.Consume(ctx, name, name, o, handle); err != nil {
			t.Error(err)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestMembersThatComeAndGoHandleEachEventOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const streams, rounds = 20, 6
	ctx, c := connect(t, client.Config{})
	name, handled := newName(), make(chan client.Event, 2*streams*rounds)
	var stops []func()
	counts := map[string]int{}
	for round := range rounds {
		stops = append(stops, consume(ctx, t, c, name, client.ConsumeOptions{}, func(_ context.Context, e client.Event) error {
			handled <- e
			return nil
		}))
		for i := range streams {
			must(c.Append(ctx, fmt.Sprint(name, i), fmt.Append(nil, round)))
			if i == streams/2 && round >= 2 {
				stops[round-2]()
			}
		}
	}
	for range streams * rounds {
		if e := <-handled; string(e.Data) != fmt.Sprint(counts[e.Name]) {
			t.Fatalf("%s of %s came after %d events", e.Data, e.Name, counts[e.Name])
		} else {
			counts[e.Name]++
		}
	}
	for _, stop := range stops {
		stop()
	}
	if status := must(c.GroupStatus(ctx, name)); status.Lag.Events != 0 || len(status.Members) != 0 || len(handled) != 0 {
		t.Errorf("in the end, %d events were repeated and the group is %+v", len(handled), status)
	}
}

// drain returns what a group has yet to handle, which must all be of one stream.
func drain(ctx context.Context, c *client.Client, name string) string {
	var got []string
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	defer m.Leave(ctx)
	must(c.Append(ctx, name, []byte("end")))
	for !slices.Contains(got, "end") {
		b := must(m.Next(ctx, 1))
		got = append(got, string(b.Events[0].Data))
		b.Ack()
	}
	return strings.Join(got, " ")
}

func TestAGroupStartsAtTheOldestEventNowOrATime(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	for _, event := range []string{"a", "b", "c"} {
		time.Sleep(2 * time.Millisecond)
		must(c.Append(ctx, name, []byte(event)))
	}
	events := must(c.Read(ctx, name, client.ReadOptions{})).Events
	must(0, c.CreateGroup(ctx, client.Group{Name: name, Streams: name}, client.StartNow()))
	if got := drain(ctx, c, name); got != "end" {
		t.Errorf("from now it got %q", got)
	}
	for want, start := range map[string]client.Start{
		"a b c end": {}, "b c end": client.StartAt(events[1].Time), "c end": client.StartAt(events[1].Time.Add(time.Millisecond)),
	} {
		must(0, c.ResetGroup(ctx, name, start))
		if got := drain(ctx, c, name); got != want {
			t.Errorf("it got %q, want %q", got, want)
		}
	}
}

func TestAGroupWithMembersIsNeitherRedefinedNorDeleted(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name := newName()
	m := must(c.Join(ctx, name, name, client.ConsumeOptions{}))
	for _, err := range []error{
		c.ResetGroup(ctx, name, client.Start{}), c.DeleteGroup(ctx, name),
		c.CreateGroup(ctx, client.Group{Name: name, Streams: "other"}, client.Start{}),
		c.CreateGroup(ctx, client.Group{Name: name, Streams: name, ParkAfter: 3}, client.Start{}),
	} {
		if !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v, want a conflict", err)
		}
	}
	if got := must(c.Groups(ctx, name)); !slices.Equal(got, []client.Group{{Name: name, Streams: name}}) {
		t.Errorf("the groups are %v", got)
	}
	must(0, m.Leave(ctx))
	must(0, c.DeleteGroup(ctx, name))
	if _, err := c.GroupStatus(ctx, name); !errors.Is(err, client.ErrNoGroup) {
		t.Errorf("after the deletion, got %v", err)
	}
}

func TestParkedEventsAreListedRetriedAndDiscarded(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, handled := newName(), make(chan string, 3)
	var mended atomic.Bool
	first := must(c.Append(ctx, name, []byte("bad 1"), []byte("bad 2"), []byte("good")))
	stop := consume(ctx, t, c, name, client.ConsumeOptions{ParkAfter: 2}, func(_ context.Context, e client.Event) error {
		if strings.HasPrefix(string(e.Data), "bad") && !mended.Load() {
			return errors.New("no such customer")
		}
		handled <- string(e.Data)
		return nil
	})
	got, parked := <-handled, must(c.Parked(ctx, name, client.ParkedFilter{}))
	if got != "good" || len(parked) != 2 || parked[0].Offset != first.Offset || parked[0].Error != "no such customer" {
		t.Fatalf("it handled %q, and parked %v", got, parked)
	}
	mended.Store(true)
	must(c.DiscardParked(ctx, name, client.ParkedFilter{Stream: name, Offset: &first.Offset}))
	must(c.RetryParked(ctx, name, client.ParkedFilter{}))
	got = <-handled
	stop()
	if parked = must(c.Parked(ctx, name, client.ParkedFilter{})); got != "bad 2" || len(parked) != 0 {
		t.Errorf("it handled %q, and left %v", got, parked)
	}
}

func TestAHandlerThatIsInterruptedHasNotFailed(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, begun := newName(), make(chan struct{})
	must(c.Append(ctx, name, []byte("long")))
	stop := consume(ctx, t, c, name, client.ConsumeOptions{ParkAfter: 1}, func(ctx context.Context, _ client.Event) error {
		close(begun)
		<-ctx.Done()
		return ctx.Err()
	})
	<-begun
	stop()
	if got := drain(ctx, c, name); got != "long end" {
		t.Errorf("the next member got %q", got)
	}
}

func TestAHandlersPanicIsAFailureOfItsEvent(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	name, handled := newName(), make(chan struct{}, 1)
	must(c.Append(ctx, name, []byte("poison"), []byte("next")))
	defer consume(ctx, t, c, name, client.ConsumeOptions{ParkAfter: 2}, func(_ context.Context, e client.Event) error {
		if string(e.Data) == "poison" {
			panic("no such customer")
		}
		handled <- struct{}{}
		return nil
	})()
	<-handled
	if parked := must(c.Parked(ctx, name, client.ParkedFilter{})); len(parked) != 1 || parked[0].Error != "panic: no such customer" {
		t.Errorf("the parked events are %+v", parked)
	}
}
