package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

// This file is PRODUCERS in tideline.proto. The decisions are in clientcore/producer.go.

var (
	errNoProducer      = status.Error(codes.InvalidArgument, "a sequence is for a pipeline whose first message names a producer")
	errAnotherProducer = status.Error(codes.InvalidArgument, "only a call's first message can name its producer")
	errSequences       = status.Error(codes.InvalidArgument, "a producer's sequences begin at 1, and must rise through the call")
)

// A producer is what the messages of a pipeline have said so far.
type producer struct {
	*client.Producer
	name string
	mark client.Mark
	// marked is set once a message has had a mark.
	marked bool
	last   uint64 // sequence
}

// startAppends starts one message's appends. If its numbering is wrong it starts none, and the call ends.
func (p *pipeline) startAppends(r *api.AppendManyRequest) error {
	if err := p.readNumbering(r); err != nil {
		return toStatus(err)
	}
	timeout := timeoutOf(r.TimeoutMs) - p.lateness.of(r.SentMs, time.Now())
	p.starting = r.Appends
	defer func() { p.starting = nil }()
	if p.producer == nil {
		for _, a := range r.Appends {
			if a.IdempotencyKey != "" && len(a.Mark) == 0 {
				a.Mark = r.Mark
			}
		}
		return startAll(p, r.Appends, outcomeBytes, timeout, p.startAppend)
	}
	return startAll(p, r.Appends, outcomeBytes, timeout, func(ctx context.Context, a *api.AppendRequest) {
		p.startNumbered(ctx, a, client.Numbering{Sequence: a.Sequence, Floor: r.Floor, Mark: p.producer.mark, Resent: r.Resent})
	})
}

func (p *pipeline) readNumbering(r *api.AppendManyRequest) error {
	first := p.producer == nil && p.started == 0 // No other goroutine changes started.
	switch {
	case r.Producer != "" && first:
		named, err := p.client.Producer(r.Producer)
		if err != nil {
			return err
		}
		// A caller that has left sends it all to another node. Going on here would double the load of every move.
		context.AfterFunc(p.ctx, named.Abandon)
		p.producer = &producer{Producer: named, name: r.Producer}
	case r.Producer != "" && (p.producer == nil || r.Producer != p.producer.name):
		return errAnotherProducer
	case p.producer == nil:
		return checkUnnumbered(r.Appends...)
	}
	// A caller may name its producer while it waits for its first mark.
	if len(r.Mark) > 0 || (len(r.Appends) > 0 && !p.producer.marked) {
		cluster, err := p.client.Cluster(p.ctx)
		if err != nil {
			return err
		}
		mark, err := cluster.ParseMark(r.Mark)
		if err != nil {
			return err
		}
		p.producer.mark, p.producer.marked = mark, true
		p.mu.Lock()
		p.callersMark, _ = requestCluster(cluster).ParseMark(r.Mark) // It has just been parsed.
		p.mu.Unlock()
	}
	for _, a := range r.Appends {
		if a.Sequence <= p.producer.last {
			return errSequences
		}
		p.producer.last = a.Sequence
	}
	return nil
}

// checkUnnumbered refuses a sequence that would be ignored, since its caller would take a retry for safe.
func checkUnnumbered(appends ...*api.AppendRequest) error {
	for _, a := range appends {
		if a.Sequence != 0 {
			return errNoProducer
		}
	}
	return nil
}

func (p *pipeline) startNumbered(ctx context.Context, r *api.AppendRequest, n client.Numbering) {
	p.start(ctx, r, n.Resent, func(done func(client.Ack, error)) error {
		options, err := appendOptions(ctx, p.client, r)
		if err != nil {
			return err
		}
		return p.producer.AppendAsync(ctx, r.Stream, n, options, done, r.Events...)
	})
}

// offerMarks gives the pipeline a mark for its caller every api.MarkInterval, until the call ends.
func (p *pipeline) offerMarks() {
	for {
		mark, err := p.nextMark()
		if errors.Is(err, context.DeadlineExceeded) && p.ctx.Err() == nil {
			continue // The client has yet to find the cluster.
		}
		if err != nil {
			return
		}
		select {
		case p.marks <- mark.Bytes():
		case <-p.ctx.Done():
			return
		}
		select {
		case <-time.After(api.MarkInterval):
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *pipeline) nextMark() (request.Mark, error) {
	own, err := p.client.Mark(p.ctx)
	if err != nil {
		return request.Mark{}, err
	}
	cluster, err := p.client.Cluster(p.ctx)
	if err != nil {
		return request.Mark{}, err
	}
	mark, err := requestCluster(cluster).ParseMark(own.Bytes())
	p.mu.Lock()
	callers := p.callersMark
	p.mu.Unlock()
	// The caller will keep this one, though it may know more of a shard that is silent now.
	mark = mark.Max(callers)
	// A node may be late to hear of an upgrade, and a producer can't go back to sequences without a tag.
	if p.gateway.ClusterVersion() >= api.ClusterVersion4 || callers.Nonce != 0 {
		mark.Nonce = max(rand.Uint64(), 1)
	}
	return mark, err
}

func requestCluster(c client.Cluster) request.Cluster {
	return request.Cluster{ID: c.ID, Shards: c.Shards, MaxEventBytes: c.MaxEventBytes}
}
