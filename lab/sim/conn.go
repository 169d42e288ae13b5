package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

// A Conn speaks the session protocol to one node, with none of a Client's
// routing or retries. A script uses it to ask the wrong node, or to ask twice.
type Conn struct {
	// Broken is set once the connection has been reset.
	Broken bool
	// Pushed has the true time at which each update of the routes arrived unasked.
	Pushed []time.Duration
	// RoutesPushed counts the shards in those updates.
	RoutesPushed int
	// HeardAt is when anything last came.
	HeardAt time.Duration

	link    *link
	calls   map[uint64]*Call
	stalled bool
}

// A Call is a request on a Conn, and the answers to it so far.
type Call struct {
	Answers []*api.Response

	cluster *Cluster
}

// Dial connects to a node and says hello. It doesn't wait.
func (c *Cluster) Dial(n *Node) *Conn { return c.DialWithToken(n, 0, 0) }

// DialWithToken is Dial for the holder of the token with this serial and tenant. No node checks it at the door.
func (c *Cluster) DialWithToken(n *Node, serial access.TokenID, tenant access.Tenant) *Conn {
	conn := &Conn{calls: map[uint64]*Call{}}
	conn.link = c.connect(&link{
		name:    "conn",
		token:   serial,
		tenant:  tenant,
		blocked: func() bool { return conn.stalled },
		broken:  func() { conn.Broken = true },
		receive: func(r *api.Response) {
			conn.HeardAt = c.Now()
			if call := conn.calls[r.Id]; call != nil {
				call.Answers = append(call.Answers, r)
			} else if r.Routes != nil {
				conn.Pushed = append(conn.Pushed, c.Now())
				conn.RoutesPushed += len(r.Routes.Shards)
			}
		},
	}, n)
	conn.Send(&api.Request{Hello: &api.Hello{Version: api.Version}})
	return conn
}

// ProposeTokens has the leader propose a change.
func (c *Cluster) ProposeTokens(change access.Change) {
	p := c.Leader().process
	p.input(func() { p.node.ChangeTokens(change, access.NoToken) })
}

// UnawareOfRevocations is whom a running node would name to a client whose revocation waits.
func (n *Node) UnawareOfRevocations() []string { return n.process.node.UnawareOfRevocations() }

// EnforcedRevocations is what a running node would tell a client that revokes a token.
func (n *Node) EnforcedRevocations() uint64 { return n.process.node.EnforcedRevocations() }

// ChangeTokens has the leader make a change, and waits until every running node has it, but for the absent.
func (c *Cluster) ChangeTokens(change access.Change, absent ...*Node) {
	c.t.Helper()
	want, first := c.Map().Tokens.Apply(change), c.Map().Tokens.Issued == 0
	c.ProposeTokens(change)
	c.RunUntil(Patience, func() bool {
		return !slices.ContainsFunc(c.Others(absent...), func(n *Node) bool {
			// A real node keeps its lease on tokens from the start, and one here only once there is a token.
			return n.process != nil && (len(n.Map().Tokens.Live) != len(want.Live) || first && !n.process.node.KnowsRevocations())
		})
	})
}

// Send gives r an id and the flags that every client sets, and sends it. It doesn't wait.
func (conn *Conn) Send(r *api.Request) *Call {
	c := conn.link.cluster
	r.Id = uint64(len(conn.calls) + 1)
	conn.calls[r.Id] = &Call{cluster: c}
	if r.Write != nil {
		c.checker.Called(0, r.Write)
	}
	if r.Scan != nil {
		r.Scan.KnowsHeaders = true
	}
	if r.Subscribe != nil {
		r.Subscribe.CountsHeaders = true
	}
	conn.link.request(r)
	return conn.calls[r.Id]
}

// Credit lets the subscription with this id be sent so many more bytes.
func (conn *Conn) Credit(id uint64, bytes uint32) {
	conn.link.request(&api.Request{Id: id, Credit: bytes})
}

// DropParts ends some parts of the subscription with this id. They are numbered from 1.
func (conn *Conn) DropParts(id uint64, numbers ...uint32) {
	conn.link.request(&api.Request{Id: id, DropParts: numbers})
}

// Stall holds up what is sent on the connection, in both directions, until Resume.
func (conn *Conn) Stall() { conn.stalled = true }

// Resume undoes Stall.
func (conn *Conn) Resume() {
	conn.stalled = false
	conn.link.cluster.pumpLinks()
}

// Reset breaks the connection at both ends at once.
func (conn *Conn) Reset() { conn.link.reset() }

// Snapshots counts the answers with a snapshot that the node has sent on the
// connection and that have yet to arrive.
func (conn *Conn) Snapshots() int { return conn.link.snapshots }

// Wait runs until the call has an answer, and returns the first.
func (call *Call) Wait() *api.Response {
	call.cluster.t.Helper()
	call.cluster.RunUntil(Patience, func() bool { return len(call.Answers) > 0 })
	return call.Answers[0]
}
