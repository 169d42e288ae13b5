package grpcclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

const (
	// batchSpread is how far apart the deadlines in one message may be. All get the earliest.
	batchSpread = time.Second
	// sequenceWindow is how far a new sequence may be above the floor. A shard has room
	// to remember twelve producers that are all this far ahead, for when they resend.
	sequenceWindow = api.MaxWritesInFlight / 2
	// nodesHeadStart is how long after its deadline a request waits for the node's outcome, which may say that it was refused.
	nodesHeadStart = 200 * time.Millisecond
	// firstWindow is how many requests a call begins with, if the last was short. Each outcome adds one.
	firstWindow = 64
	// batchBytes is the size at which a message takes no more requests. A caller that sheds sends less at once.
	batchBytes, sheddingBatchBytes = 256 << 10, 64 << 10
)

// AppendAsync sends an append, and calls done with its outcome.
func (c *Client) AppendAsync(ctx context.Context, stream string, done func(client.Ack, error), events ...[]byte) error {
	body := &api.AppendRequest{Stream: stream}
	for _, event := range events {
		body.Events = append(body.Events, bytes.Clone(event))
	}
	made := time.Now()
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = made.Add(c.config.Timeout)
	}
	c.appends.add(&request{
		body: body, made: made, deadline: deadline,
		done: func(w *api.WriteResponse, err error, doubtful bool) {
			if err != nil {
				done(client.Ack{}, failure(err, doubtful))
				return
			}
			done(toAck(w), nil)
		},
	})
	return nil
}

type request struct {
	body     *api.AppendRequest
	deadline time.Time
	made     time.Time
	// ended is set if its caller has been answered, though it is still in sent.
	ended bool
	// doubtful is set once a try has had an unknown outcome.
	doubtful bool
	// An append has a sequence and a mark from when it is first sent until it has an outcome.
	sequence uint64
	mark     *[]byte
	done     func(w *api.WriteResponse, err error, doubtful bool)
}

// A pipeline holds requests from when they are made until they have an outcome, through
// any number of calls to different nodes.
type pipeline struct {
	try  time.Duration
	wake chan struct{}
	// sheds is Config.Sheds.
	sheds bool
	// spacing is the node's last word, as a time.Duration.
	spacing atomic.Int64

	mu     sync.Mutex // guards the rest
	closed bool
	unsent []*request
	// sent has those of the present call that have no outcome, by their index in it.
	sent map[uint64]*request
	next uint64
	// window bounds sent. It was opening at the last slow start.
	window, opening int
	// oldest is at most the lowest index in sent.
	oldest uint64
	// sequence is the last that was given out. mark is the newest from any node, or nil.
	sequence uint64
	mark     *[]byte
}

// A batch is the requests of one message, and what is true of them all.
type batch struct {
	bodies    []*api.AppendRequest
	bytes     int
	timeoutMs uint32
	mark      *[]byte
	floor     uint64
	resent    bool
}

func newPipeline(try time.Duration, sheds bool) *pipeline {
	return &pipeline{try: try, sheds: sheds, wake: make(chan struct{}, 1), sent: map[uint64]*request{}, window: math.MaxInt32, opening: firstWindow}
}

// sendAppends returns a function that sends batches on one call.
func sendAppends(call api.Tideline_AppendPipelineClient, producer string) func(batch) error {
	var lastMark *[]byte
	began := time.Now()
	return func(b batch) error {
		message := &api.AppendManyRequest{Appends: b.bodies, TimeoutMs: b.timeoutMs, Floor: b.floor, Resent: b.resent}
		message.SentMs = new(uint64(time.Since(began).Milliseconds()))
		if b.mark != lastMark {
			message.Producer, message.Mark, lastMark = producer, *b.mark, b.mark
		}
		return call.Send(message)
	}
}

func (p *pipeline) add(r *request) {
	p.mu.Lock()
	closed := p.closed
	if !closed {
		p.unsent = append(p.unsent, r)
	}
	p.mu.Unlock()
	if closed {
		r.done(nil, client.ErrClosed, r.doubtful)
		return
	}
	p.wakeSender()
}

func (p *pipeline) setMark(mark []byte) {
	p.mu.Lock()
	p.mark = &mark
	p.mu.Unlock()
	p.wakeSender()
}

func (p *pipeline) wakeSender() { signal(p.wake) }

// run uses one call until it fails, which it must once ctx ends. It shows every message to heard.
func (p *pipeline) run(ctx context.Context, receive func() (*api.Outcomes, error), heard func(*api.Outcomes), send func(batch) error) error {
	ctx, stopSending := context.WithCancel(ctx)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stopSending()
	sending.Go(func() { p.sendAll(ctx, send) })
	for {
		message, err := receive()
		if err != nil {
			return err
		}
		heard(message)
		p.spacing.Store(int64(time.Duration(message.SpacingUs) * time.Microsecond))
		if len(message.Mark) > 0 {
			p.setMark(message.Mark)
		}
		for _, outcome := range message.Outcomes {
			p.settle(outcome)
		}
		p.wakeSender() // The floor may have risen.
	}
}

// sendAll sends whatever has gathered while it sent the last message, and waits for more only if the node asks for that.
func (p *pipeline) sendAll(ctx context.Context, send func(batch) error) {
	for ctx.Err() == nil {
		b := p.takeBatch()
		switch {
		case len(b.bodies) == 0:
			select {
			case <-p.wake:
			case <-ctx.Done():
			}
		case send(b) != nil:
			return // The receiver learns why.
		case b.bytes < api.FullExchangeBytes:
			time.Sleep(time.Duration(p.spacing.Load()))
		}
	}
}

