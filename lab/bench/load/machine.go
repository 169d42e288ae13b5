package load

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/history"
)

// A machine is one simulated client machine.
type machine struct {
	number int
	lane   *history.Lane
	cuts   []period // When it is silent.
	// leaseCuts has those, and the times when only its leases are.
	leaseCuts []period
	probe     bool // It is the probe, and none of the workload's.

	// client is replaced while the machine is silent, so that it returns with
	// new connections. connected is the same client once it has its routes.
	client, connected atomic.Pointer[machineClient]
	// requests counts those that fell due and have no outcome, except renewals.
	requests     atomic.Int64
	pendingBytes atomic.Int64
	replays      atomic.Uint32 // Numbers them.
	executions   int           // Numbers them, and belongs to the pacer.

	// These belong to the pacer's goroutine.
	pacer   *pacer
	backlog []job
}

func (g *generator) startMachine(ctx context.Context, p *pacer, number int, cuts, holderCuts []period) (*machine, error) {
	c, err := g.newMachineClient(p)
	if err != nil {
		return nil, err
	}
	m := &machine{number: number, pacer: p, lane: g.Recorder.Lane(number / g.Share.Of), cuts: cuts, leaseCuts: union(cuts, holderCuts)}
	m.client.Store(c)
	g.machines[number] = m
	g.tasks.Go(func() { g.keepConnected(ctx, m) })
	return m, nil
}

// keepConnected follows the machine's cuts, and closes its client when ctx ends.
func (g *generator) keepConnected(ctx context.Context, m *machine) {
	defer func() { m.client.Load().Close() }()
	for cuts := m.cuts; ; cuts = cuts[1:] {
		c := m.client.Load()
		for ctx.Err() == nil {
			if _, err := c.Cluster(ctx); err == nil {
				m.connected.Store(c)
				g.connectToAll(ctx, m, c)
				break
			}
		}
		if len(cuts) == 0 || !g.Clock.SleepUntil(ctx, cuts[0].from) {
			<-ctx.Done()
			return
		}
		// What the machine had already sent may finish. If it can't, the
		// connections stay, since closing them would make the bench fail requests.
		g.await(ctx, (cuts[0].to-g.Clock.Now())/2, func() bool { return m.requests.Load() == 0 })
		if m.requests.Load() > 0 || g.Clock.Now() > cuts[0].to-reconnectMargin {
			continue
		}
		m.connected.Store(nil)
		m.client.Store(nil)
		c.Close()
		g.Clock.SleepUntil(ctx, cuts[0].to)
		c, _ = g.newMachineClient(m.pacer) // The same settings worked before.
		m.client.Store(c)
	}
}

// connectToAll has a Go client dial every node before warm-up begins, as one that has run for a while has done.
// It dials only for work, and 15,000 that did so in the same second would stall the bench for the whole run.
func (g *generator) connectToAll(ctx context.Context, m *machine, c *machineClient) {
	goClient, ok := c.caller.(goCaller)
	ctx, cancel := context.WithDeadline(ctx, g.Clock.Time(g.Plan.Begin()))
	defer cancel()
	if !ok || !g.Clock.SleepUntil(ctx, time.Duration(m.number)*time.Millisecond) {
		return
	}
	reached := map[string]bool{}
	for i := 0; len(reached) < min(g.workload.Nodes, g.workload.Shards) && i < 16*g.workload.Nodes && ctx.Err() == nil; i++ {
		name := g.Plan.Namespace + "nobody/" + strconv.Itoa(i)
		if _, replicas := goClient.Route(api.ShardOf(name, g.workload.Shards)); len(replicas) > 0 && !reached[replicas[0]] {
			reached[replicas[0]] = true
			_, _ = goClient.Discover(ctx, name, client.DiscoverOptions{}) // If this fails, the first work dials.
		}
	}
}

// reconnectMargin is the shortest rest of a cut in which a machine still hangs up.
const reconnectMargin = 100 * time.Millisecond

// awaitClient returns the machine's client, or nil if ctx ends first.
func (m *machine) awaitClient(ctx context.Context) *machineClient {
	for ctx.Err() == nil {
		if c := m.client.Load(); c != nil {
			return c
		}
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// cutAt returns the one of these cuts that is under way at this time, if one is.
func cutAt(cuts []period, at time.Duration) (period, bool) {
	for _, cut := range cuts {
		if cut.from <= at && at < cut.to {
			return cut, true
		}
	}
	return period{}, false
}

// nextCut returns when the machine's leases next fall silent.
func (m *machine) nextCut(after time.Duration) time.Duration {
	for _, cut := range m.leaseCuts {
		if after < cut.from {
			return cut.from
		}
	}
	return history.Never
}

// record adds the record of a request that has just ended.
func (m *machine) record(r *history.Record) {
	if m.probe {
		r.Role = history.Probe
	}
	for _, cut := range m.cuts {
		if r.Due < cut.to && cut.from < r.Got {
			r.Role = history.Silenced
		}
	}
	m.lane.Add(r)
}
