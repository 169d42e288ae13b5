// Package grpcclient is the bench's client for `--api grpc`. It does what docs/api.md
// asks of a caller in any language, with the generated gRPC stubs and nothing else:
//
//   - It talks to one node at a time, and leaves it when the pulse stops (client.go).
//   - It sends appends and renewals on pipelines, and sends what has no outcome to the
//     next node, in order and with the same producer and sequences (pipeline.go).
//   - It takes a renewal that has failed to other nodes, however well its own looks (elsewhere.go).
//   - It repeats other calls (calls.go), and resumes watches from their cursors (watch.go).
//
// It borrows the Go client's result types, so that the bench records both alike. The
// checker needs offsets where the API gives only cursors, so it also decodes those. No
// decision of this package depends on them.
package grpcclient

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

const (
	// retryPause spaces the tries of a request that a node has failed.
	retryPause = 50 * time.Millisecond
	// lapPause spaces the laps through all the nodes while none of them will do, give or take half.
	lapPause = 50 * time.Millisecond
	// The silence that a node is allowed doubles, up to longestSilence, after each lap in which none
	// would do. It is api.PulseTimeout again once a node has kept the client for settledAfter.
	longestSilence = 4 * api.PulseTimeout
	settledAfter   = 10 * time.Second
	// strandedAfter is how long a node keeps a caller that waits for a shard beyond its reach.
	strandedAfter = time.Second
)

var (
	errSilent = errors.New("the node's pulse has stopped")
	errCutOff = errors.New("the node is cut off from the cluster")
)

// Config says how to reach a cluster.
type Config struct {
	Addrs []string
	// Timeout bounds each request, with all its tries.
	Timeout time.Duration
	// Sheds has it drop stale appends and end overdue ones itself, as a caller must under overload. That hides a
	// node which overruns timeout_ms from the check of deadlines, so it is off unless the links or cores are limited.
	// See journal/reviews/replaced-tests.md.
	Sheds bool
	// TLS is nil, and Token empty, for a cluster without them.
	TLS   *tls.Config
	Token string
	// Dial is optional.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Cluster decodes cursors.
	Cluster client.Cluster
}

// A Client is safe for concurrent use. Its methods are like those of client.Client.
type Client struct {
	config Config
	life   context.Context
	stop   context.CancelFunc
	// An idempotency key is keyPrefix and a number.
	keyPrefix string
	keys      atomic.Uint64
	producer  string

	appends  *pipeline[*api.AppendRequest]
	renewals *pipeline[*api.LeaseRequest]
	// scouted is a connection to the next node, or nil. One visit sets it, and the next takes it.
	scouted *grpc.ClientConn

	mu sync.Mutex // guards the rest
	// visit is nil between nodes. arrived is closed when the next visit begins.
	visit   *visit
	arrived chan struct{}
	// spares has a connection for each node that has been given a renewal by itself.
	spares map[string]*grpc.ClientConn
}

// A visit is the time spent with one node. Its context carries the token, and ends
// every call to the node when the client leaves.
type visit struct {
	ctx     context.Context
	service api.TidelineClient
}

// New returns a client, which connects in the background.
func New(config Config) *Client {
	c := &Client{config: config, keyPrefix: rand.Text()[:16], producer: rand.Text(), arrived: make(chan struct{})}
	c.life, c.stop = context.WithCancel(context.Background())
	c.spares = map[string]*grpc.ClientConn{}
	c.appends = newPipeline(config.Timeout, func(r *api.AppendRequest, sequence uint64) { r.Sequence = sequence })
	c.renewals = newPipeline[*api.LeaseRequest](renewalTry, nil)
	c.appends.sheds, c.renewals.sheds = config.Sheds, config.Sheds
	c.renewals.repeat = c.renewElsewhere
	go c.roam()
	if config.Sheds {
		go c.keepDeadlines()
	}
	return c
}

// Close fails what has no outcome yet.
func (c *Client) Close() error {
	c.stop()
	return nil
}

// Cluster waits until a node's pulse has been heard.
func (c *Client) Cluster(ctx context.Context) (client.Cluster, error) {
	_, err := c.awaitVisit(ctx)
	return c.config.Cluster, err
}

func (c *Client) newKey() string { return c.keyPrefix + strconv.FormatUint(c.keys.Add(1), 36) }

// keepDeadlines ends requests whose time is over, also while no node reads or answers.
func (c *Client) keepDeadlines() {
	for sleep(c.life, nodesHeadStart) {
		c.appends.dropStale()
		c.appends.endOverdue()
		c.renewals.dropStale()
		c.renewals.endOverdue()
	}
}

// roam visits node after node. Each client has an order of its own, so those that leave
// a node spread over all the others.
func (c *Client) roam() {
	defer c.renewals.close()
	defer c.appends.close()
	defer func() {
		if c.scouted != nil {
			c.scouted.Close()
		}
	}()
	order := mathrand.Perm(len(c.config.Addrs))
	for allowed, failures, i := api.PulseTimeout, 0, 0; c.life.Err() == nil; i++ {
		began := time.Now()
		err := c.stayWith(c.config.Addrs[order[i%len(order)]], c.config.Addrs[order[(i+1)%len(order)]], allowed)
		c.appends.takeBack(err)
		c.renewals.takeBack(err)
		if time.Since(began) >= settledAfter {
			allowed, failures = api.PulseTimeout, 0
			continue
		}
		c.appends.slowStart(errors.Is(err, errCutOff) && time.Since(began) >= strandedAfter)
		if failures++; failures%len(order) == 0 {
			// The whole cluster may be busy, with a crowd such as this client is part of.
			allowed = min(2*allowed, longestSilence)
			sleep(c.life, lapPause/2+mathrand.N(lapPause))
		}
	}
}

