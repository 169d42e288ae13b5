package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/clientcore"

	"github.com/harborline/tideline/api"
)

// A Client is a machine that runs the client library's session.
type Client struct {
	// Timeout is the deadline of the operations that start from now on.
	Timeout time.Duration
	// ShedAfter is given to its appends, as in client.AppendOptions.
	ShedAfter time.Duration
	// BehindProxy hides from the client that the network is losing its packets.
	BehindProxy bool
	// RoutesPushed counts the shards' routes that have arrived unasked.
	RoutesPushed int

	cluster *Cluster
	number  int
	session *clientcore.Session
	clock   clock
	links   map[clientcore.LinkID]*link
	cut     map[*Node]bool
	alarmAt time.Duration
	// troubled is set once the client has had a fault of its own, which L2 exempts.
	troubled bool
	leases   []*Lease
	serial   int
	gateway  bool
	// behindBalancer is set if no node's own address can be reached.
	behindBalancer bool
	// While it is frozen, overdue has what it would have done. thawedAt is when that last ended.
	frozen   bool
	overdue  []func()
	thawedAt time.Duration
}

// NewClient starts a client that knows the founders' addresses, and waits until it has routes.
func (c *Cluster) NewClient() *Client {
	c.t.Helper()
	return c.newClient(clientcore.Config{Seeds: c.Nodes[0].Join})
}

// NewClientOf starts a client that connects only to these nodes, which forward its requests.
func (c *Cluster) NewClientOf(nodes ...*Node) *Client {
	c.t.Helper()
	config := clientcore.Config{OnlySeeds: true}
	for _, n := range nodes {
		config.Seeds = append(config.Seeds, n.Addr)
	}
	return c.newClient(config)
}

const balancerAddr = "balancer:7400"

// NewClientBehindBalancer starts a client whose every connection goes to a random node, alive or not.
func (c *Cluster) NewClientBehindBalancer(onlySeeds bool) *Client {
	c.t.Helper()
	return c.newClient(clientcore.Config{Seeds: []string{balancerAddr}, OnlySeeds: onlySeeds})
}

// NewGatewayOf starts a client that is treated as a node's own gateway is, and behaves like it.
func (c *Cluster) NewGatewayOf(n *Node) *Client {
	c.t.Helper()
	return c.newClient(clientcore.Config{Seeds: []string{n.Addr}, OnlySeeds: true, BoundStalledWork: true})
}

func (c *Cluster) newClient(config clientcore.Config) *Client {
	c.t.Helper()
	c.clients++
	cl := &Client{
		Timeout: 20 * time.Second, cluster: c, number: c.clients, clock: c.newClock(),
		links: map[clientcore.LinkID]*link{}, cut: map[*Node]bool{}, alarmAt: never, gateway: config.BoundStalledWork,
		behindBalancer: slices.Contains(config.Seeds, balancerAddr),
	}
	cl.session = clientcore.New(config, clientcore.World{
		Now:       cl.now,
		Rand:      rand.New(rand.NewPCG(c.Rand.Uint64(), 0)),
		Log:       c.logger(cl),
		Dial:      cl.dial,
		Send:      func(id clientcore.LinkID, r *api.Request) { cl.links[id].request(r) },
		Hold:      func(id clientcore.LinkID, hold bool) { cl.links[id].requests.set(hold) },
		DelayAcks: func(id clientcore.LinkID, delay bool) { cl.links[id].packets.delaysAcks = delay },
		Close: func(id clientcore.LinkID) {
			cl.links[id].close()
			delete(cl.links, id)
		},
		Resending: func(id clientcore.LinkID) bool { return !cl.BehindProxy && cl.links[id].resending() },
	})
	cl.rearm()
	c.RunUntil(Patience, func() bool { return cl.session.Shards() > 0 })
	return cl
}

func (cl *Client) String() string { return fmt.Sprint("c", cl.number) }

func (cl *Client) now() time.Duration { return cl.clock.read(cl.cluster.Now()) }

var errReset = errors.New("connection reset")

