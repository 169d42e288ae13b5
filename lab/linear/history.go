package linear

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harborline/tideline/client"
)

const (
	registers = 4 // Of each kind: few, so that clients collide.
	instance  = "lock"
	// ttl outlasts any run, since the model has no expiry.
	ttl = 12 * time.Hour
)

// A History is the calls of several clients that race for a few registers. The
// cluster must retain all of them.
type History struct {
	began     time.Time
	disksFill bool

	mu  sync.Mutex
	ops []porcupine.Operation
	// noRoom has the appends that a full disk refused. None may be in the log.
	noRoom []step
	err    error
}

// Record races the clients until ctx ends. If disksFill, an append may be refused for
// want of room. Otherwise that is an error, as it always is for the registry.
func Record(ctx context.Context, clients []*client.Client, disksFill bool) *History {
	h := &History{began: time.Now(), disksFill: disksFill}
	var wg sync.WaitGroup
	for id, c := range clients {
		for i := range registers {
			for _, kind := range []string{"stream", "service"} {
				r := &racer{history: h, client: c, id: id, register: fmt.Sprint(kind, "/", i)}
				turn := r.appendIf
				if kind == "service" {
					turn = r.lockOrUnlock
				}
				wg.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(rand.N(40 * time.Millisecond)) {
						turn(ctx)
					}
				})
			}
		}
	}
	wg.Wait()
	return h
}

func (h *History) now() int64 { return int64(time.Since(h.began)) }

// A racer is one client's calls on one register, and what it last knew of it.
type racer struct {
	history  *History
	client   *client.Client
	id       int
	register string
	writes   int

	value       string
	cursor      client.Cursor // Of a stream's value.
	incarnation uint64        // Of an instance's.
}

// call times do, which returns what it learned, and records it.
func (r *racer) call(ctx context.Context, do func(context.Context) (step, error)) {
	// Half the calls give up during a failover, to leave writes of unknown outcome about.
	ctx, cancel := context.WithTimeout(ctx, []time.Duration{150 * time.Millisecond, 20 * time.Second}[rand.IntN(2)])
	defer cancel()
	h := r.history
	called := h.now()
	s, err := do(ctx)
	returned := h.now()

	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrNoLease), errors.Is(err, client.ErrReplaced):
		s.result = conflict
	case errors.Is(err, client.ErrOutcomeUnknown):
		s.result = unknown
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return // A read, or a write that was refused.
	case errors.Is(err, client.ErrFull) && h.disksFill && strings.HasPrefix(r.register, "stream/"):
		h.noRoom = append(h.noRoom, s)
		return
	case err != nil:
		h.err = fmt.Errorf("%s: %w", r.register, err)
		return
	}
	h.ops = append(h.ops, porcupine.Operation{ClientId: r.id, Input: s, Call: called, Return: returned})
}

func (r *racer) newValue() string {
	r.writes++
	return fmt.Sprintf("%d.%d", r.id, r.writes)
}

func (r *racer) appendIf(ctx context.Context) {
	r.call(ctx, r.readStream)
	r.call(ctx, func(ctx context.Context) (step, error) {
		c := change{r.register, r.value, r.newValue()}
		_, err := r.client.AppendIf(ctx, r.register, r.cursor, []byte(c.to))
		return step{c, swapped}, err
	})
}

func (r *racer) readStream(ctx context.Context) (step, error) {
	page, err := r.client.ReadLast(ctx, r.register, 1, 0)
	if err == nil {
		r.value, r.cursor = "", ""
		for _, e := range page.Events {
			r.value, r.cursor = string(e.Data), e.Cursor()
		}
	}
	return step{change{register: r.register, from: r.value}, observed}, err
}

func (r *racer) lockOrUnlock(ctx context.Context) {
	r.call(ctx, r.readService)
	r.call(ctx, func(ctx context.Context) (step, error) {
		if r.value != "" && rand.IntN(2) == 0 {
			_, err := r.client.Deregister(ctx, r.register, instance, r.incarnation)
			return step{change{r.register, r.value, ""}, swapped}, err
		}
		c := change{r.register, "", r.newValue()}
		_, err := r.client.RegisterOnce(ctx, client.Instance{
			Service: r.register, Name: instance, Endpoint: "127.0.0.1:1", Meta: map[string]string{"holder": c.to}, TTL: ttl,
		}, true)
		return step{c, swapped}, err
	})
}

func (r *racer) readService(ctx context.Context) (step, error) {
	listing, err := r.client.Discover(ctx, r.register, client.DiscoverOptions{})
	if err == nil {
		r.value = ""
		for _, in := range listing.Instances {
			r.value, r.incarnation = in.Meta["holder"], in.Incarnation
		}
	}
	return step{change{register: r.register, from: r.value}, observed}, err
}
