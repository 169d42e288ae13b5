package gateway

import (
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// This file is a circuit breaker for each shard. A call to a dead shard would wait until
// its deadline, and hold a part of its caller's budget all that time. A steady trickle of
// them would soon hold all of it, and the caller's calls to healthy shards would fail.
// So calls to silent shards share a small allowance, and those beyond it fail early.
// A renewal is always sent: a writer that never hears of it would expire a live lease.

const (
	// probeAfter is how long calls may wait for a shard before it is asked whether it is
	// there. A slow read alone says nothing: it may be waiting for a disk.
	probeAfter = 100 * time.Millisecond
	// silentAfter is how long that probe may take. An ordinary failover is shorter.
	silentAfter = 500 * time.Millisecond

	// silentAllowance is shared by a node's calls that wait for silent shards. The weights
	// make it an eighth of a token's calls or bytes, or a quarter of its slots for reads.
	silentAllowance    = 1024
	writeBytesPerUnit  = 32 << 10
	lookupWeight       = 16
	prefixLookupWeight = 4 * lookupWeight
	readWeight         = 4 * lookupWeight
	readLastWeight     = 20 * lookupWeight
)

const silentShardMessage = "the shard is silent, and too many calls are waiting for it already: try again later"

var (
	errSilentShard = status.Error(codes.Unavailable, silentShardMessage)
	// errSilentShardRefused is for a write without an idempotency key. With a key, this
	// node can't promise that no other call will take effect.
	errSilentShardRefused = status.Error(codes.Aborted, silentShardMessage)
)

// A breaker is safe for concurrent use.
type breaker struct {
	client    *client.Client
	shards    []circuit
	allowance *semaphore.Weighted
}

// A circuit is what the breaker knows of one shard.
type circuit struct {
	mu sync.Mutex
	// waiting counts the calls under way. They have had no sign of a quorum since since.
	waiting int
	since   time.Time
	probing bool
}

// breaker waits until the client knows how many shards there are.
func (g *Gateway) breaker(ctx context.Context, c *client.Client) (*breaker, error) {
	if b := g.circuits.Load(); b != nil {
		return b, nil
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	g.circuits.CompareAndSwap(nil, &breaker{c, make([]circuit, cluster.Shards), semaphore.NewWeighted(silentAllowance)})
	return g.circuits.Load(), nil
}

func (b *breaker) shardOf(name string) uint32 { return api.ShardOf(name, len(b.shards)) }

// silent reports whether a shard has failed to answer a probe, and sends one if it is due.
func (b *breaker) silent(shard uint32) bool {
	c := &b.shards[shard]
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.probing && c.waiting > 0 && time.Since(c.since) >= probeAfter {
		c.probing, c.since = true, time.Now()
		go b.probe(shard)
	}
	return c.probing && time.Since(c.since) >= silentAfter
}

// probe renews a lease that doesn't exist, until that is answered. This needs the shard's
// quorum and, unlike a read, doesn't wait behind the look-ups of a congested connection.
func (b *breaker) probe(shard uint32) {
	name := "0"
	for i := 1; b.shardOf(name) != shard; i++ {
		name = strconv.Itoa(i)
	}
	for {
		err := b.client.Renew(context.Background(), name, "probe", math.MaxUint64)
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	c := &b.shards[shard]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.probing, c.since = false, time.Now()
}

func (c *circuit) enter() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == 0 && !c.probing {
		c.since = time.Now()
	}
	c.waiting++
}

// leave ends a call. confirmed says that it has shown the shard to have a quorum.
func (c *circuit) leave(confirmed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting--
	if confirmed {
		c.since = time.Now()
	}
}

// A writeTicket is the place of a write or a renewal in the breaker.
type writeTicket struct {
	breaker *breaker
	shard   uint32
	// weight is what it holds of the allowance.
	weight int64
}

// admitWrite lets in a write, unless its shard is silent and the allowance is
// used up. One that is let in is never ended early, which would make its outcome unknown.
func (b *breaker) admitWrite(name, idempotencyKey string, bytes int) (writeTicket, error) {
	t := writeTicket{breaker: b, shard: b.shardOf(name)}
	if b.silent(t.shard) {
		t.weight = int64(1 + bytes/writeBytesPerUnit)
		if !b.allowance.TryAcquire(t.weight) {
			if idempotencyKey != "" {
				return t, errSilentShard
			}
			return t, errSilentShardRefused
		}
	}
	b.shards[t.shard].enter()
	return t, nil
}

func (t writeTicket) finish(err error) {
	t.breaker.shards[t.shard].leave(err == nil)
	if t.weight > 0 {
		t.breaker.allowance.Release(t.weight)
	}
}

// admitRenewal lets in every renewal. Where a write would be refused, it is sent with a short
// deadline, so that renewals for a dead shard can't fill a pipeline or their caller's budget.
// The caller must renew with the returned context, and then call finish.
func (b *breaker) admitRenewal(ctx context.Context, service string) (_ context.Context, finish func(error)) {
	ticket, err := b.admitWrite(service, "", 0)
	if err == nil {
		return ctx, ticket.finish
	}
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	return ctx, func(error) { cancel() }
}

// watchRead ends a read that waits for a silent shard and finds no room in the allowance.
// The caller must read with the returned context, and then call finish.
func (b *breaker) watchRead(ctx context.Context, request any) (_ context.Context, finish func()) {
	first, count, weight := b.describeRead(request)
	// A follower may still answer a read that accepts staleness, and the other shards
	// may answer a look-up by prefix. Any other read of a silent shard is judged at once.
	stale, ok := request.(interface{ GetMaxStalenessMs() uint32 })
	needsQuorum := count == 1 && (!ok || stale.GetMaxStalenessMs() == 0)
	patience := probeAfter
	if needsQuorum && b.silent(first) {
		patience = 0
	}
	ctx, end := context.WithCancelCause(ctx)
	for shard := first; shard < first+count; shard++ {
		b.shards[shard].enter()
	}
	timer := time.AfterFunc(patience, func() {
		for !b.anySilent(first, count) {
			select {
			case <-time.After(probeAfter):
			case <-ctx.Done():
				return
			}
		}
		if !b.allowance.TryAcquire(weight) {
			end(errSilentShard)
			return
		}
		<-ctx.Done()
		b.allowance.Release(weight)
	})
	return ctx, func() {
		timer.Stop()
		end(nil)
		for shard := first; shard < first+count; shard++ {
			b.shards[shard].leave(false)
		}
	}
}

// anySilent asks of every shard, so that all their probes start together.
func (b *breaker) anySilent(first, count uint32) (silent bool) {
	for shard := first; shard < first+count; shard++ {
		if b.silent(shard) {
			silent = true
		}
	}
	return silent
}

// A sizedRequest is any request of the public service.
type sizedRequest interface{ SizeVT() int }

// callWrite is call for a write in the shard of name.
func callWrite[Response any](ctx context.Context, g *Gateway, name string, r sizedRequest, work func(context.Context, *client.Client) (*Response, error)) (*Response, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*Response, error) {
		b, err := g.breaker(ctx, c)
		if err != nil {
			return work(ctx, c) // It fails in the same way, and says what that means for this write.
		}
		var key string
		if keyed, ok := r.(interface{ GetIdempotencyKey() string }); ok {
			key = keyed.GetIdempotencyKey()
		}
		ticket, err := b.admitWrite(name, key, r.SizeVT())
		if err != nil {
			return nil, err
		}
		response, err := work(ctx, c)
		ticket.finish(err)
		return response, err
	})
}

