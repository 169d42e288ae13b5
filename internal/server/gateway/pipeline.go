package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// This file serves the calls that carry many appends or renewals. Two goroutines
// move a pipeline's requests, however many are in flight:
//
//	caller --> receive --> the client --> finish --> results --> send --> caller
//	              ^                                                |
//	              +------------------- room -----------------------+

const (
	// A pipeline reads no further message while this much is waiting for its outcome
	// to be sent. gRPC's flow control then makes the caller wait.
	windowRequests = 4096
	windowBytes    = 16 << 20
	// While nodes ration appends, that is only what the pipeline has finished in about the last rationedSpan.
	rationedSpan = 250 * time.Millisecond
	// requestOverhead and eventOverhead are about what the node holds besides the payloads.
	requestOverhead = 1 << 10
	eventOverhead   = 64
	// outcomeBytes is about what an outcome holds until it is sent, with the text of an error.
	// renewalBytes has the request too, for which an append is charged apart.
	outcomeBytes, renewalBytes = 512, 2 << 10
	// maxRenewals bounds those that are in flight in all of a token's pipelines.
	maxRenewals = 1 << 16
	// longestTimeout also bounds how long requests can outlast their call.
	longestTimeout = 30 * time.Second
	// An append whose stalled shard has no room for it is tried again after a pause, which doubles
	// between these bounds. Each try copies its events.
	stallRetryMin, stallRetryMax = 20 * time.Millisecond, 160 * time.Millisecond
	// maxWaitingBytes bounds the messages that wait so in all of a token's pipelines.
	// Without it they could take all the room for its requests, large renewals included.
	maxWaitingBytes = 32 << 20
)

var (
	errTooManyRequests = status.Errorf(codes.InvalidArgument, "a message may have %d appends or renewals", api.MaxManyRequests)
	errTooManyRenewals = status.Error(codes.ResourceExhausted, "the token has too many renewals under way on this node")
	errLapsed          = status.Errorf(codes.Unavailable, "the node has sent nothing on this call for %v: make a new one", api.PipelineLapse)
)

// AppendPipeline implements api.TidelineServer.
func (g *Gateway) AppendPipeline(stream api.Tideline_AppendPipelineServer) error {
	caller := g.callers.join()
	defer caller.leave()
	count := g.NewCounter()
	send := quietly(stream.Context(), stream.Send)
	sendWithCount := func(m *api.Outcomes) error {
		m.Callers = caller.turnToLook(time.Now())
		return send(m)
	}
	return g.servePipeline(stream.Context(), sendWithCount, func(p *pipeline) error {
		p.marking.Do(func() { go p.offerMarks() })
		p.lateness.readyToRead(time.Now())
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		if p.lapsed() {
			return errLapsed
		}
		for _, a := range r.Appends {
			if err := g.thaw.admit(a.GetIdempotencyKey()); err != nil {
				return err
			}
		}
		p.appends = true
		p.noteMessage()
		if len(r.Appends) > 0 {
			count(len(r.Appends), p.cluster.ShardOf(r.Appends[0].GetStream()))
		}
		return p.startAppends(r)
	})
}

// RenewPipeline implements api.TidelineServer.
func (g *Gateway) RenewPipeline(stream api.Tideline_RenewPipelineServer) error {
	return g.servePipeline(stream.Context(), quietly(stream.Context(), stream.Send), func(p *pipeline) error {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		if p.lapsed() {
			return errLapsed
		}
		return startAll(p, r.Leases, renewalBytes, timeoutOf(r.TimeoutMs), p.startRenewal)
	})
}

