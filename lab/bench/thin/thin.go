// Package thin is the least client that real nodes accept, for measuring them without the
// cost and the waits of the Go client.
//
// One goroutine runs a Loop with hundreds of Clients, each of which has a connection to every
// node. A Client follows routes, sends again what was turned away, heeds credit and dials
// again. It has no TLS, forwarding, pings or quiet sessions, so it leaves a silent node only
// when another node tells it to.
//
// Nothing here is safe for concurrent use, and callbacks run inside Loop.Exchange.
package thin

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/netloop"
)

// ErrTimeout ends a request that had no final answer in time. It may yet take effect.
var ErrTimeout = errors.New("thin client: no answer in time")

// An Error is a node's answer that ends a request.
type Error struct {
	Code    api.Code
	Message string
}

func (e *Error) Error() string { return e.Code.String() + ": " + e.Message }

// Config is what the clients of a Loop have in common.
type Config struct {
	Addrs  []string
	Shards int
	// Dial must return a TCP connection.
	Dial    func(ctx context.Context, addr string) (net.Conn, error)
	Timeout time.Duration
	// Post has the loop's goroutine make a call. Other goroutines use it.
	Post func(func())
}

// A Loop runs some clients.
type Loop struct {
	config  Config
	ctx     context.Context
	sockets *netloop.Loop
	clients []*Client
	swept   int       // Counts the clients whose deadlines have been looked at.
	now     time.Time // When the last exchange began.
	paused  []*shard  // Those that were turned away, and are to try again.
	spare   []*call
	// response is the one being handled. It points into the sockets' buffer.
	response api.Response
}

// NewLoop returns a loop whose clients dial until ctx ends.
func NewLoop(ctx context.Context, config Config) (*Loop, error) {
	sockets, err := netloop.New()
	return &Loop{config: config, ctx: ctx, sockets: sockets, now: time.Now()}, err
}

// Exchange writes the requests that have been made, and handles the answers that have
// arrived. It doesn't wait, so call it often.
func (l *Loop) Exchange() {
	l.now = time.Now()
	l.resumePaused()
	l.sockets.Flush()
	l.sockets.Read()
	if len(l.clients) > 0 { // One client at a time, so that no exchange is long.
		l.swept++
		l.clients[l.swept%len(l.clients)].expireCalls()
	}
	l.sockets.Flush()
}

// Close hangs up for every client. Their requests get no outcome.
func (l *Loop) Close() { l.sockets.Close() }

// A Client is one producer, with its own connections.
type Client struct {
	loop     *Loop
	producer uint64
	links    map[string]*link // By address.
	shards   []shard
	attempts map[uint64]*call // By the request's id.
	lastID   uint64
	routed   chan struct{}
}

// NewClient returns a client, which begins to connect.
func (l *Loop) NewClient() *Client {
	c := &Client{
		loop: l, producer: rand.Uint64() | 1, links: map[string]*link{}, shards: make([]shard, l.config.Shards),
		attempts: map[uint64]*call{}, lastID: wantID, routed: make(chan struct{}),
	}
	for i := range c.shards {
		c.shards[i] = shard{client: c, id: uint32(i)}
	}
	for _, addr := range l.config.Addrs {
		c.link(addr)
	}
	l.clients = append(l.clients, c)
	return c
}

// Routed is closed once the client has had routes. Any goroutine may use it.
func (c *Client) Routed() <-chan struct{} { return c.routed }

// A Done takes the outcome of a request. It must keep no part of the response, which is nil with an error.
type Done func(*api.Response, error)

// Append appends a copy of one event to a stream.
func (c *Client) Append(stream string, event []byte, done Done) {
	k := c.newCall(c.shardOf(stream), done)
	k.event[0] = append(k.event[0], event...)
	k.write.Name, k.write.Events = stream, k.event[:]
	k.startWrite()
}

// Register registers an instance, in place of any with its name.
func (c *Client) Register(in *api.Instance, done Done) {
	k := c.newCall(c.shardOf(in.Service), done)
	k.write.Name, k.write.Register = in.Service, in
	k.startWrite()
}

// Deregister ends an incarnation.
func (c *Client) Deregister(in *api.Instance, done Done) {
	k := c.newCall(c.shardOf(in.Service), done)
	k.write.Name, k.write.Deregister = in.Service, in
	k.startWrite()
}

// Renew renews a lease once.
func (c *Client) Renew(renew *api.Renew, done Done) {
	k := c.newCall(c.shardOf(renew.Service), done)
	k.request.Renew = renew
	k.start()
}

// Lookup reads a service at its shard's writer.
func (c *Client) Lookup(service string, done Done) {
	k := c.newCall(c.shardOf(service), done)
	k.request.Lookup = &api.Lookup{Filter: &api.Filter{Kind: api.Filter_SERVICE, Name: service}}
	k.start()
}

// Subscribe calls take with each answer of a subscription that starts now, and
// follows the shard's writer. It ends only with an error.
func (c *Client) Subscribe(shard uint32, filter *api.Filter, take Done) {
	k := c.newCall(&c.shards[shard], take)
	k.request.Subscribe = &api.Subscribe{Filter: filter, Credit: watchWindow, CountsHeaders: true}
	k.start()
}

func (c *Client) shardOf(name string) *shard { return &c.shards[api.ShardOf(name, len(c.shards))] }
