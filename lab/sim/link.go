package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim/check"
)

// A link is a client's connection to a node. Unlike the network between nodes it keeps
// order and never repeats. When it is cut it stalls, and when its process is gone it breaks.
type link struct {
	cluster *Cluster
	name    string
	token   access.TokenID
	tenant  access.Tenant
	local   bool // Whether it stands for a session in the node's own process.
	machine *Node
	process *process // That which accepted the connection.

	blocked func() bool // Whether the client's own network is cut.
	receive func(*api.Response)
	broken  func()

	session   *node.Session // Set once the connection has reached a process.
	caller    *relay.Caller // Set once the node has accepted the Hello.
	relays    bool          // Whether the relay has answered.
	exchanges map[uint64]*check.Exchange
	up, down  pipe
	in, out   flow // Its places on the node's link.
	snapshots int  // How many of the responses in down have a snapshot.
	closed    bool // At the client's end.

	reassuredAt time.Duration

	requests, responses hold
	packets             packets
}

// A pipe is one direction of a link.
type pipe []packet

type packet struct {
	due     time.Duration
	deliver func()
}

// congestion is how many responses may wait in a link before the node is told to hold back.
const congestion = 8

// reassureEvery is as in the server.
const reassureEvery = 200 * time.Millisecond

func (c *Cluster) connect(l *link, n *Node) *link {
	l.cluster, l.machine, l.exchanges = c, n, map[uint64]*check.Exchange{}
	c.links = append(c.links, l)
	return l
}

// request sends r from the client.
func (l *link) request(r *api.Request) {
	c := l.cluster
	var x *check.Exchange
	if !r.IsFlowControl() {
		x = c.checker.Sent(r)
	}
	arrive := func(handle func(*api.Request)) func() {
		return func() {
			if c.tracing() && !r.Ping {
				c.Tracef("%v gets from %s: %v", l.machine, l.name, r)
			}
			if x != nil {
				l.exchanges[r.Id] = x
				c.checker.Arrived(r)
			}
			handle(r)
		}
	}
	route := func() {
		if l.caller != nil && relay.SkipsTurn(r, l.machine.Addr) {
			l.process.relay.post(arrive(l.forward))
		} else {
			l.process.request(requestCost(r), arrive(l.handle))
		}
	}
	l.requests.pass(func() { l.rationRequest(func() { l.push(&l.up, r, route) }) })
}

// handle gives an append to the node as a server does, in memory that the node may overwrite.
func (l *link) handle(r *api.Request) {
	if r.NoticeExchange != nil {
		l.exchangeNotices(r)
		return
	}
	if r.Write != nil {
		if encoded := frame.Marshal(nil, r); new(flat.Decoder).Decode(encoded) != nil {
			a := flat.Append{Encoded: encoded, Producer: r.Write.Producer, Shard: r.Shard}
			var q prefetch.Queue // Prefetching changes nothing, but must not fail in any state.
			l.session.PrefetchAppend(&q, a)
			q.Run()
			l.session.HandleAppend(a)
			return
		}
	}
	if l.session.Handle(r); r.Hello != nil {
		l.caller = l.session.Caller()
	}
}

// exchangeNotices stands for the server's part, without its challenges and signatures: no client here forges or keeps a notice.
func (l *link) exchangeNotices(r *api.Request) {
	n, answer := l.process.node, &api.Response{Id: r.Id}
	if l.cluster.config.WithoutTLS {
		l.Send(answer)
		return
	}
	if notice, err := shardmap.DecodeNotice(r.NoticeExchange.Notice); err == nil {
		n.HearOf(notice)
	}
	if m := n.Map(); m != nil {
		answer.NoticeExchange = &api.NoticeExchange{Cluster: m.Cluster, Notice: m.Notice(l.machine.Addr).Encode()}
	}
	l.Send(answer)
}

// SendFlat implements flat.Conn.
func (l *link) SendFlat(a flat.Answer, _ int) {
	if l.local {
		l.Send(a.Response())
		return
	}
	r := new(api.Response)
	if err := r.UnmarshalVTUnsafe(a.Encode(nil)); err != nil {
		panic(err)
	}
	l.Send(r)
}

// Send implements node.Conn.
func (l *link) Send(r *api.Response) { l.sendInTurn(r, func() { l.write(r) }) }

// sendInTurn calls write when r may leave.
func (l *link) sendInTurn(r *api.Response, write func()) {
	if cpu := l.process.cpu; cpu != nil {
		cpu.owed += responseCost(r)
	}
	l.noteAnswer(r)
	l.responses.pass(write)
}

