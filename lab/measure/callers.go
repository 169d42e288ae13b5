package main

import (
	"context"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
)

// callers measures closed loops, whose rate is set by the wait for each answer.
// The bench can't, since it sends on a schedule.
func callers(ctx context.Context) error {
	r, err := startRig(ctx, 3, 256)
	if err != nil {
		return err
	}
	defer r.close()
	for _, shape := range []struct{ clients, callers int }{{4, 4}, {8, 8}, {16, 16}, {4, 64}, {8, 64}, {64, 64}, {8, 256}, {64, 256}} {
		if err := r.closedLoops(ctx, shape.clients, shape.callers); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) closedLoops(ctx context.Context, clients, callers int) error {
	const warmup, period = 500 * time.Millisecond, 1500 * time.Millisecond
	var all []*client.Client
	for range clients {
		c, err := client.New(client.Config{Addrs: r.cluster.Addrs()})
		if err != nil {
			return err
		}
		defer c.Close()
		all = append(all, c)
	}
	var group errgroup.Group
	var answers atomic.Int64
	event, end := make([]byte, 256), time.Now().Add(warmup+period)
	for caller := range callers {
		group.Go(func() error {
			for i := 0; time.Now().Before(end); i++ {
				if _, err := all[caller%clients].Append(ctx, fmt.Sprint("stream-", caller, "-", i%64), event); err != nil {
					return err
				}
				if time.Until(end) < period {
					answers.Add(1)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	log.Printf("%d callers on %d clients: %.0f appends a second", callers, clients, float64(answers.Load())/period.Seconds())
	return nil
}
