package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func wantError(t *testing.T, err error, want ...error) {
	t.Helper()
	for _, target := range want {
		if !errors.Is(err, target) {
			t.Errorf("got %v, want %v", err, target)
		}
	}
}

func payloads(events []client.Event) (all []string) {
	for _, e := range events {
		all = append(all, string(e.Data))
	}
	return all
}

func readAll(ctx context.Context, c *client.Client, stream string, o client.ReadOptions) (all []client.Event) {
	for {
		page := must(c.Read(ctx, stream, o))
		all, o.After = append(all, page.Events...), page.Cursor()
		if !page.More {
			return all
		}
	}
}

func TestPipelinedAppendsKeepTheirOrderWhenTheWriterLeaves(t *testing.T) {
	cluster := ownCluster(t, time.Hour)
	ctx, c := connect(t, client.Config{Addrs: cluster.addrs[:1], MaxPendingBytes: 1 << 20})
	watcher := must(c.WatchStream(ctx, "orders", client.WatchOptions{}))

	const count = 10000
	acks := make([]client.Ack, count)
	var work sync.WaitGroup
	var payload []byte // Reused, as a caller may.
	for i := range count {
		if i == count/2 {
			work.Go(cluster.stop[writerOf(ctx, c, "orders")])
		}
		work.Add(1)
		payload = strconv.AppendInt(payload[:0], int64(i), 10)
		err := c.AppendAsync(ctx, "orders", func(ack client.Ack, err error) {
			defer work.Done()
			wantError(t, err, nil)
			acks[i] = ack
		}, payload)
		if err != nil {
			t.Fatal(err)
		}
	}
	work.Wait()

	stored := readAll(ctx, c, "orders", client.ReadOptions{})
	if len(stored) != count {
		t.Fatalf("read back %d events, want %d", len(stored), count)
	}
	for i, ack := range acks {
		for _, e := range []client.Event{stored[i], next(ctx, watcher)} {
			if string(e.Data) != strconv.Itoa(i) || e.Offset != ack.Offset || e.Epoch != ack.Epoch {
				t.Fatalf("append %d was acknowledged as %+v, and came back as %+v", i, ack, e)
			}
		}
	}
}

func TestAConditionalAppendNeedsTheStreamsLastCursor(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	stream := newName()
	first := must(c.AppendIf(ctx, stream, "", []byte("a"), []byte("b")))
	_, err := c.AppendIf(ctx, stream, "", []byte("x"))
	wantError(t, err, client.ErrRefused, client.ErrConflict)
	must(c.AppendIf(ctx, stream, first.Cursor(), []byte("c")))
	_, err = c.AppendIf(ctx, stream, first.Cursor(), []byte("x"))
	wantError(t, err, client.ErrRefused, client.ErrConflict)

	last := must(c.ReadLast(ctx, stream, 1, 0)).Events[0]
	must(c.AppendIf(ctx, stream, last.Cursor(), nil))
	for n, want := range map[int][]string{2: {"c", ""}, 100: {"a", "b", "c", ""}} {
		if got := payloads(must(c.ReadLast(ctx, stream, n, 0)).Events); !slices.Equal(got, want) {
			t.Errorf("the last %d are %q, want %q", n, got, want)
		}
	}
	got := payloads(readAll(ctx, c, stream, client.ReadOptions{After: first.Cursor(), Limit: 1}))
	if want := []string{"c", ""}; !slices.Equal(got, want) {
		t.Errorf("after the first batch come %q, want %q", got, want)
	}
}

func TestTheLastEventsCanSpanPages(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	stream := newName()
	for i := range 8 {
		must(c.Append(ctx, stream, slices.Repeat([]byte{byte(i)}, 1<<20)))
	}
	events := must(c.ReadLast(ctx, stream, 7, 0)).Events
	if len(events) != 7 || events[0].Data[0] != 1 || events[6].Data[0] != 7 {
		t.Errorf("got %d events, from %d", len(events), events[0].Data[0])
	}
}

func TestBadInputIsRefused(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	for name, call := range map[string]func() (client.Ack, error){
		"name":      func() (client.Ack, error) { return c.Append(ctx, "two words", nil) },
		"no events": func() (client.Ack, error) { return c.Append(ctx, "s") },
		"size":      func() (client.Ack, error) { return c.Append(ctx, "s", make([]byte, 1<<20+1)) },
		"TTL": func() (client.Ack, error) {
			return c.RegisterOnce(ctx, client.Instance{Service: "s", Name: "i", TTL: 1}, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := call()
			wantError(t, err, client.ErrRefused, client.ErrInvalid)
		})
	}
	_, err := c.ReadShard(ctx, testShards, client.ReadOptions{})
	wantError(t, err, client.ErrInvalid)
	_, err = c.WatchShard(ctx, 0, client.WatchOptions{After: client.Cluster{ID: 1}.CursorAt(0, 0)})
	wantError(t, err, client.ErrBadCursor)
}

