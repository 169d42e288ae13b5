package guard

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// RequestTimeout is how long a caller may take to send a gRPC or HTTP request.
	RequestTimeout = time.Minute
	// healthCheckTimeout is the same for a health check, which has a few bytes.
	healthCheckTimeout = 2 * time.Second
)

var (
	errTooManyCalls   = exhausted("the token has too many calls under way on this node: wait for some, or call another node")
	errTooManyStreams = exhausted("the token has too many watches on this node: end some, or call another node")
	errTooManyBytes   = exhausted("the token has too many bytes of requests under way on this node: wait for some, or call another node")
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
// has a gRPC code. request is nil if it has yet to be decoded. See Quota.NewReservation for evict.
func (a *Account) HoldRequest(request any, bytes int, evict func()) (release func(), err error) {
	if bytes <= freeBytes {
		return func() {}, nil
	}
	hold := a.newRequestReservation(request, evict)
	if !hold.Take(bytes) {
		return nil, errTooManyBytes
	}
	return hold.Close, nil
}

// PassOf returns the pass of a gRPC call, given its context.
func PassOf(ctx context.Context) *Pass { return ctx.Value(callKey{}).(*call).pass }
