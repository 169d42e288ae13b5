package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
)

const (
	services         = 1000
	instancesEach    = 20
	endedInstances   = 1_000_000
	renewalsPerEnded = 10
	churners         = 2000
)

func churn(ctx context.Context) error {
	r, err := startRig(ctx, 5, 256)
	if err != nil {
		return err
	}
	defer r.close()
	err = inParallel(ctx, services*instancesEach, churners, func(ctx context.Context, i int) error {
		_, err := r.client.RegisterOnce(ctx, instance("steady", i), false)
		return err
	})
	if err != nil {
		return err
	}
	if err := r.registryCosts(ctx); err != nil {
		return err
	}

	// The churn is in the very services that are measured.
	began := time.Now()
	err = inParallel(ctx, endedInstances, churners, func(ctx context.Context, i int) error {
		return r.liveBriefly(ctx, instance("brief", i))
	})
	if err != nil {
		return err
	}
	log.Printf("%d registrations were each renewed %d times and ended, in %v", endedInstances, renewalsPerEnded, time.Since(began).Round(time.Second))
	return r.registryCosts(ctx)
}

func serviceName(i int) string { return fmt.Sprint("service/", i%services) }

func instance(kind string, i int) client.Instance {
	return client.Instance{
		Service: serviceName(i), Name: fmt.Sprint(kind, i), TTL: time.Hour,
		Meta: map[string]string{"data": strings.Repeat("x", 200)},
	}
}

func (r *rig) liveBriefly(ctx context.Context, in client.Instance) error {
	ack, err := r.client.RegisterOnce(ctx, in, false)
	if err != nil {
		return err
	}
	for range renewalsPerEnded {
		if err := r.client.Renew(ctx, in.Service, in.Name, ack.Incarnation()); err != nil {
			return err
		}
	}
	_, err = r.client.Deregister(ctx, in.Service, in.Name, ack.Incarnation())
	return err
}

func (r *rig) registryCosts(ctx context.Context) error {
	err := sample("look-up", services, 0, func(i int) error {
		listing, err := r.client.Discover(ctx, serviceName(i), client.DiscoverOptions{})
		if err == nil && len(listing.Instances) != instancesEach {
			return fmt.Errorf("%s has %d instances", serviceName(i), len(listing.Instances))
		}
		return err
	})
	if err != nil {
		return err
	}
	err = sample("new watch, until its snapshot", services, 0, func(i int) error {
		w, err := r.client.WatchService(ctx, serviceName(i), client.WatchOptions{})
		if err != nil {
			return err
		}
		defer w.Close()
		_, err = w.Next(ctx)
		return err
	})
	if err != nil {
		return err
	}
	for _, n := range r.cluster.Nodes()[:3] {
		if err := r.restart(ctx, n); err != nil {
			return err
		}
	}
	if err := r.restart(ctx, r.cluster.Nodes()...); err != nil {
		return err
	}
	usage := r.cluster.Usage()
	log.Printf("in all, %d MB of memory and %d MB of disk", usage.RSS/1e6, usage.Disk/1e6)
	return nil
}

// inParallel calls do for each i below n, in order, from several goroutines.
func inParallel(ctx context.Context, n, goroutines int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range goroutines {
		group.Go(func() error {
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				if err := do(ctx, i-1); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
