package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/netloop"
	"github.com/harborline/tideline/lab/bench/thin"
)

const (
	// A pacer sleeps at least shortestNap, so that it wakes for several requests
	// at high rates, and at most longestNap, so that it reads its inbox.
	shortestNap = 250 * time.Microsecond
	longestNap  = 5 * time.Millisecond

	// A machine's unanswered appends may hold maxPendingBytes, and all machines'
	// together TotalPendingBytes. Later ones wait in a backlog without their
	// payloads. The client's own limit is higher, so that it never blocks a pacer.
	maxPendingBytes   = 32 << 20
	TotalPendingBytes = 4 << 30
	appendOverhead    = 1 << 10

	mostIdleCallers = 256
)

// A pacer sends the requests of some machines, each when it falls due. It never blocks.
type pacer struct {
	*generator
	ctx      context.Context
	machines []*machine
	thin     *thin.Loop // Runs the machines' clients, if they are thin.
	// rand decides what falls due when, and so repeats with the seed. What
	// depends on the cluster's answers uses extra.
	rand, extra *rand.Rand
	finished    atomic.Bool // Nothing more will fall due but renewals, which are the clients' own.

	rates                              rates
	inFlight                           int64 // See keepInFlight.
	phases                             []phase
	nextAppend, nextLookup, nextReplay time.Duration
	nextExecution                      time.Duration
	payload                            []byte
	backlogged                         []*machine

	idleCallers chan blockingCall // Closed when the pacer ends.
	idle        atomic.Int32      // Counts those who wait on it.

	leases    leaseQueue
	instances int // How many names it has made.
	inbox     struct {
		sync.Mutex
		calls []func()
	}
}

// rates are how many requests a second one pacer sends.
type rates struct{ appends, lookups, replays, executions float64 }

// A job is an append that has fallen due.
type job struct {
	due          time.Duration
	stream, size int
	queued       time.Duration // When it joined the backlog, if it did.
}

func (j job) held(sent time.Duration) time.Duration {
	if j.queued == 0 {
		return 0
	}
	return sent - j.queued
}

// timeLeft returns what a job that is sent late has left of its Timeout, or 0 for any other. With
// a new one, an overload would seem to take twice as long to drain as it does for a real caller.
func (j job) timeLeft(sent time.Duration) time.Duration {
	const late = 100 * time.Millisecond // This spares nearly every append a context of its own.
	if sent-j.due < late {
		return 0
	}
	return max(j.due+Timeout-sent, 1)
}

func newPacer(ctx context.Context, g *generator, number int) (p *pacer, err error) {
	p = &pacer{generator: g, ctx: ctx, rand: g.Plan.random(drawsOfPacer, number), phases: g.Plan.phases(), idleCallers: make(chan blockingCall)}
	p.extra = rand.New(rand.NewPCG(p.rand.Uint64(), p.rand.Uint64()))
	p.payload = make([]byte, g.workload.Appends.Size.Max)
	if g.Plan.Thin {
		p.thin, err = p.newThinLoop()
	}
	return p, err
}

func (p *pacer) run() {
	timer := NewTimer()
	defer timer.Close()
	longest := longestNap
	if p.inFlight > 0 { // Nothing wakes it for an answer.
		longest = shortestNap
	}
	if p.thin != nil {
		defer p.thin.Close()
	}
	defer close(p.idleCallers)
	defer p.releaseLeases()

	p.nextAppend = p.appendAfter(p.Plan.Begin())
	p.nextLookup = p.after(p.Plan.Begin(), p.rates.lookups)
	p.nextReplay = p.after(p.Plan.Begin(), p.rates.replays)
	p.nextExecution = p.after(p.Plan.Begin(), p.rates.executions)
	for p.ctx.Err() == nil {
		now := p.Clock.Now()
		p.readInbox()
		p.tendLeases(now)
		p.backlogged = slices.DeleteFunc(p.backlogged, func(m *machine) bool { return p.sendBacklog(m, now) })
		p.sendDue(now)
		p.keepInFlight(now)
		next := min(p.nextAppend, p.nextLookup, p.nextReplay, p.nextExecution)
		p.finished.Store(next == history.Never && now >= p.Plan.End() && p.leases.next() > now)
		if p.thin != nil {
			p.thin.Exchange()
			netloop.Sleep(now + shortestNap - p.Clock.Now())
		} else if nap := min(next, p.leases.next()) - p.Clock.Now(); nap > 0 {
			timer.Sleep(min(max(nap, shortestNap), longest))
		}
	}
}

// sendDue sends the appends and reads that have fallen due by now. A pacer that
// is far behind stops early, so that leases get their turn.
func (p *pacer) sendDue(now time.Duration) {
	for stop := p.nextAppend + 20*time.Millisecond; p.nextAppend <= min(now, stop); p.nextAppend = p.appendAfter(p.nextAppend) {
		j := p.drawJob(p.nextAppend)
		if m := p.drawMachine(j.due); m != nil {
			p.offer(m, j, now)
		}
	}
	for ; p.nextLookup <= now; p.nextLookup = p.after(p.nextLookup, p.rates.lookups) {
		due, service := p.nextLookup, p.discoverable[p.lookups.Draw(p.rand)]
		if m := p.drawMachine(due); m != nil {
			p.call(m, func(c *machineClient) { p.lookUp(p.ctx, m, c, service, due) })
		}
	}
	for ; p.nextReplay <= now; p.nextReplay = p.after(p.nextReplay, p.rates.replays) {
		due, stream := p.nextReplay, history.Stream(p.phases[0].ranks.stream(p.replays.Draw(p.rand)))
		if m := p.drawMachine(due); m != nil {
			p.call(m, func(c *machineClient) { p.replay(p.ctx, m, c, stream, p.workload.Replays.Limit, due) })
		}
	}
	for ; p.nextExecution <= now; p.nextExecution = p.after(p.nextExecution, p.rates.executions) {
		if m := p.drawMachine(p.nextExecution); m != nil {
			p.beginExecution(m, p.nextExecution)
		}
	}
}