// stayWith uses a node for as long as it is good, and returns why it no longer is. next is the node to follow it.
func (c *Client) stayWith(addr, next string, allowed time.Duration) error {
	conn, err := c.connect(addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, leave := context.WithCancelCause(c.life)
	defer leave(nil)
	ctx = c.withToken(ctx)
	v := &visit{ctx, api.NewTidelineClient(conn)}
	defer c.depart()

	// The timer runs from the dial on, since a frozen node's kernel still accepts connections.
	began, silence := time.Now(), time.AfterFunc(allowed, func() { leave(errSilent) })
	defer silence.Stop()
	late := make(chan struct{}, 1)
	var messages atomic.Uint64
	overdue := time.AfterFunc(api.PulseInterval, func() { signal(late) })
	defer overdue.Stop()
	arrive := sync.OnceFunc(func() { c.arrive(v) })
	heard := func(message *api.Outcomes) {
		if message.CutOff && !message.StillServes {
			leave(errCutOff)
			return
		}
		messages.Add(1)
		overdue.Reset(api.PulseInterval)
		if time.Since(began) < settledAfter {
			silence.Reset(allowed)
		} else {
			silence.Reset(api.PulseTimeout)
		}
		arrive()
	}

	var pipelines errgroup.Group
	pipelines.Go(func() error {
		for {
			select {
			case <-late:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			// A caller that has lately moved waits the whole silence, so that a busy cluster's don't move in herds.
			if before := messages.Load(); time.Since(began) >= settledAfter {
				if c.scout(ctx, next, func() bool { return messages.Load() == before }) {
					leave(errSilent)
				}
			}
		}
	})
	pipelines.Go(func() error {
		call, err := v.service.AppendPipeline(ctx)
		if err == nil {
			err = c.appends.run(ctx, call.Recv, heard, sendAppends(call, c.producer))
		}
		leave(err)
		return context.Cause(ctx)
	})
	pipelines.Go(func() error {
		call, err := v.service.RenewPipeline(ctx)
		if err == nil {
			err = c.renewals.run(ctx, call.Recv, heard, func(b batch[*api.LeaseRequest]) error {
				return call.Send(&api.RenewManyRequest{Leases: b.bodies, TimeoutMs: b.timeoutMs})
			})
		}
		leave(err)
		return context.Cause(ctx)
	})
	return pipelines.Wait()
}

// connect returns the connection that a scout has left, or a new one.
func (c *Client) connect(addr string) (*grpc.ClientConn, error) {
	if conn := c.scouted; conn != nil {
		c.scouted = nil
		return conn, nil
	}
	return c.dial(addr)
}

func (c *Client) dial(addr string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr, c.dialOptions()...)
}

// scout reports whether another node has a pulse while this one is still silent. If so, it leaves its connection for the next visit.
func (c *Client) scout(ctx context.Context, addr string, stillSilent func() bool) bool {
	conn, err := c.dial(addr)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, api.PulseTimeout)
	defer cancel()
	if call, err := api.NewTidelineClient(conn).RenewPipeline(ctx); err == nil {
		if pulse, err := call.Recv(); err == nil && !pulse.CutOff && stillSilent() {
			c.scouted = conn
			return true
		}
	}
	conn.Close()
	return false
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c *Client) withToken(ctx context.Context) context.Context {
	if c.config.Token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.config.Token)
}

func (c *Client) dialOptions() []grpc.DialOption {
	security := insecure.NewCredentials()
	if c.config.TLS != nil {
		security = credentials.NewTLS(c.config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxResponseBytes)),
		// Fixed windows spare the connection the pings that would size them.
		grpc.WithStaticStreamWindowSize(256 << 10),
		grpc.WithStaticConnWindowSize(4 << 20),
	}
	if c.config.Dial != nil {
		options = append(options, grpc.WithContextDialer(c.config.Dial))
	}
	return options
}

func (c *Client) arrive(v *visit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.visit = v
	close(c.arrived)
	c.arrived = make(chan struct{})
}

func (c *Client) depart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.visit = nil
}

func (c *Client) awaitVisit(ctx context.Context) (*visit, error) {
	for {
		c.mu.Lock()
		v, arrived := c.visit, c.arrived
		c.mu.Unlock()
		if v != nil && v.ctx.Err() == nil {
			return v, nil
		}
		select {
		case <-arrived:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-c.life.Done():
			return nil, client.ErrClosed
		}
	}
}

// worthRepeating reports whether a request that failed with code may succeed later.
func worthRepeating(code codes.Code) bool {
	return !isRefusal(code) || code == codes.Aborted || code == codes.ResourceExhausted
}

// isRefusal reports whether code means that the try will never take effect.
func isRefusal(code codes.Code) bool {
	switch code {
	case codes.InvalidArgument, codes.FailedPrecondition, codes.OutOfRange, codes.NotFound, codes.AlreadyExists,
		codes.ResourceExhausted, codes.Unauthenticated, codes.PermissionDenied, codes.Aborted:
		return true
	}
	return false
}

// failure is the Go client's error for a request whose last try failed with err.
// doubtful says whether any of its tries may take effect.
func failure(err error, doubtful bool) error {
	code := status.Code(err)
	switch {
	case doubtful:
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	case code == codes.NotFound || code == codes.AlreadyExists:
		return fmt.Errorf("%w: %w: %w", client.ErrRefused, client.ErrNoLease, err)
	}
	return fmt.Errorf("%w: %w", client.ErrRefused, err)
}

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
