package play

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/rivals/system"
)

// A Feature is played alone. It takes only the workload's machines and appends, with their rate, sizes and skew.
type Feature string

const (
	// Groups has two thirds of the machines consume the appends, as one group.
	Groups Feature = "groups"
	// Values turns each append into a put of the stream's name, and a get of it at the same time.
	Values Feature = "values"
	// Locks turns each append into taking the lock with the stream's name, and releasing it. Both are timed together.
	Locks Feature = "locks"
)

// startFeature returns when the system is ready for the feature's requests.
func (r *run) startFeature(ctx context.Context) error {
	_, consumes := r.machines[0].Client.(system.Consumer)
	_, coordinates := r.machines[0].Client.(system.Coordinator)
	switch {
	case r.feature == "", (r.feature == Values || r.feature == Locks) && coordinates:
		return nil
	case r.feature != Groups || !consumes:
		return fmt.Errorf("%s has no %s", r.system.Name(), r.feature)
	}
	for i := range r.audience {
		r.audience[i]++
	}
	return inParallel(max(len(r.machines)*2/3, 1), func(i int) error {
		m := r.machines[i]
		return m.Client.(system.Consumer).Consume(ctx, i, r.noteDelivery(m, history.Event))
	})
}

func (r *run) noteDelivery(m *machine, kind history.Kind) func([]byte) {
	return func(payload []byte) {
		m.add(note{op: history.Entry, kind: kind, due: readStamp(payload), got: r.clock.Now()})
	}
}

// write makes what one of the workload's appends has become.
func (r *run) write(ctx context.Context, m *machine, stream int, payload []byte, due time.Duration) {
	c, _ := m.Client.(system.Coordinator)
	timed := func(op history.Op, call func() error) {
		sent := r.clock.Now()
		r.answered(m, note{op: op, due: due, sent: sent, failed: call() != nil})
	}
	switch r.feature {
	case Values:
		r.expectAnswer()
		go timed(history.Write, func() error { return c.Put(ctx, streamName(stream), payload) })
		go timed(history.Lookup, func() error {
			_, err := c.Get(ctx, streamName(stream))
			return err
		})
	case Locks:
		go timed(history.Write, func() error {
			unlock, err := c.Lock(ctx, streamName(stream))
			if err != nil {
				return err
			}
			return unlock(ctx)
		})
	default:
		r.append(ctx, m, stream, payload, due)
	}
}
