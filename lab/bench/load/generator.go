package load

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	// requestsPerPacer is how many requests a second one goroutine sends with time to spare.
	requestsPerPacer = 25_000
	// answerWait is how long after the end requests may take to get their outcomes.
	answerWait = 2*Timeout + 20*time.Second
	// catchUpWait is how long the watchers may then take to get the last entries.
	catchUpWait = 30 * time.Second
)

// A Share is the part of a plan that one process runs: the machines whose
// number, divided by Of, leaves Index.
type Share struct{ Index, Of int }

func (s Share) has(n int) bool { return n%s.Of == s.Index }

// Config is all that a process needs to play its share.
type Config struct {
	Plan        *Plan
	Share       Share
	Addrs       []string
	onlyAddrs   bool
	Credentials Credentials
	Dial        func(ctx context.Context, addr string) (net.Conn, error) // Optional.
	Clock       history.Clock
	Recorder    *history.Recorder
	// AwaitOthers, if set, is called once this process's requests have had their outcomes, and returns
	// once those of the others have too. Watchers that stopped sooner would be owed the later writes.
	AwaitOthers func(context.Context)
}

// A generator is one process's machines, and what they have in common.
type generator struct {
	Config
	workload *workload.Workload
	names    *names
	machines map[int]*machine

	streams, replays, lookups *draw.Zipf
	services                  []*draw.Zipf    // For each group.
	discoverable              []history.Topic // By rank.

	// quiet is when the last write had its outcome.
	quiet atomic.Int64
	// lagging counts the watchers that have not yet had all that was written by quiet.
	lagging atomic.Int64
	tasks   sync.WaitGroup

	backlogTurns backlogTurns
}

// Run plays a share of a plan to its end, or until ctx ends.
func Run(ctx context.Context, config Config) error {
	g := newGenerator(config)
	ctx, stop := context.WithCancel(ctx)
	defer g.tasks.Wait()
	defer stop()

	pacers, err := g.newPacers(ctx)
	if err != nil {
		return err
	}
	if err := g.startWatchers(ctx, pacers[0]); err != nil {
		return err
	}
	for _, p := range pacers {
		g.tasks.Go(p.run)
	}

	// Leases are renewed throughout, or their expiry would disturb the last waits.
	g.Clock.SleepUntil(ctx, g.Plan.End())
	g.await(ctx, history.Never, func() bool {
		return !slices.ContainsFunc(pacers, func(p *pacer) bool { return !p.finished.Load() })
	})
	g.await(ctx, answerWait, func() bool { return g.unanswered() == 0 })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	g.Recorder.Lane(0).Add(&history.Record{Op: history.Tally, Offset: uint64(g.unanswered()), Got: g.Clock.Now()})
	if g.AwaitOthers != nil {
		g.AwaitOthers(ctx)
	}
	g.quiet.Store(int64(g.Clock.Now() + time.Second)) // On the floor, the other parts of a run may be a little behind.
	g.await(ctx, catchUpWait, func() bool { return g.lagging.Load() == 0 })
	return ctx.Err()
}

func newGenerator(config Config) *generator {
	w := config.Plan.Workload
	g := &generator{
		backlogTurns: newBacklogTurns(),
		Config:       config,
		workload:     w,
		names:        newNames(config.Plan),
		machines:     map[int]*machine{},
		streams:      draw.NewZipf(w.Appends.Streams, w.Appends.Zipf),
		replays:      draw.NewZipf(w.Appends.Streams, w.Replays.Zipf),
	}
	g.quiet.Store(int64(history.Never))
	for _, group := range w.Registrations {
		g.services = append(g.services, draw.NewZipf(group.Services, group.Zipf))
	}
	for _, name := range w.Discovery.Groups {
		group := w.GroupIndex(name)
		for service := range w.Registrations[group].Services {
			g.discoverable = append(g.discoverable, history.Service(group, service))
		}
	}
	g.lookups = draw.NewZipf(len(g.discoverable), w.Discovery.Zipf)
	return g
}

// newPacers connects this share's machines, and deals them and their leases to pacers.
func (g *generator) newPacers(ctx context.Context) ([]*pacer, error) {
	w := g.workload
	rate := w.Appends.Rate + w.Discovery.Rate + w.Replays.Rate + w.RenewalRate()
	wanted := 1 + int(rate/float64(g.Share.Of)/requestsPerPacer)

	var pacers []*pacer
	holderCuts := g.Plan.cuts(workload.CutHolders, w.Machines)
	for number, cuts := range g.Plan.cuts(workload.CutMachines, w.Machines) {
		if !g.Share.has(number) {
			continue
		}
		if len(pacers) < wanted {
			p, err := newPacer(ctx, g, number)
			if err != nil {
				return nil, err
			}
			pacers = append(pacers, p)
		}
		p := pacers[len(g.machines)%wanted]
		m, err := g.startMachine(ctx, p, number, cuts, holderCuts[number])
		if err != nil {
			return nil, err
		}
		p.machines = append(p.machines, m)
	}

	for _, p := range pacers {
		part := float64(len(p.machines)) / float64(w.Machines)
		p.rates = rates{part * w.Appends.Rate, part * w.Discovery.Rate, part * w.Replays.Rate, part * w.Executions.Rate}
		p.inFlight = int64(w.Appends.InFlight)
	}

	holders := 0
	for group, registrations := range w.Registrations {
		for range registrations.Live {
			if m := g.machines[holders%w.Machines]; m != nil {
				m.pacer.addHolder(m, group)
			}
			holders++
		}
	}
	return pacers, nil
}

// unanswered counts the requests, other than renewals, that have no outcome yet.
func (g *generator) unanswered() (n int64) {
	for _, m := range g.machines {
		n += m.requests.Load()
	}
	return n
}

func (c *Config) newClient() (*client.Client, error) {
	return c.Credentials.Connect(client.Config{Addrs: c.Addrs, OnlyAddrs: c.onlyAddrs, Relay: c.Plan.Relay, Dial: c.Dial, Timeout: Timeout, MaxPendingBytes: 2 * maxPendingBytes})
}

// Credentials are empty unless the cluster uses TLS and tokens. CA is a file.
type Credentials struct{ CA, Token string }

// Connect returns a client that presents them.
func (c Credentials) Connect(config client.Config) (_ *client.Client, err error) {
	if config.Token = c.Token; c.CA != "" {
		if config.TLS, err = client.TrustFile(c.CA); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}

// await waits until done, or for limit at most.
func (c *Config) await(ctx context.Context, limit time.Duration, done func() bool) {
	for end := c.Clock.Now() + limit; !done() && c.Clock.Now() < end; {
		if !c.Clock.SleepUntil(ctx, c.Clock.Now()+20*time.Millisecond) {
			return
		}
	}
}
