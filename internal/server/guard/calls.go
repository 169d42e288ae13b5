package guard

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

const (
	// RequestTimeout is how long a caller may take to send a gRPC or HTTP request.
	RequestTimeout = time.Minute
	// healthCheckTimeout is the same for a health check, which has a few bytes.
	healthCheckTimeout = 2 * time.Second
	// readWait is how long a read waits for the caller's earlier ones.
	readWait = 10 * time.Second
)

var (
	errTooManyCalls   = exhausted("the token has too many calls under way on this node: wait for some, or call another node")
	errTooManyStreams = exhausted("the token has too many watches on this node: end some, or call another node")
	errTooManyBytes   = exhausted("the token has too many bytes of requests under way on this node: wait for some, or call another node")
	errTooManyReads   = exhausted("the token has too many reads under way on this node: wait for some, or call another node")
	errStreamEvicted  = exhausted("the node ended this stream to make room: its token has too many, or has stopped reading too many")
	errEvicted        = errors.New("the node needs the room for another caller")
)

func exhausted(message string) error { return status.Error(codes.ResourceExhausted, message) }

// Enter is Bearer for a request that came on conn, which it claims for the token.
// conn is nil for the node's own connection in memory.
func (g *Guard) Enter(conn *Conn, header string) (*Pass, error) {
	pass, err := g.Bearer(header)
	if err != nil || conn == nil {
		return pass, err
	}
	if err := conn.Claim(pass.Account, conn.hangUp); err != nil {
		return nil, exhausted(err.Error())
	}
	return pass, nil
}

// HoldRequest charges the memory of a request that is about to be served. The error
// has a gRPC code. See Quota.NewHold for evict.
func (a *Account) HoldRequest(bytes int, evict func()) (release func(), err error) {
	if bytes <= freeBytes {
		return func() {}, nil
	}
	hold := a.RequestBytes.Acquire(bytes, evict)
	if hold == nil {
		return nil, errTooManyBytes
	}
	return hold.Close, nil
}

// PassOf returns the pass of a gRPC call, given its context.
func PassOf(ctx context.Context) *Pass { return ctx.Value(callKey{}).(*call).pass }

// readCost returns the slots that a request takes while the gateway gathers its answer,
// or nil if that answer is small. A slot for pages is about 1 MiB of the largest answer.
// Look-ups have slots of their own, so that discovery never waits behind a disk.
func (a *Account) readCost(request any) (slots *semaphore.Weighted, cost int64) {
	switch r := request.(type) {
	case *api.ReadRequest:
		return a.pageSlots, api.MaxBatchBytes >> 20
	case *api.ReadLastRequest:
		return a.pageSlots, (api.MaxReadLastBytes + api.MaxBatchBytes) >> 20
	case *api.DiscoverRequest:
		if r.GetService() == "" {
			return a.lookupSlots, 4 // It asks every shard.
		}
		return a.lookupSlots, 1
	}
	return nil, 0
}

// AwaitRead waits until the account has room for the answer to request. A few bytes can
// ask for megabytes, so the room is taken before the answer is fetched. The error has a
// gRPC code.
func (a *Account) AwaitRead(ctx context.Context, request any) (release func(), err error) {
	slots, cost := a.readCost(request)
	if slots == nil {
		return func() {}, nil
	}
	if !slots.TryAcquire(cost) {
		ctx, cancel := context.WithTimeout(ctx, readWait)
		defer cancel()
		if slots.Acquire(ctx, cost) != nil {
			return nil, errTooManyReads
		}
	}
	return func() { slots.Release(cost) }, nil
}