// callRead is call for a read.
func callRead[Response any](ctx context.Context, g *Gateway, request any, work func(context.Context, *client.Client) (*Response, error)) (*Response, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*Response, error) {
		b, err := g.breaker(ctx, c)
		if err != nil {
			return nil, err
		}
		ctx, finish := b.watchRead(ctx, request)
		defer finish()
		response, err := work(ctx, c)
		if err != nil && context.Cause(ctx) == errSilentShard {
			return nil, errSilentShard
		}
		return response, err
	})
}

// describeRead returns the shards that a read waits for, and its weight in the allowance.
func (b *breaker) describeRead(request any) (first, count uint32, weight int64) {
	switch r := request.(type) {
	case *api.ReadRequest:
		if r.GetStream() != "" {
			return b.shardOf(r.GetStream()), 1, readWeight
		}
		if uint64(r.GetShard()) < uint64(len(b.shards)) {
			return r.GetShard(), 1, readWeight
		}
	case *api.ReadLastRequest:
		return b.shardOf(r.Stream), 1, readLastWeight
	case *api.DiscoverRequest:
		if r.GetService() != "" {
			return b.shardOf(r.GetService()), 1, lookupWeight
		}
		return 0, uint32(len(b.shards)), prefixLookupWeight
	case *api.LoadCursorRequest:
		return b.shardOf(r.Name), 1, 1
	}
	return 0, 0, 0 // The client refuses it.
}
