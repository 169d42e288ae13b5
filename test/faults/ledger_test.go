//go:build linux

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
)

// An attempt is one append, as its client saw it. Its payload is unique.
type attempt struct {
	shard     uint32
	payload   string
	sent, got time.Time
	ack       client.Ack
	err       error
}

// A ledger appends to every shard without a break, and remembers what it was told.
type ledger struct {
	c    *cluster
	stop func()

	mu       sync.Mutex
	serial   int
	attempts []attempt
}

func (c *cluster) load() *ledger {
	ctx, cancel := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	l := &ledger{c: c, stop: func() { cancel(); wg.Wait() }}
	for range 2 {
		cl := c.client()
		for shard := range uint32(shards) {
			wg.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					l.append(c.ctx, cl, shard)
				}
			})
		}
	}
	c.t.Cleanup(l.stop)
	l.progress()
	return l
}

func (l *ledger) append(ctx context.Context, cl *client.Client, shard uint32) attempt {
	l.mu.Lock()
	l.serial++
	a := attempt{shard: shard, payload: fmt.Sprintf("%0200d", l.serial), sent: time.Now()}
	l.mu.Unlock()

	a.ack, a.err = cl.Append(ctx, streamOn(shard), []byte(a.payload))
	a.got = time.Now()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts = append(l.attempts, a)
	return a
}

// acked counts the appends to each shard that were sent after since and acknowledged.
func (l *ledger) acked(since time.Time) []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := make([]int, shards)
	for _, a := range l.attempts {
		if a.err == nil && a.sent.After(since) {
			counts[a.shard]++
		}
	}
	return counts
}

// progress waits until every shard has taken a few new appends.
func (l *ledger) progress() {
	l.c.t.Helper()
	since := time.Now()
	l.c.eventually("appends to every shard", func() bool { return slices.Min(l.acked(since)) >= 20 })
}

// audit stops the load, and compares the attempts with the log that a new client reads.
func (l *ledger) audit() {
	l.c.t.Helper()
	l.stop()
	t, log := l.c.t, l.readBack()
	writers := map[[2]uint64]uint64{} // Boots, by shard and epoch.
	var acked []attempt
	for _, a := range l.attempts {
		e, found := log[a.payload]
		delete(log, a.payload)
		switch {
		case errors.Is(a.err, client.ErrRefused) && found:
			t.Fatalf("an append was refused (%v), and is at offset %d of shard %d", a.err, e.Offset, e.Shard)
		case a.err != nil:
			continue
		case !found:
			t.Fatalf("an acknowledged append was lost: %+v", a.ack)
		case e.Shard != a.ack.Shard || e.Epoch != a.ack.Epoch || e.Offset != a.ack.Offset:
			t.Fatalf("an acknowledged append moved to epoch %d, offset %d: %+v", e.Epoch, e.Offset, a.ack)
		}
		epoch := [2]uint64{uint64(e.Shard), e.Epoch}
		if boot, known := writers[epoch]; known && boot != a.ack.WriterBoot {
			t.Fatalf("an epoch had two writers: %+v", a.ack)
		}
		writers[epoch] = a.ack.WriterBoot
		acked = append(acked, a)
	}
	if len(log) > 0 {
		t.Fatalf("the log has %d events that no one sent", len(log))
	}
	l.checkOrder(acked)
}

// checkOrder fails if an append lies before one that was acknowledged before it was sent.
func (l *ledger) checkOrder(acked []attempt) {
	slices.SortFunc(acked, func(a, b attempt) int { return int(a.ack.Offset - b.ack.Offset) })
	var lastSent [shards]time.Time
	for _, a := range acked {
		if a.got.Before(lastSent[a.shard]) {
			l.c.t.Fatalf("an append that was sent later lies before %+v", a.ack)
		}
		if a.sent.After(lastSent[a.shard]) {
			lastSent[a.shard] = a.sent
		}
	}
}

// readBack returns every event by its payload.
func (l *ledger) readBack() map[string]client.Event {
	cl, log := l.c.client(), map[string]client.Event{}
	for shard := range uint32(shards) {
		var epoch uint64
		for options, more := (client.ReadOptions{}), true; more; {
			page, err := cl.Read(l.c.ctx, streamOn(shard), options)
			l.c.must(err)
			for _, e := range page.Events {
				if _, twice := log[string(e.Data)]; twice || e.Epoch < epoch {
					l.c.t.Fatalf("shard %d, offset %d: a second copy (%v), or epoch %d after %d", shard, e.Offset, twice, e.Epoch, epoch)
				}
				log[string(e.Data)], epoch = e, e.Epoch
			}
			options.After, more = page.Cursor(), page.More
		}
	}
	return log
}