func TestATrimmedReadSaysWhereHistoryBegins(t *testing.T) {
	ctx, c := connect(t, client.Config{Addrs: ownCluster(t, time.Second).addrs})
	first := must(c.Append(ctx, "orders", []byte("a")))
	var gap *client.GapError
	for {
		must(c.Append(ctx, "orders", []byte("b")))
		if _, err := c.Read(ctx, "orders", client.ReadOptions{After: first.Cursor()}); errors.As(err, &gap) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	wantError(t, gap, client.ErrTrimmed)
	e := next(ctx, must(c.WatchStream(ctx, "orders", client.WatchOptions{After: first.Cursor()})))
	if e.Type != client.Resync || e.Offset < gap.Next {
		t.Errorf("history begins at %d, and a watch from before that began with %+v", gap.Next, e)
	}
	// It is a place in the log, from which a watch of the registry would lack its snapshot.
	_, err := c.WatchService(ctx, "orders", client.WatchOptions{After: gap.Resume})
	wantError(t, err, client.ErrBadCursor)
}

func TestAShardsReadStopsAtItsLimitWithinABatch(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	ack := must(c.Append(ctx, newName(), []byte("a"), []byte("b"), []byte("c"), []byte("d")))
	after := must(c.Cluster(ctx)).CursorAt(ack.Shard, ack.Offset)
	for _, want := range [][]string{{"a", "b"}, {"c", "d"}} {
		page := must(c.ReadShard(ctx, ack.Shard, client.ReadOptions{After: after, Limit: 2}))
		if got := payloads(page.Events); !slices.Equal(got, want) || want[0] == "a" && !page.More {
			t.Fatalf("read %q, want %q; more is %v", got, want, page.More)
		}
		after = page.Cursor()
	}
}

func TestAWriterThatCannotBeReachedIsReachedThroughAnotherNode(t *testing.T) {
	t.Parallel()
	var wall firewall
	ctx, c := connect(t, client.Config{Dial: wall.dial})
	stream := newName()
	must(c.Append(ctx, stream, []byte("direct")))
	wall.blocked.Store(writerOf(ctx, c, stream), true)
	must(c.Append(ctx, stream, []byte("forwarded")))
	if events := readAll(ctx, c, stream, client.ReadOptions{}); len(events) != 2 {
		t.Errorf("stored %q", payloads(events))
	}
}

func TestWithNoAnswersCallersAreHeldBackAndNothingHangs(t *testing.T) {
	var wall firewall
	ctx, c := connect(t, client.Config{Dial: wall.dial, MaxPendingBytes: 1 << 10})
	stream := newName()
	must(c.Append(ctx, stream, nil))
	for _, addr := range nodes {
		wall.blocked.Store(addr, true)
	}
	ended := make(chan error, 1)
	wantError(t, c.AppendAsync(ctx, stream, func(_ client.Ack, err error) { ended <- err }, make([]byte, 1<<10)), nil)

	short, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	_, err := c.Append(short, stream, nil)
	wantError(t, err, client.ErrRefused, context.DeadlineExceeded)

	c.Close()
	wantError(t, <-ended, client.ErrOutcomeUnknown, client.ErrClosed)
	_, err = c.Append(ctx, stream, nil)
	wantError(t, err, client.ErrRefused, client.ErrClosed)
}

func BenchmarkAppendAsync(b *testing.B) {
	c := must(client.New(client.Config{Addrs: nodes}))
	defer c.Close()
	ctx, payload, stream := context.Background(), make([]byte, 346), newName()
	must(c.Append(ctx, stream, payload))
	var pending sync.WaitGroup
	done := func(_ client.Ack, err error) {
		if err != nil {
			b.Error(err)
		}
		pending.Done()
	}
	b.ResetTimer()
	for range b.N {
		pending.Add(1)
		if err := c.AppendAsync(ctx, stream, done, payload); err != nil {
			b.Fatal(err)
		}
	}
	pending.Wait()
}

func TestAnUnsentWriteWithAKeyIsRefusedOnlyIfItIsInvalid(t *testing.T) {
	c, err := client.New(client.Config{Addrs: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
	options := client.AppendOptions{IdempotencyKey: "k"}
	if _, err := c.AppendWith(t.Context(), "orders", options, []byte("x")); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("an append on a closed client: %v", err)
	}
	in := client.Instance{Service: "web", Name: "1"}
	if _, err := c.RegisterWith(t.Context(), in, client.RegisterOptions{IdempotencyKey: "k"}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a registration on a closed client: %v", err)
	}
	if _, err := c.AppendWith(t.Context(), "no spaces", options, []byte("x")); !errors.Is(err, client.ErrRefused) {
		t.Errorf("an append with a bad name: %v", err)
	}
}