// RenewMany implements api.TidelineServer. It is a pipeline of one message each way.
func (g *Gateway) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (*api.Outcomes, error) {
		ctx, cancel := context.WithTimeout(ctx, timeoutOf(r.TimeoutMs))
		defer cancel()
		arrived := time.Now()
		p := newPipeline(ctx, g, t)
		if err := p.connect(); err != nil {
			g.finishRenewals(ctx, t, arrived, r.Leases...)
			return nil, err
		}
		if err := startAll(p, r.Leases, renewalBytes, timeoutOf(r.TimeoutMs), p.startRenewal); err != nil {
			return nil, err
		}
		all := &api.Outcomes{Outcomes: make([]*api.Outcome, len(r.Leases))}
		for missing := len(r.Leases); missing > 0; {
			select {
			case <-p.finished: // Every renewal ends by its deadline.
			case <-g.watching.Done(): // The node takes no more turns, and would wait that long to exit.
				return nil, errStopping
			}
			for _, result := range p.takeResults() {
				all.Outcomes[result.index] = result.outcome()
				missing--
			}
		}
		reach := g.reach()
		all.CutOff = !reach.InTouch() || slices.ContainsFunc(reach.Beyond, p.needs.waitsFor)
		return all, nil
	})
}

// A pipeline is the requests of one call.
type pipeline struct {
	ctx     context.Context
	gateway *Gateway
	client  *client.Client
	budget  guard.InFlight
	tenant  *tenant
	// appends is set by the first message of appends. Only the receiver uses it.
	appends  bool
	lateness lateness
	// cluster is set by connect.
	cluster client.Cluster
	// finished signals new results, and room that the window has shrunk.
	finished, room chan struct{}
	// Only a pipeline of appends has these. producer is nil unless its caller names one.
	producer *producer
	marks    chan []byte
	marking  sync.Once
	// starting has the appends of the message that is being started.
	starting []*api.AppendRequest
	// cantStart is set by a request that can have no outcome. It ends the call.
	cantStart error
	// stuckAt is when that happened, or an outcome was last sent since. Only the sender uses it.
	stuckAt time.Time
	// introduced is set once a message has named the node. Only the sender uses it.
	introduced bool

	mu      sync.Mutex // guards the rest
	started uint64
	// lastPulse is when the last message was about to be sent, or the call began.
	lastPulse time.Time
	// requests and bytes count what has been started, and has had no outcome sent.
	requests, bytes int
	// unsent is charged price for each of those requests.
	unsent  *guard.Unsent
	price   int
	results []result
	needs   needs
	// spacing is the node's, as of the last message of appends.
	spacing time.Duration
	// lately is what has had its outcome sent of late.
	lately flow.Recent
	// callersMark is the last that the caller has sent, if any.
	callersMark request.Mark
}

// A result is a request, and in the end its outcome. Only an append has an ack.
type result struct {
	index uint64
	shard uint32
	bytes int
	ack   *client.Ack
	err   error
}

func newPipeline(ctx context.Context, g *Gateway, t *tenant) *pipeline {
	return &pipeline{
		ctx: ctx, gateway: g, client: t.client, tenant: t, budget: guard.NewInFlight(ctx), unsent: guard.NewUnsent(ctx), lastPulse: time.Now(),
		finished: make(chan struct{}, 1), room: make(chan struct{}, 1), marks: make(chan []byte), needs: newNeeds(time.Now()),
	}
}

// pulseEvery leaves time for a timer that is late, and for the sending.
const pulseEvery = api.PulseInterval * 3 / 4

