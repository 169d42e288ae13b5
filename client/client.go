// Package client is the Go client of Tideline: an event log with a leased service
// registry on top.
//
// A [Client] learns the cluster from any node and sends each request straight to
// the node that writes its shard. When that node fails, the others push new routes
// and the client resends at once. When only the way to it fails, another node
// forwards the requests. Retries are automatic, and never store anything
// twice. Make one client for a process, and share it.
//
//   - [Client.Append] and [Client.AppendAsync] add events to a stream, and
//     [Client.Read] reads them back.
//   - [Client.Register] announces an instance of a service and keeps its lease alive.
//     [Client.Discover] lists a service once, and [Client.View] keeps the list current.
//   - [Client.WatchStream] and its siblings deliver changes in order, once each, and
//     can resume from a [Cursor].
//
// Package operator has the calls that found, repair, upgrade and restore a cluster.
//
// # Deadlines and errors
//
// A call ends by its context's deadline, or after Config.Timeout if there is none. One that
// searches every shard for a time, to start a group or a watch there, has that for each request.
// A write that fails is either [ErrRefused], and will never take effect, or
// [ErrOutcomeUnknown], and takes effect at most once. Test for these, and for the
// cause, with errors.Is.
//
// # Callbacks
//
// A client runs its callbacks one at a time, in order, on the goroutines that read
// its connections. A callback must not block, so it must not wait for another call
// of the same client either.
package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/giveway"
	"github.com/harborline/tideline/internal/request"
)

// A Client is safe for concurrent use. It makes no decisions itself: it connects a
// clientcore.Session to real connections, a real clock and its callers' goroutines.
type Client struct {
	*driver
	// origin is whom it calls for. See OnBehalfOf.
	origin request.Origin
}

// A driver is what the clients of one session share.
type driver struct {
	config       Config
	born         time.Time           // the zero of the session's clock
	pending      *semaphore.Weighted // bytes of appends that have not ended
	awaitingKeys *semaphore.Weighted // see maxAwaitingKeys
	ready        chan struct{}       // closed when the first routes arrive
	closing      chan struct{}
	denied       context.Context // ends if the cluster refuses the credentials before ready
	deny         context.CancelCauseFunc
	cluster      Cluster // without Nodes and History; fixed once ready is closed

	mu          sync.Mutex // guards the rest, and leases' state
	session     *clientcore.Session
	links       []*link
	linkIDs     []clientcore.LinkID // of links, in the same order
	unflushed   []*link             // those that are idle and have requests
	timer       *time.Timer
	timerAt     time.Duration
	callbacks   []callback
	spare       []callback               // the last batch, for reuse
	contests    map[giveway.Key]*contest // only in a gateway
	dispatching bool
	closed      bool
}

// New returns a client, which connects in the background. Calls wait for that.
func New(config Config) (*Client, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	c := &Client{driver: &driver{
		config:       config,
		born:         time.Now(),
		pending:      semaphore.NewWeighted(int64(config.MaxPendingBytes)),
		awaitingKeys: semaphore.NewWeighted(maxAwaitingKeys),
		ready:        make(chan struct{}),
		closing:      make(chan struct{}),
		timerAt:      clientcore.Never,
	}}
	c.denied, c.deny = context.WithCancelCause(context.Background())
	c.mu.Lock()
	defer c.unlock()
	c.timer = time.AfterFunc(clientcore.Never, c.tick)
	world := clientcore.World{
		Now:       c.now,
		Rand:      rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Log:       config.Logger,
		Dial:      c.openLink,
		Send:      func(id clientcore.LinkID, r *api.Request) { c.link(id).send(r) },
		Hold:      func(id clientcore.LinkID, hold bool) { c.link(id).hold(hold) },
		DelayAcks: func(id clientcore.LinkID, delay bool) { c.link(id).conn.DelayAcks(delay) },
		Close:     c.closeLink,
		LastByte:  func(id clientcore.LinkID) time.Duration { return time.Duration(c.link(id).lastByte.Load()) },
		Resending: func(id clientcore.LinkID) bool { return c.link(id).conn.Resending() },

		LookUpTrouble: config.dialer.LookUpTrouble,
	}
	c.session = clientcore.New(c.useLocalNode(config.sessionConfig(), world))
	return c, nil
}

// Close ends every call and watch with ErrClosed, and closes the connections.
// Leases are no longer renewed, but they are not deregistered. The callbacks that
// report all this may run after Close has returned.
func (c *Client) Close() error {
	c.mu.Lock()
	defer c.unlock()
	if !c.closed {
		c.closed = true
		close(c.closing)
		c.session.Close()
		c.timer.Stop()
	}
	return nil
}

// Cluster describes a cluster. Only Nodes and History ever change.
type Cluster struct {
	ID            uint64
	Shards        int
	MaxEventBytes int
	Nodes         []string
	// History is 0 until `tideline recover` begins another.
	History uint64
}

// ShardOf returns the shard of a stream or service.
func (c Cluster) ShardOf(name string) uint32 { return api.ShardOf(name, c.Shards) }

// CursorAt returns the cursor that goes on with the record at offset next. It comes
// from no read or watch, so any of that shard takes it.
func (c Cluster) CursorAt(shard uint32, next uint64) Cursor {
	return cursorAt(c.ID, c.History, place.AnySource, shard, next)
}

// Cluster waits until the client is connected, and describes the cluster.
func (c *Client) Cluster(ctx context.Context) (Cluster, error) {
	if _, err := c.begin(ctx); err != nil {
		return Cluster{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cluster := c.cluster
	cluster.Nodes, cluster.History = c.session.Nodes(), c.session.History()
	return cluster, nil
}

// Route returns a shard's epoch and its replicas, the writer first, as far as the
// client knows them now.
func (c *Client) Route(shard uint32) (epoch uint64, replicas []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if uint64(shard) >= uint64(c.session.Shards()) {
		return 0, nil
	}
	return c.session.Route(shard)
}

func (c *Client) now() time.Duration { return time.Since(c.born) }

func (c *Client) tick() {
	c.mu.Lock()
	c.timerAt = clientcore.Never
	c.session.Tick()
	c.dispatch()
}

func (c *Client) receive(l *link, answers []*api.Response) error {
	c.mu.Lock()
	if l.closed {
		c.mu.Unlock()
		return ErrClosed
	}
	for _, r := range answers {
		isPush := r.Id == 0
		c.session.Receive(l.id, r) // If one makes it close the link, it ignores the rest.
		if isPush {
			c.recycle(r) // The session keeps nothing of it.
		}
	}
	c.noteReadiness()
	c.dispatch()
	return nil
}

// noteReadiness wakes the calls that wait for the first routes, or for a denial.
func (c *Client) noteReadiness() {
	if s := c.session; c.cluster.Shards == 0 && s.Shards() > 0 {
		c.cluster = Cluster{ID: s.Cluster(), Shards: s.Shards(), MaxEventBytes: s.MaxEventBytes()}
		close(c.ready)
	} else if c.cluster.Shards == 0 && s.Denial() != nil {
		c.deny(s.Denial())
	}
}

// armTimer only ever moves the timer earlier. A tick that finds nothing to do is
// cheaper than moving it each time that a request is answered.
func (c *Client) armTimer() {
	if next := c.session.Next(); next < c.timerAt {
		c.timerAt = next
		c.timer.Reset(next - c.now())
	}
}