func (l *link) noteAnswer(r *api.Response) {
	c := l.cluster
	if c.tracing() {
		c.Tracef("%v answers %s: %s", l.machine, l.name, describeResponse(r))
	}
	if x := l.exchanges[r.Id]; x != nil {
		p := l.process
		c.observe(p)
		x.Answered(r, check.Speaker{Map: p.node.Map(), Confirmed: p.confirmed})
	}
	l.snapshots += min(len(r.Snapshot), 1)
}

func (l *link) write(r *api.Response) {
	snapshots := min(len(r.Snapshot), 1)
	l.acknowledge()
	l.push(&l.down, r, func() {
		l.snapshots -= snapshots
		if !l.closed {
			l.receive(r)
		}
	})
}

// Backlogged implements node.Conn.
func (l *link) Backlogged() bool { return len(l.down) > congestion/2 }

// Congested implements node.Conn.
func (l *link) Congested() bool { return len(l.down) > congestion }

// close closes the client's end. What it has sent may still arrive.
func (l *link) close() {
	if l.closed {
		return
	}
	l.closed = true
	l.rationRequest(func() { l.push(&l.up, new(api.Request), l.end) })
}

// reset breaks the link at both ends at once. What is on its way is lost.
func (l *link) reset() {
	l.end()
	if !l.closed {
		l.closed = true
		l.cluster.After(0, l.broken)
	}
}

func (l *link) end() {
	l.up, l.down = nil, nil
	c := l.cluster
	if i := slices.Index(c.links, l); i >= 0 {
		c.links = slices.Delete(slices.Clone(c.links), i, i+1)
		if l.session != nil {
			l.process.request(0, l.session.Close)
		}
	}
}

// push sends a message through the node's link, and then along a pipe.
func (l *link) push(p *pipe, message interface{ SizeVT() int }, deliver func()) {
	w, f := &l.machine.in, &l.in
	if p == &l.down {
		w, f = &l.machine.out, &l.out
	}
	if w.rate == 0 || l.local {
		l.queue(p, deliver)
		return
	}
	if p == &l.up {
		l.cluster.ClientBytes += message.SizeVT()
	}
	cut(message.SizeVT(), func(bytes int, last bool) {
		w.send(f, bytes, func() {
			if last {
				l.queue(p, deliver)
			} else if p == &l.up {
				l.reassure()
			}
		})
	})
}

// reassure sends the sign of life with which the server answers a request that is still arriving.
func (l *link) reassure() {
	if now := l.cluster.Now(); now-l.reassuredAt > reassureEvery && l.session != nil && l.passable() && !l.process.paused {
		l.reassuredAt = now
		l.Send(new(api.Response))
	}
}

func (l *link) queue(p *pipe, deliver func()) {
	c := l.cluster
	if !slices.Contains(c.links, l) {
		return
	}
	due := c.Now() + c.latency()
	*p = append(*p, packet{due, deliver})
	c.time.At(due, l.pump)
}

// pumpLinks lets every link notice that the network or a process has changed.
func (c *Cluster) pumpLinks() {
	for _, l := range c.links {
		c.After(c.latency(), l.pump)
	}
}

func (l *link) pump() {
	for _, p := range []*pipe{&l.down, &l.up} {
		for l.passable() && len(*p) > 0 && (*p)[0].due <= l.cluster.Now() {
			if p == &l.up && l.machine.Overloaded() {
				break
			}
			next := (*p)[0]
			*p = (*p)[1:]
			next.deliver()
		}
	}
}

// resending reports whether TCP would have timed out on something that the client has sent.
func (l *link) resending() bool {
	const timeout = 200 * time.Millisecond
	return (l.blocked() || !l.machine.powered) && len(l.up) > 0 && l.cluster.Now() > l.up[0].due+timeout
}

// passable reports whether packets can cross now. On the way it connects or breaks the link.
func (l *link) passable() bool {
	if l.blocked() || !slices.Contains(l.cluster.links, l) || !l.machine.powered {
		return false
	}
	if l.process == nil {
		l.process = l.machine.process
	}
	if l.process == nil || !l.process.alive() {
		l.reset()
		return false
	}
	if l.session == nil && !l.process.paused {
		l.session = l.process.node.Open(l)
		l.session.SetToken(l.token, l.tenant)
		if l.local {
			l.session.PushRoutesAtOnce()
		}
	}
	return l.session != nil
}
