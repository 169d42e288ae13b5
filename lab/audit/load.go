package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
)

const (
	clientCount  = 6
	streams      = 96 // Each has one producer, which pipelines.
	ledgers      = 4  // Streams that take only conditional appends, from rivals.
	services     = 32
	holders      = 192
	timerKeepers = 48

	callTimeout = 10 * time.Second
	// settleLimit bounds each wait for a cluster whose faults have healed.
	settleLimit = 2 * time.Minute
)

// A load is the clients of one run. Their calls are never cancelled, so that each
// ends with the cluster's own answer or at its deadline.
type load struct {
	*recorder
	clients []*client.Client
	cluster client.Cluster
	running context.Context // Ends when no new work should start.
	ids     atomic.Uint64
	work    sync.WaitGroup
}

// drive loads a cluster until ctx ends, then reads everything back.
func drive(ctx context.Context, rec *recorder, config client.Config, rate int, retention time.Duration) error {
	l := &load{recorder: rec, running: ctx}
	config.Timeout = callTimeout
	for range clientCount {
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		if l.cluster, err = c.Cluster(ctx); err != nil {
			return fmt.Errorf("connect: %w", err)
		}
		l.clients = append(l.clients, c)
	}
	l.finish(op{Kind: kindCluster, Retention: retention, Start: rec.start}, nil)

	if err := l.startGRPC(config); err != nil {
		return err
	}
	watchers := l.startWatchers()
	for i, c := range l.clients {
		l.work.Go(func() { l.produce(c, i, rate/clientCount) })
		l.repeat(20*time.Millisecond, func() { l.appendIf(c) })
		l.repeat(30*time.Millisecond, func() { l.read(c) })
		l.repeat(20*time.Millisecond, func() { l.lookUp(c) })
		l.repeat(2*time.Second, func() { l.glance(c) })
		l.repeat(300*time.Millisecond, func() { l.contend(c) })
		l.work.Go(func() { l.view(c) })
		l.work.Go(func() { l.bookmark(i) })
	}
	for i := range holders {
		l.repeat(time.Second, func() { l.hold(i) })
	}
	for range timerKeepers {
		l.repeat(100*time.Millisecond, l.keepTimer)
	}
	if config.TLS != nil {
		l.work.Go(func() { l.host(config) })
	}
	probing, stopProbes := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	for i := range services {
		probes.Go(func() { l.probe(probing, serviceName(i)) })
		probes.Go(func() { l.listenForWarnings(probing, serviceName(i)) })
	}
	l.work.Wait()

	log.Print("the load has ended; waiting for the last leases to expire")
	l.awaitEmptyRegistry()
	stopProbes()
	probes.Wait()
	ends, err := l.readBack()
	watchers.stopAt(ends)
	return err
}

// repeat calls step until the load ends, with random pauses of about the given length.
func (l *load) repeat(pause time.Duration, step func()) {
	l.work.Go(func() {
		for sleep(l.running, rand.N(2*pause)) {
			step()
		}
	})
}

func (l *load) newID() string { return fmt.Sprint("w", l.ids.Add(1)) }

func (l *load) anyClient() *client.Client { return l.clients[rand.N(len(l.clients))] }

func streamName(i int) string  { return fmt.Sprint("stream/", i) }
func serviceName(i int) string { return fmt.Sprintf("service/%d/%d", i%2, i) }

func oneIn(n int) bool { return rand.N(n) == 0 }

// anyStaleness returns a bound for a read. Half of them are linearizable.
func anyStaleness() time.Duration {
	return []time.Duration{0, 0, 200 * time.Millisecond, 5 * time.Second}[rand.N(4)]
}

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