// dropStale refuses the new requests that have waited two thirds of their time to be sent. They would
// wait again in gRPC's buffers, and in a long overload each would reach the node just too late.
// It ends any other that is unsent at its deadline.
func (p *pipeline) dropStale() {
	var dropped []*request
	p.mu.Lock()
	now := time.Now()
	p.unsent = slices.DeleteFunc(p.unsent, func(r *request) bool {
		isNew := r.sequence == 0
		stale := now.After(r.deadline) || (isNew && now.Sub(r.made) >= 2*r.deadline.Sub(now))
		if stale {
			dropped = append(dropped, r)
		}
		return stale
	})
	p.mu.Unlock()
	for _, r := range dropped {
		r.done(nil, status.Error(codes.Aborted, "the node has not asked for it in time"), r.doubtful)
	}
}

// takeBatch returns the next message's requests, with a timeout that is within all their deadlines.
func (p *pipeline) takeBatch() batch {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unsent) == 0 || len(p.sent) >= p.window || p.mark == nil {
		return batch{}
	}
	first := *p.unsent[0] // As it was before it was numbered.
	b := batch{mark: cmp.Or(first.mark, p.mark), resent: first.sequence != 0}
	timeout := p.try
	mostBytes := batchBytes
	if p.sheds {
		mostBytes = sheddingBatchBytes
	}
	for ; len(p.unsent) > 0 && len(p.sent) < p.window && len(b.bodies) < api.MaxManyRequests && b.bytes < mostBytes; p.next++ {
		r := p.unsent[0]
		if r.mark != first.mark || r.deadline.Sub(first.deadline).Abs() > batchSpread {
			break
		}
		if !b.resent {
			if len(p.sent) > 0 && p.sequence+1-p.floor() >= sequenceWindow {
				break
			}
			p.sequence++
			r.sequence, r.mark = p.sequence, b.mark
			r.body.Sequence = r.sequence
		}
		p.unsent[0], p.unsent = nil, p.unsent[1:]
		p.sent[p.next] = r
		b.bodies = append(b.bodies, r.body)
		b.bytes += r.body.SizeVT()
		timeout = min(timeout, time.Until(r.deadline))
	}
	b.floor, b.timeoutMs = p.floor(), uint32(max(timeout.Milliseconds(), 1))
	return b
}

// floor returns the lowest sequence without an outcome. Some request must be in sent.
func (p *pipeline) floor() uint64 {
	for p.sent[p.oldest] == nil {
		p.oldest++
	}
	return p.sent[p.oldest].sequence
}

func (p *pipeline) settle(outcome *api.Outcome) {
	p.mu.Lock()
	r := p.sent[outcome.Index]
	delete(p.sent, outcome.Index)
	p.window = min(p.window, math.MaxInt32-1) + 1
	p.mu.Unlock()
	if r == nil {
		panic(fmt.Sprintf("the node sent an outcome for request %d, which is not waiting for one", outcome.Index))
	}
	if r.ended {
		return
	}
	code := codes.Code(outcome.Code)
	if code == codes.OK {
		r.done(outcome.Write, nil, false)
		return
	}
	repeat := worthRepeating(code)
	if r.sequence != 0 {
		// The outcome speaks for every call that carried this sequence, and a repeat takes a new one.
		r.doubtful, r.sequence, r.mark = false, 0, nil
		repeat = repeat && isRefusal(code)
	}
	r.doubtful = r.doubtful || !isRefusal(code)
	if repeat && time.Until(r.deadline) > retryPause {
		time.AfterFunc(retryPause, func() { p.add(r) })
		return
	}
	r.done(nil, status.Error(code, outcome.Message), r.doubtful)
}

// endOverdue gives up on the requests that were sent, once their time is over. Under overload a node reads them late.
func (p *pipeline) endOverdue() {
	var overdue []*request
	p.mu.Lock()
	now := time.Now()
	for _, r := range p.sent {
		if !r.ended && now.Sub(r.deadline) >= nodesHeadStart {
			r.ended, overdue = true, append(overdue, r)
		}
	}
	p.mu.Unlock()
	for _, r := range overdue {
		r.done(nil, status.Error(codes.DeadlineExceeded, "the node has sent no outcome in time"), true)
	}
}

// takeBack follows the end of a call. What was sent on it goes first on the next, in the
// same order, and whatever has run out of time fails with cause.
func (p *pipeline) takeBack(cause error) {
	p.mu.Lock()
	var again, failed []*request
	for _, index := range slices.Sorted(maps.Keys(p.sent)) {
		if r := p.sent[index]; !r.ended {
			r.doubtful, again = true, append(again, r)
		}
	}
	clear(p.sent)
	p.next, p.oldest = 0, 0
	now := time.Now()
	p.unsent = slices.DeleteFunc(append(again, p.unsent...), func(r *request) bool {
		over := p.closed || now.After(r.deadline)
		if over {
			failed = append(failed, r)
		}
		return over
	})
	p.mu.Unlock()
	for _, r := range failed {
		r.done(nil, cause, r.doubtful)
	}
}

// slowStart keeps the next call from being sent a whole backlog that it may never answer. If the
// last one was stranded, the oldest requests may all be for a shard that is down, and the rest must get past.
func (p *pipeline) slowStart(stranded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !stranded:
		p.opening = firstWindow
	case p.window == p.opening: // It had no outcome.
		p.opening = min(2*p.opening, sequenceWindow)
	}
	p.window = p.opening
}

func (p *pipeline) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.takeBack(client.ErrClosed)
}
