// Package sweep measures what the cluster's reactions to late nodes cost, on simulated
// machines that are busy, uneven or noisy. Compare plays many short runs beside a
// control that hardly reacts, and Noisy plays a few long ones.
//
// It looks only at what clients and the map show, so it suits any rule of health. It
// leaves the promises to package scenario, and runs without their checkers.
package sweep

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

const (
	// shards is shared evenly by 3, 5 or 9 nodes.
	shards  = 45
	clients = 4
	// lightRate is two appends a second for each shard.
	lightRate = 2 * shards

	shortestStall, longestStall = 70 * time.Millisecond, 300 * time.Millisecond
)

// A world is a cluster with its clients and its noise. These have random sources of their
// own, so a seed gives the same arrivals and stalls whatever the cluster does.
type world struct {
	*sim.Cluster
	seed    uint64
	zones   int
	clients []*sim.Client
	streams [shards]string
	// pauses counts the reasons that each node has to be paused.
	pauses map[*sim.Node]int
	// idle ends the arrivals.
	idle bool

	// measuring is where an append that starts now is counted, or nil.
	measuring  *figures
	unanswered int
}

func newWorld(config sim.Config) *world {
	config.Shards, config.Retention = shards, 24*time.Hour
	w := &world{Cluster: sim.New(panicker{}, config), seed: config.Seed, zones: config.Zones, pauses: map[*sim.Node]int{}}
	w.WaivePromises()
	for range clients {
		w.clients = append(w.clients, w.NewClient())
	}
	for shard := range record.ShardID(shards) {
		w.streams[shard] = w.NameIn(shard)
	}
	w.Every(time.Minute, func() { w.Forget(time.Minute) })
	w.Every(sampleEvery, w.sample)
	return w
}

// source returns the random source of the arrivals, for 0, or of one node's stalls.
func (w *world) source(index int) *rand.Rand {
	return rand.New(rand.NewPCG(^w.seed, uint64(index)))
}

func exponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// startLoad begins appends to random shards, at a rate that doesn't depend on their answers.
func (w *world) startLoad(perSecond float64) {
	random, gap := w.source(0), time.Duration(float64(time.Second)/perSecond)
	var arrive func()
	arrive = func() {
		if !w.idle {
			w.append(w.clients[random.IntN(clients)], w.streams[random.IntN(shards)], w.measuring)
			w.After(exponential(random, gap), arrive)
		}
	}
	arrive()
}

// append starts an append, and counts it in f unless that is nil.
func (w *world) append(client *sim.Client, stream string, f *figures) {
	began := w.Now()
	w.unanswered++
	client.Append(stream, "event").Then = func(op *sim.Op) {
		w.unanswered--
		if f == nil {
			return
		}
		f.waits = append(f.waits, w.Now()-began)
		if op.Err != nil {
			f.failed++
		}
	}
}

// drain ends the arrivals, and waits until every append has been answered or has failed.
func (w *world) drain() {
	w.idle = true
	w.RunUntil(sim.Patience, func() bool { return w.unanswered == 0 })
}

// startNoise has each node stall at random times, on average gap apart.
func (w *world) startNoise(gap time.Duration) {
	for i, n := range w.Nodes {
		random := w.source(1 + i)
		var stall func()
		stall = func() {
			length := shortestStall + time.Duration(random.Int64N(int64(longestStall-shortestStall)))
			w.pause(n, length)
			w.After(length+exponential(random, gap), stall)
		}
		w.After(exponential(random, gap), stall)
	}
}

// pause freezes a node for a while. Pauses may overlap.
func (w *world) pause(n *sim.Node, length time.Duration) {
	w.pauses[n]++
	n.Pause()
	w.After(length, func() {
		w.pauses[n]--
		if w.pauses[n] == 0 {
			n.Resume()
		}
	})
}

// A panicker stands in for testing.T. Its failure ends one run: see inParallel.
type (
	panicker struct{}
	failure  struct{ error }
)

func (panicker) Helper()                           {}
func (panicker) Fatalf(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// inParallel plays runs on every core, and returns the failures of the simulator.
func inParallel(runs []func()) error {
	errs, cores := make([]error, len(runs)), make(chan struct{}, runtime.GOMAXPROCS(0))
	var running sync.WaitGroup
	for i, run := range runs {
		cores <- struct{}{}
		running.Go(func() {
			errs[i] = try(run)
			<-cores
		})
	}
	running.Wait()
	return errors.Join(errs...)
}

func try(run func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case failure:
			err = r.error
		default:
			panic(r)
		}
	}()
	run()
	return nil
}