// servePipeline sends outcomes and pulses, while another goroutine calls receive for
// each message. Once that fails, the call ends as soon as every request has its outcome.
func (g *Gateway) servePipeline(ctx context.Context, send func(*api.Outcomes) error, receive func(*pipeline) error) error {
	t, err := g.enter(ctx)
	if err != nil {
		return toStatus(err)
	}
	defer g.leave(t)
	p := newPipeline(ctx, g, t)
	received := make(chan error, 1)
	go func() { received <- p.receiveAll(receive) }()

	pulse := time.NewTimer(0)
	defer pulse.Stop()
	var receiveErr error
	var gathering gathering
	for receiveErr == nil || !p.idle() || !p.introduced {
		pulseDue := false
		var mark []byte
		select {
		case mark = <-p.marks:
			pulseDue = true
		case <-p.finished:
			if gathering.goesOn(p) {
				continue
			}
		case <-gathering.over:
		case <-pulse.C:
			pulseDue = true
		case receiveErr = <-received:
			if p.cantStart != nil {
				p.stuckAt = time.Now()
			}
		case <-g.watching.Done():
			return toStatus(errStopping)
		case <-ctx.Done():
			return toStatus(ctx.Err())
		}
		gathering.over = nil
		results := p.takeResults()
		if len(results) == 0 && !pulseDue {
			continue
		}
		if ctx.Err() != nil { // The results may be only those of its end.
			return toStatus(ctx.Err())
		}
		if err := p.send(results, mark, send); err != nil {
			return err
		}
		pulse.Reset(pulseEvery)
	}
	if errors.Is(receiveErr, io.EOF) {
		return nil
	}
	return receiveErr
}

func (p *pipeline) connect() (err error) {
	p.cluster, err = p.client.Cluster(p.ctx)
	return err
}

// receiveAll returns the first error, which is io.EOF if the caller has sent all it has.
func (p *pipeline) receiveAll(receive func(*pipeline) error) error {
	// Until the client has its routes it would block on a message that nobody is charged for.
	if err := p.connect(); err != nil {
		return toStatus(err)
	}
	for {
		for p.full() {
			select {
			case <-p.room:
			case <-p.ctx.Done():
				return toStatus(p.ctx.Err())
			}
		}
		if err := receive(p); err != nil {
			return err
		}
	}
}

// startAll starts one message's requests in order, and waits for none of them. Each has the price until its outcome is sent.
func startAll[Request any](p *pipeline, requests []Request, price int, timeout time.Duration, start func(context.Context, Request)) error {
	if len(requests) > api.MaxManyRequests {
		return errTooManyRequests
	}
	if p.producer != nil && p.ctx.Err() != nil {
		// The call's end may have dropped an earlier append, which could never be stored once one of these is.
		return toStatus(p.ctx.Err())
	}
	if err := p.reserveOutcomes(len(requests), price); err != nil {
		// An earlier call may yet store some of these, so they can't be refused.
		p.cantStart = status.Error(codes.Unavailable, status.Convert(err).Message())
		return p.cantStart
	}
	call := p.ctx
	if p.producer != nil {
		// An outcome settles its sequence, so the call's own deadline must end the call without one.
		call = context.WithoutCancel(call)
	}
	ctx, cancel := context.WithTimeout(call, timeout)
	defer cancel() // A request that has started keeps only the deadline.
	defer context.AfterFunc(p.ctx, cancel)()
	for _, r := range requests {
		if start(ctx, r); p.cantStart != nil {
			return p.cantStart
		}
	}
	return nil
}

func (p *pipeline) reserveOutcomes(count, price int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.price = price
	return p.unsent.Take(count * price)
}

func timeoutOf(timeoutMs uint32) time.Duration {
	if timeoutMs == 0 {
		return longestTimeout
	}
	return min(duration(timeoutMs), longestTimeout)
}

func appendSize(r *api.AppendRequest) int {
	return r.SizeVT() + eventOverhead*len(r.Events) + headerOverhead*len(r.Headers)
}

// headerOverhead is what a header takes in a map, beside its text.
const headerOverhead = 64

func (p *pipeline) startAppend(ctx context.Context, r *api.AppendRequest) {
	p.start(ctx, r, false, func(done func(client.Ack, error)) error {
		options, err := appendOptions(ctx, p.client, r)
		if err != nil {
			return err
		}
		return p.client.AppendAsyncWith(ctx, r.Stream, options, done, r.Events...)
	})
}