func (cl *Client) dial(id clientcore.LinkID, addr string) {
	c := cl.cluster
	n := c.nodeAt(addr)
	if addr == balancerAddr {
		n = c.Nodes[c.Rand.IntN(len(c.Nodes))]
	}
	hidden := cl.behindBalancer && addr != balancerAddr
	if n == nil { // No machine has the address, so nothing comes back.
		n, hidden = c.Nodes[0], true
	}
	c.Tracef("%v dials %v", cl, n)
	cl.links[id] = c.connect(&link{
		name:    cl.String(),
		local:   cl.gateway,
		blocked: func() bool { return hidden || cl.frozen || len(cl.cut) > 0 && cl.cut[n] || c.Unplugged(n) },
		receive: func(r *api.Response) {
			if r.Id == 0 {
				cl.RoutesPushed += len(r.Routes.GetShards())
			}
			cl.session.Receive(id, r)
			cl.rearm()
		},
		broken: func() {
			cl.session.Broken(id, errReset)
			cl.rearm()
		},
	}, n)
}

// rearm must follow every call into the session.
func (cl *Client) rearm() {
	c, next := cl.cluster, cl.session.Next()
	if next == clientcore.Never {
		return
	}
	if at := max(cl.clock.when(next), c.Now()+time.Microsecond); at < cl.alarmAt {
		cl.alarmAt = at
		c.time.At(at, func() {
			if cl.alarmAt == at && !cl.frozen {
				cl.alarmAt = never
				cl.session.Tick()
				cl.rearm()
			}
		})
	}
}

// Cut stalls the client's connections to these nodes, old and new, until Mend.
func (cl *Client) Cut(nodes ...*Node) {
	cl.cluster.Tracef("%v can't reach %v", cl, nodes)
	cl.trouble()
	for _, n := range nodes {
		cl.cut[n] = true
	}
}

// Avoid is Cut for one node, with no excuse for losing a lease: the others can forward.
func (cl *Client) Avoid(n *Node) {
	cl.cluster.Tracef("%v can't reach %v", cl, n)
	cl.cut[n] = true
}

// Mend undoes every Cut of this client.
func (cl *Client) Mend() {
	cl.cluster.Tracef("%v can reach every node", cl)
	clear(cl.cut)
	cl.cluster.pumpLinks()
}

// Freeze stops the client's process, and returns Thaw.
func (cl *Client) Freeze() (thaw func()) {
	cl.cluster.Tracef("%v is frozen", cl)
	cl.trouble()
	cl.frozen = true
	return cl.Thaw
}

// Thaw ends a Freeze. The client goes on with its own work before it reads anything.
func (cl *Client) Thaw() {
	if !cl.frozen {
		return
	}
	cl.cluster.Tracef("%v thaws", cl)
	overdue := cl.overdue
	cl.frozen, cl.overdue, cl.alarmAt, cl.thawedAt = false, nil, never, cl.cluster.Now()
	for _, f := range overdue {
		f()
	}
	cl.rearm()
	cl.cluster.pumpLinks()
}

// after runs f in the client's process.
func (cl *Client) after(d time.Duration, f func()) {
	cl.cluster.After(d, func() {
		if cl.frozen {
			cl.overdue = append(cl.overdue, f)
			return
		}
		f()
		cl.rearm()
	})
}

// Disconnect resets the client's connections, and loses what is in them.
func (cl *Client) Disconnect() {
	cl.cluster.Tracef("%v's connections break", cl)
	for _, id := range slices.Sorted(maps.Keys(cl.links)) {
		cl.links[id].reset()
	}
}

// Close ends the session and its connections. Its leases and watches must have been ended.
func (cl *Client) Close() {
	cl.cluster.Tracef("%v leaves", cl)
	cl.session.Close()
}

func (cl *Client) trouble() {
	cl.troubled = true
	for _, l := range cl.leases {
		l.protect(false)
	}
}

// Unique returns a string that no other call returns, for a payload or an endpoint.
func (cl *Client) Unique() string {
	cl.serial++
	return fmt.Sprintf("%v-%d", cl, cl.serial)
}
