// Package grpcclient is the bench's client for `--api grpc`. It sends what the TypeScript package
// does, with the generated gRPC stubs and nothing else:
//
//   - It talks to one node at a time (client.go), and leaves it when the pulse stops or its standby says so (standby.go).
//   - It sends appends on a pipeline, and sends what has no outcome to the next node,
//     in order and with the same producer and sequences (pipeline.go).
//   - It renews in batches, and takes those that fail to its standby (renewals.go).
//   - It repeats other calls (calls.go), has all its watches on one call (watches.go), and resumes them from their cursors (watch.go).
//
// It borrows the Go client's result types, so that the bench records both alike. The
// checker needs offsets where the API gives only cursors, so it also decodes those. No
// decision of this package depends on them.
package grpcclient

import (
	"cmp"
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

	// order has Config.Addrs in an order of the client's own, so that those which leave a node spread over all the others.
	order   []string
	appends *pipeline
	// standby is nil while there is none.
	standby atomic.Pointer[visit]
	// leftAt is when it last left a node, if it has. For settledAfter from then on, it heeds no standby.
	leftAt atomic.Pointer[time.Time]

	mu sync.Mutex // guards the rest
	// visit is nil between nodes. arrived is closed when the next visit begins.
	visit   *visit
	arrived chan struct{}
	// renewals are about to be sent.
	renewals []*renewal
}

// A visit is the time spent with one node. Its context carries the token, and ends
// every call to the node when the client leaves.
type visit struct {
	ctx     context.Context
	service api.TidelineClient
	// plainWatches is set if the node has no WatchPipeline.
	plainWatches atomic.Bool

	mu        sync.Mutex
	watchCall *watchCall
}

// New returns a client, which connects in the background.
func New(config Config) *Client {
	c := &Client{config: config, keyPrefix: rand.Text()[:16], producer: rand.Text(), arrived: make(chan struct{})}
	c.life, c.stop = context.WithCancel(context.Background())
	for _, i := range mathrand.Perm(len(config.Addrs)) {
		c.order = append(c.order, config.Addrs[i])
	}
	c.appends = newPipeline(config.Timeout, config.Sheds)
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
	}
}

// roam visits node after node.
func (c *Client) roam() {
	defer c.appends.close()
	var next way
	for allowed, failures := api.PulseTimeout, 0; c.life.Err() == nil; {
		began := time.Now()
		var err error
		next, err = c.stayWith(next, allowed)
		c.leftAt.Store(new(time.Now()))
		c.appends.takeBack(err)
		if time.Since(began) >= settledAfter {
			allowed, failures = api.PulseTimeout, 0
			continue
		}
		if err == errTakenOver {
			continue
		}
		c.appends.slowStart(errors.Is(err, errCutOff) && time.Since(began) >= strandedAfter)
		if failures++; failures%len(c.order) == 0 {
			// The whole cluster may be busy, with a crowd such as this client is part of.
			allowed = min(2*allowed, longestSilence)
			sleep(c.life, lapPause/2+mathrand.N(lapPause))
		}
	}
	if next.conn != nil {
		next.conn.Close()
	}
}

// stayWith uses a node for as long as it is good. It returns where to go next, and why. Either way may have yet to be dialled.
func (c *Client) stayWith(w way, allowed time.Duration) (next way, err error) {
	next.place = w.place + 1
	if w.conn == nil {
		if w, err = c.dial(w.place); err != nil {
			return next, err
		}
	}
	defer func() { go w.conn.Close() }() // It may wait for a silent node.
	ctx, leave := context.WithCancelCause(c.life)
	defer leave(nil)
	ctx = c.withToken(ctx)
	v := &visit{ctx: ctx, service: api.NewTidelineClient(w.conn)}
	defer c.depart()

	// The timer runs from the dial on, since a frozen node's kernel still accepts connections.
	began, silence := time.Now(), time.AfterFunc(allowed, func() { leave(errSilent) })
	defer silence.Stop()
	var helpers sync.WaitGroup
	var standby, roomier way
	var name string
	var looking atomic.Bool
	arrive := sync.OnceFunc(func() {
		c.arrive(v)
		helpers.Go(func() {
			var why error
			standby, why = c.keepStandby(ctx, w.place, name)
			leave(why)
		})
	})
	heard := func(message *api.Outcomes) {
		if message.CutOff && !message.StillServes {
			leave(errCutOff)
			return
		}
		if time.Since(began) < settledAfter {
			silence.Reset(allowed)
		} else {
			silence.Reset(api.PulseTimeout)
		}
		if message.Node != "" && name == "" {
			name = message.Node
		}
		arrive()
		if message.Callers > 0 && !looking.Swap(true) {
			helpers.Go(func() {
				place := w.place + 1 + mathrand.N(max(len(c.order)-1, 1))
				found, better := c.look(ctx, place, &api.StandbyRequest{Node: name, Callers: message.Callers})
				if better {
					roomier = found
					leave(errTakenOver)
				}
				looking.Store(better)
			})
		}
	}

	call, err := v.service.AppendPipeline(ctx)
	if err == nil {
		err = c.appends.run(ctx, call.Recv, heard, sendAppends(call, c.producer))
	}
	leave(err)
	helpers.Wait()
	if roomier.conn != nil && standby.conn != nil {
		standby.conn.Close()
	}
	return cmp.Or(roomier, standby, next), context.Cause(ctx)
}

func (c *Client) dial(place int) (way, error) {
	conn, err := grpc.NewClient("passthrough:///"+c.order[place%len(c.order)], c.dialOptions()...)
	return way{conn, place}, err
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
