// Package load plays the clients of a workload and records what they see.
//
// Each simulated machine is a real client with its own connections. The load is
// open: a few pacers (pacer.go) send each request when it falls due, whatever
// became of the earlier ones, and never wait for an answer. Each watcher is a
// goroutine, as it would be in an application (watcher.go).
//
// Everything that processes must agree on (who is cut off when, which streams
// are hot) follows from the Plan alone, so they never talk to one another.
package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// Timeout is the deadline of every request. It is the client's default.
const Timeout = 30 * time.Second

// A Plan is what all the processes of one run share.
type Plan struct {
	// Workload is already scaled, and has the cluster's own shards and retention.
	Workload *workload.Workload
	Seed     uint64
	// Namespace starts every name, so that runs can share a cluster.
	Namespace string
	// GRPC makes the machines use the public gRPC service instead of the Go client.
	// Cluster is the cluster's ID, with which they decode cursors for the checker.
	GRPC    bool
	Cluster uint64
	// Thin makes them thin clients (thin.go), which measure the nodes and not the Go client.
	Thin bool
	// Balancer puts the machines behind one address. See balancer.go.
	Balancer bool
	// Relay is as in client.Config.
	Relay bool
	// Followers makes watchers prefer a replica that is not the writer.
	Followers bool
	// MaxStaleness is what look-ups and replays accept.
	MaxStaleness time.Duration
}

// Begin is when warm-up begins. The machines connect before it.
func (p *Plan) Begin() time.Duration {
	return time.Second + time.Duration(p.Workload.Machines)*time.Millisecond
}

// Measured is when warm-up ends.
func (p *Plan) Measured() time.Duration { return p.Begin() + p.Workload.Warmup.D() }

// End is when the last request falls due.
func (p *Plan) End() time.Duration { return p.Measured() + p.Workload.Duration.D() }

// ramp is how long the first registrations take to fall due. The registry's
// watchers then attach, in half as long.
func (p *Plan) ramp() time.Duration { return p.Workload.Warmup.D() / 3 }

// Each use of the seed has its own sequence of random numbers.
const (
	drawsOfEvent = iota + 1
	drawsOfPacer
	drawsOfWatchers
)

func (p *Plan) random(use, index int) *rand.Rand {
	return rand.New(rand.NewPCG(p.Seed, uint64(use)<<32|uint64(index)))
}

// A period is the time from one moment up to another.
type period struct{ from, to time.Duration }

func (p *Plan) periodOf(e workload.Event) period {
	return period{min(p.Measured()+e.At.D(), p.End()), min(p.Measured()+e.End(), p.End())}
}

// cuts returns, for each of n machines or watchers, when events with this action cut it off.
func (p *Plan) cuts(action workload.Action, n int) [][]period {
	cuts := make([][]period, n)
	for i, e := range p.Workload.Events {
		if when := p.periodOf(e); e.Do == action && when.from < when.to {
			drawn := p.random(drawsOfEvent, i).Perm(n)
			if e.Zone != nil {
				drawn = slices.DeleteFunc(drawn, func(machine int) bool { return p.Workload.ZoneOf(machine) != *e.Zone })
			} else {
				drawn = drawn[:portion(e.Share, n)]
			}
			for _, chosen := range drawn {
				cuts[chosen] = union(cuts[chosen], []period{when})
			}
		}
	}
	return cuts
}

func portion(share float64, n int) int { return int(math.Round(share * float64(n))) }

// union returns the periods of a and b in order, with those that touch joined.
func union(a, b []period) (joined []period) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y period) int { return cmp.Compare(x.from, y.from) })
	for _, p := range all {
		if last := len(joined) - 1; last >= 0 && p.from <= joined[last].to {
			joined[last].to = max(joined[last].to, p.to)
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// A phase is a stretch of the run in which the appends keep their rate and their ranks.
type phase struct {
	until  time.Duration
	factor float64
	ranks  ranking
}

// phases covers the run from Begin to End.
func (p *Plan) phases() (phases []phase) {
	edges := []time.Duration{p.Begin(), p.End()}
	for _, e := range p.Workload.Events {
		edges = append(edges, p.periodOf(e).from, p.periodOf(e).to)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)

	streams := p.Workload.Appends.Streams
	for i, from := range edges[:len(edges)-1] {
		ph, shifted := phase{until: edges[i+1], factor: 1, ranks: firstRanking(streams)}, time.Duration(0)
		for j, e := range p.Workload.Events {
			switch when := p.periodOf(e); {
			case e.Do == workload.Burst && when.from <= from && from < when.to:
				ph.factor *= e.Factor
			case e.Do == workload.Shift && shifted <= when.from && when.from <= from:
				ph.ranks, shifted = drawRanking(p.random(drawsOfEvent, j), streams), when.from
			}
		}
		phases = append(phases, ph)
	}
	return phases
}

// BusiestShard returns the shard that the plan gives most requests at this time.
func (p *Plan) BusiestShard(at time.Duration) uint32 {
	w, names := p.Workload, newNames(p)
	rates := make([]float64, w.Shards)
	spread := func(rate float64, z *draw.Zipf, topic func(rank int) history.Topic) {
		for rank := range z.Head() {
			rates[api.ShardOf(names.of(topic(rank)), w.Shards)] += rate * z.Share(rank)
		}
	}
	phases := p.phases()
	for len(phases) > 1 && phases[0].until <= at {
		phases = phases[1:]
	}
	spread(w.Appends.Rate*phases[0].factor, draw.NewZipf(w.Appends.Streams, w.Appends.Zipf),
		func(rank int) history.Topic { return history.Stream(phases[0].ranks.stream(rank)) })
	for i, g := range w.Registrations {
		spread(float64(g.Live)/g.RenewEvery.D().Seconds(), draw.NewZipf(g.Services, g.Zipf),
			func(rank int) history.Topic { return history.Service(i, rank) })
	}
	return uint32(slices.Index(rates, slices.Max(rates)))
}
