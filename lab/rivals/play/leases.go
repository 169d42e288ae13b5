package play

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/rivals/system"
)

// A holder keeps one of a group's live registrations, and replaces it when it ends.
type holder struct {
	*run
	number   int
	machine  *machine
	group    *workload.Group
	services *draw.Zipf
	rand     *rand.Rand

	lease         system.Lease
	registrations int
}

// startLeases returns when every holder has registered.
func (r *run) startLeases(ctx context.Context) error {
	var holders []*holder
	for _, group := range r.workload.Registrations {
		services := draw.NewZipf(group.Services, group.Zipf)
		for range group.Live {
			n := len(holders)
			holders = append(holders, &holder{
				run: r, number: n, machine: r.machines[n%len(r.machines)],
				group: &group, services: services, rand: r.random(drawsOfLeases, n),
			})
		}
	}
	return inParallel(len(holders), func(i int) error {
		if err := holders[i].register(ctx, r.clock.Now()); err != nil {
			return err
		}
		r.tasks.Go(func() { holders[i].hold(ctx) })
		return nil
	})
}

func (h *holder) register(ctx context.Context, due time.Duration) (err error) {
	h.registrations++
	service := system.Service{Group: h.group.Name, Index: h.services.Draw(h.rand)}
	meta := []byte(draw.Text(h.rand, max(draw.Size(h.rand, h.group.Size), stampBytes)))
	instance := fmt.Sprintf("h%d-%d", h.number, h.registrations)
	h.lease, err = h.machine.Register(ctx, service, instance, stamp(meta, due), h.group.TTL.D())
	return err
}

// hold keeps a registration live until ctx ends.
func (h *holder) hold(ctx context.Context) {
	every := h.group.RenewEvery.D()
	// The first leases start close together, but should renew evenly spread.
	for first := time.Duration(h.rand.Int64N(int64(every))); ctx.Err() == nil; first = every {
		h.renewUntilOver(ctx, h.clock.Now()+first)
		for due := h.clock.Now(); h.register(ctx, due) != nil; {
			if !h.clock.SleepUntil(ctx, h.clock.Now()+pollEvery) {
				return
			}
		}
	}
}

// renewUntilOver returns when the lease is lost or its lifetime is over, or ctx ends.
func (h *holder) renewUntilOver(ctx context.Context, due time.Duration) {
	ends := history.Never
	if h.group.Lifetime > 0 {
		ends = h.clock.Now() + draw.Gap(h.rand, 1/h.group.Lifetime.D().Seconds())
	}
	for every := h.group.RenewEvery.D(); due < ends; due += every * (1 + (h.clock.Now()-due)/every) {
		if !h.clock.SleepUntil(ctx, due) {
			return
		}
		sent := h.clock.Now()
		err := h.lease.Renew(ctx)
		lost := errors.Is(err, system.ErrNoLease)
		h.machine.add(note{op: history.Renewal, due: due, sent: sent, got: h.clock.Now(), failed: err != nil && !lost})
		if lost {
			h.leasesLost.Add(1)
			return
		}
	}
	if h.clock.SleepUntil(ctx, ends) && h.rand.Float64() >= h.group.Abandon {
		_ = h.lease.Deregister(ctx) // If this fails, the lease expires.
	}
}