// keepInFlight plays a closed load, in which an append falls due as soon as its machine
// has too few requests unanswered.
func (p *pacer) keepInFlight(now time.Duration) {
	if p.inFlight == 0 || now < p.Plan.Begin() || now >= p.Plan.End() {
		return
	}
	for _, m := range p.machines {
		for range p.inFlight - m.requests.Load() {
			p.offer(m, p.drawJob(now), now)
		}
	}
}

func (p *pacer) drawJob(due time.Duration) job {
	return job{due: due, stream: p.phases[0].ranks.stream(p.streams.Draw(p.rand)), size: draw.Size(p.rand, p.workload.Appends.Size)}
}

// drawMachine returns the machine for a request, or nil if that one is silent.
func (p *pacer) drawMachine(due time.Duration) *machine {
	m := p.machines[p.rand.IntN(len(p.machines))]
	if _, silent := cutAt(m.cuts, due); silent {
		return nil
	}
	return m
}

// after draws the next arrival.
func (p *pacer) after(last time.Duration, rate float64) time.Duration {
	next := last + draw.Gap(p.rand, rate)
	if next >= p.Plan.End() {
		return history.Never
	}
	return next
}

// appendAfter is after for a rate that changes. Arrivals have no memory, so it
// can draw afresh at the start of each phase.
func (p *pacer) appendAfter(last time.Duration) time.Duration {
	rate := p.rates.appends
	for rate > 0 {
		next := p.after(last, rate*p.phases[0].factor)
		if next < p.phases[0].until || len(p.phases) == 1 {
			return next
		}
		last, p.phases = p.phases[0].until, p.phases[1:]
	}
	return history.Never
}

// offer sends an append, or queues it if the machine can't take it yet.
func (p *pacer) offer(m *machine, j job, now time.Duration) {
	m.requests.Add(1)
	if len(m.backlog) == 0 {
		if now-j.due <= Timeout && p.send(m, j) {
			return
		}
		p.backlogged = append(p.backlogged, m)
	}
	j.queued = now
	m.backlog = append(m.backlog, j)
}

// sendBacklog reports whether the machine's backlog is now empty.
func (p *pacer) sendBacklog(m *machine, now time.Duration) bool {
	for ; len(m.backlog) > 0; m.backlog = m.backlog[1:] {
		if j := m.backlog[0]; now-j.due > Timeout {
			m.record(&history.Record{
				Op: history.Write, Kind: history.Event, Outcome: history.Refused,
				Due: j.due, Sent: now, Got: now, Held: j.held(now),
				Text: "never sent: the machine had no connection, or too much unanswered",
			})
			m.requests.Add(-1)
		} else if !p.send(m, j) {
			return false
		}
	}
	return true
}

func (p *pacer) send(m *machine, j job) bool {
	c := m.connected.Load()
	if c == nil || m.pendingBytes.Load() > int64(min(maxPendingBytes, TotalPendingBytes/p.workload.Machines)) {
		return false
	}
	payload := p.payload[:j.size] // The client copies it.
	draw.Bytes(p.extra, payload)
	name, hash := p.names.of(history.Stream(j.stream)), xxhash.Sum64(payload)
	m.pendingBytes.Add(int64(j.size + appendOverhead))

	sent := p.Clock.Now()
	ctx, timeout := context.Background(), j.timeLeft(sent)
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel() // The append keeps the deadline.
	}
	done := func(ack client.Ack, err error) {
		r := history.Record{
			Op: history.Write, Kind: history.Event, Topic: history.Stream(j.stream), Hash: hash, Bytes: uint64(j.size),
			Due: j.due, Sent: sent, Got: p.Clock.Now(), Held: j.held(sent), Timeout: timeout,
		}
		describeAck(&r, ack, err)
		m.record(&r)
		m.pendingBytes.Add(-int64(j.size + appendOverhead))
		m.requests.Add(-1)
	}
	if err := c.AppendAsync(ctx, name, done, payload); err != nil {
		done(client.Ack{}, err)
	}
	return true
}

// call makes a request for which the client has only a blocking method.
func (p *pacer) call(m *machine, request func(*machineClient)) {
	m.requests.Add(1)
	select {
	case p.idleCallers <- blockingCall{m, request}:
	default:
		p.tasks.Go(func() { p.makeCalls(blockingCall{m, request}) })
	}
}

type blockingCall struct {
	machine *machine
	request func(*machineClient)
}

// makeCalls makes one call, and then waits for more, unless enough others do. A new goroutine
// for each would spend a tenth of the call on growing its stack.
func (p *pacer) makeCalls(call blockingCall) {
	for open := true; open; p.idle.Add(-1) {
		if c := call.machine.awaitClient(p.ctx); c != nil {
			call.request(c)
		}
		call.machine.requests.Add(-1)
		if open = p.idle.Add(1) <= mostIdleCallers; open {
			call, open = <-p.idleCallers
		}
	}
}

// post has the pacer's goroutine make a call.
func (p *pacer) post(call func()) {
	p.inbox.Lock()
	defer p.inbox.Unlock()
	p.inbox.calls = append(p.inbox.calls, call)
}

func (p *pacer) readInbox() {
	p.inbox.Lock()
	calls := p.inbox.calls
	p.inbox.calls = nil
	p.inbox.Unlock()
	for _, call := range calls {
		call()
	}
}

func (g *generator) shardOf(name string) uint32 { return api.ShardOf(name, g.workload.Shards) }