// startRenewal charges nothing to the token's bytes, so that appends can't make it fail.
func (p *pipeline) startRenewal(ctx context.Context, r *api.LeaseRequest) {
	numbered := p.number(r.Service, r.SizeVT())
	done := func(err error) {
		p.tenant.renewals.Add(-1)
		p.finish(numbered, nil, err)
	}
	c := client.OnBehalfOf(p.client, request.Origin{Revision: r.Revision})
	if p.tenant.renewals.Add(1) > maxRenewals {
		done(errTooManyRenewals)
	} else if err := c.RenewAsync(ctx, r.Service, r.Instance, r.Incarnation, done); err != nil {
		done(err)
		p.gateway.finishRenewals(ctx, p.tenant, time.Now(), r)
	}
}

// number gives a request its place in the call, and in the window.
func (p *pipeline) number(name string, size int) result {
	p.mu.Lock()
	r := result{index: p.started, shard: p.cluster.ShardOf(name), bytes: size + requestOverhead}
	p.needs.add(r.shard)
	p.started++
	p.requests++
	p.bytes += r.bytes
	p.mu.Unlock()
	return r
}

// start numbers an append and charges for it. submit must have done called once, or return an error.
func (p *pipeline) start(ctx context.Context, a *api.AppendRequest, resent bool, submit func(done func(client.Ack, error)) error) {
	size := appendSize(a)
	noRoom := p.budget.Take(size + requestOverhead)
	if noRoom != nil && resent {
		// An earlier call may yet store it, so it can't be refused, and "unknown" would settle its sequence.
		p.cantStart = status.Error(codes.Unavailable, status.Convert(noRoom).Message())
		return
	}
	r := p.number(a.Stream, size)
	if noRoom != nil {
		p.finish(r, nil, noRoom)
		return
	}
	done := func(ack client.Ack, err error) {
		p.budget.Give(r.bytes)
		p.finish(r, &ack, err)
	}
	err := submit(done)
	if p.worthWaiting(r.shard, err) {
		err = p.outwaitStall(ctx, r.shard, err, func() error { return submit(done) })
	}
	if err != nil {
		done(client.Ack{}, err)
	}
}

// worthWaiting reports whether an append that got err should wait for room. A writer that is only slow
// then holds the caller back, as a full window does. But that holds up the call's other shards too. So
// it waits in vain only once, and not for a shard beyond reach if it has work for others, or has had.
func (p *pipeline) worthWaiting(shard uint32, err error) bool {
	if !errors.Is(err, clientcore.ErrJustStalled) {
		return false
	}
	p.mu.Lock()
	unmet, shared := p.needs.shards[shard].unmet, len(p.needs.shards) > 1
	p.mu.Unlock()
	forAnother := func(a *api.AppendRequest) bool { return p.cluster.ShardOf(a.Stream) != shard }
	beyond := slices.Contains(p.gateway.reach().Beyond, shard)
	return !unmet && !(beyond && (shared || slices.ContainsFunc(p.starting, forAnother)))
}

// outwaitStall repeats an append that got err, and returns its last error. The rest of
// its message is charged for meanwhile, and keeps at least half of its time.
func (p *pipeline) outwaitStall(ctx context.Context, shard uint32, err error, again func() error) error {
	held := 0
	for _, a := range p.starting {
		held += appendSize(a) + requestOverhead
	}
	defer p.tenant.waitingBytes.Add(-int64(held))
	if p.tenant.waitingBytes.Add(int64(held)) > maxWaitingBytes || p.budget.Take(held) != nil {
		return err
	}
	defer p.budget.Give(held)
	deadline, _ := ctx.Deadline()
	end := time.Now().Add(time.Until(deadline) / 2)
	for pause := stallRetryMin; p.worthWaiting(shard, err) && time.Until(end) > pause; pause = min(2*pause, stallRetryMax) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if p.lapsed() {
			<-ctx.Done() // Then no more of the message can start. After a freeze, its timer may be yet to fire.
		}
		err = again()
	}
	return err
}

// finish runs among the client's callbacks, which a token's callers share, so it never waits.
func (p *pipeline) finish(r result, ack *client.Ack, err error) {
	r.ack, r.err = ack, err
	p.mu.Lock()
	p.results = append(p.results, r)
	p.needs.settle(r.shard, errors.Is(err, clientcore.ErrTimeout) || errors.Is(err, clientcore.ErrStalled))
	p.mu.Unlock()
	signal(p.finished)
}

func (p *pipeline) takeResults() []result {
	p.mu.Lock()
	defer p.mu.Unlock()
	results := p.results
	p.results = nil
	return results
}

// send sends results in one message, and only then makes room for more requests. So a
// caller that doesn't read can't make outcomes pile up.
func (p *pipeline) send(results []result, mark []byte, send func(*api.Outcomes) error) error {
	now := time.Now()
	if p.lapsed() {
		return errLapsed
	}
	p.mu.Lock()
	p.lately.Fade(now.Sub(p.lastPulse), rationedSpan)
	p.lastPulse = now
	if slices.ContainsFunc(results, func(r result) bool { return r.err == nil }) {
		p.needs.servedAt = now
	}
	reach := p.gateway.reach()
	leave := p.needs.mustLeave(reach, now)
	cutOff := p.needs.isToldOfMinority(reach, now)
	spacing := p.spacing
	p.mu.Unlock()
	if !p.stuckAt.IsZero() { // The call reads nothing more, and another node may have room.
		if len(results) > 0 {
			p.stuckAt = now
		}
		leave = leave || now.Sub(p.stuckAt) >= strandedAfter
	}

	message := &api.Outcomes{Outcomes: make([]*api.Outcome, len(results)), CutOff: cutOff || leave, StillServes: cutOff && !leave, Mark: mark}
	message.SpacingUs = uint32(spacing.Microseconds())
	if !p.introduced {
		message.Node = p.gateway.addr
		p.introduced = true
	}
	if mark != nil { // Marks begin after connect.
		message.Cluster = api.ClusterName(p.cluster.ID)
		if cluster, err := p.client.Cluster(p.ctx); err == nil {
			message.Members = cluster.Nodes
		}
	}
	if len(results) == 0 {
		message.UnixMs = time.Now().UnixMilli()
	}
	bytes := 0
	for i, r := range results {
		message.Outcomes[i] = r.outcome()
		bytes += r.bytes
	}
	if err := send(message); err != nil {
		return err
	}
	p.mu.Lock()
	p.requests -= len(results)
	p.bytes -= bytes
	p.unsent.Give(len(results) * p.price)
	p.lately.Add(bytes)
	p.mu.Unlock()
	signal(p.room)
	return nil
}

// lapsed reports whether the pulse has stopped for so long that the caller must have left.
// What it sent before leaving is then not served. A node that was frozen for longer than
// idempotency keys are kept would otherwise store those appends a second time.
func (p *pipeline) lapsed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.lastPulse) >= api.PipelineLapse
}

// full reports whether the next message must wait. While nodes ration appends, a caller that filled the whole
// window would take the link from replication, for appends that could only wait here until their time ran out.
func (p *pipeline) full() bool {
	p.mu.Lock()
	full := p.requests >= windowRequests || p.bytes >= windowBytes
	ahead := p.appends && p.bytes > p.lately.Bytes()
	p.mu.Unlock()
	return full || (ahead && p.client.Rationed())
}

func (p *pipeline) idle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests == 0
}

func (r result) outcome() *api.Outcome {
	outcome := &api.Outcome{Index: r.index}
	if r.err != nil {
		failure := status.Convert(toStatus(r.err))
		outcome.Code, outcome.Message = uint32(failure.Code()), failure.Message()
	} else if r.ack != nil {
		outcome.Write = fromAck(*r.ack)
	}
	return outcome
}

// signal leaves a token in a channel with room for one, without waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
