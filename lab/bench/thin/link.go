package thin

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/netloop"
)

// A connection has one Hello, and one Want at a time, so these ids serve them all.
const helloID, wantID = 1, 2

const (
	redialPause = 100 * time.Millisecond
	dialTimeout = 2 * time.Second
	// A Want asks for twice the last grant, and at least for leastWanted.
	leastWanted = 32 << 10
)

// A link is a client's way to one node, through any number of connections.
type link struct {
	client  *Client
	addr    string
	conn    *netloop.Conn // nil until the first is made.
	greeted bool          // The node has answered this connection's Hello.

	rationed, wanting bool
	credit, lastGrant int
	line              []*shard // Those whose next append waits for credit.
}

// link returns the link to a node, and dials it if it is new.
func (c *Client) link(addr string) *link {
	l := c.links[addr]
	if l == nil {
		l = &link{client: c, addr: strings.Clone(addr)}
		c.links[l.addr] = l
		go l.dial(0)
	}
	return l
}

// dial runs in a goroutine of its own, and tries until it has a connection for the loop.
func (l *link) dial(pause time.Duration) {
	loop := l.client.loop
	for ; loop.ctx.Err() == nil; pause = redialPause {
		time.Sleep(pause)
		ctx, cancel := context.WithTimeout(loop.ctx, dialTimeout)
		conn, err := loop.config.Dial(ctx, l.addr)
		cancel()
		if err != nil {
			continue
		}
		_, _ = io.WriteString(conn, api.SessionPreamble) // If this fails, so does the loop's first read.
		loop.config.Post(func() { l.greet(conn) })
		return
	}
}

func (l *link) greet(conn net.Conn) {
	adopted, err := l.client.loop.sockets.Adopt(conn, l)
	if err != nil {
		go l.dial(redialPause)
		return
	}
	l.conn = adopted
	l.conn.SendMessage(&api.Request{Id: helloID, Hello: &api.Hello{Version: api.Version}})
}

// OnFrame implements netloop.Handler.
func (l *link) OnFrame(payload []byte) error {
	c, r := l.client, &l.client.loop.response
	*r = api.Response{Entries: r.Entries[:0]}
	if err := r.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if r.Routes != nil {
		c.onRoutes(r.Routes)
	}
	if r.RationedBy != "" {
		l.rationed = true // Nothing is forwarded, so the node speaks of itself.
	}
	switch r.Id {
	case helloID:
		if r.Code != api.Code_OK {
			return errors.New("the node is not ready")
		}
		l.greeted = true
		l.eachShard((*shard).resume)
	case wantID:
		l.onGrant(r)
	default:
		if k := c.attempts[r.Id]; k != nil {
			k.onAnswer(r)
		}
	}
	return nil
}

// OnClose implements netloop.Handler.
func (l *link) OnClose(error) {
	l.eachShard((*shard).leaveWriter)
	l.greeted, l.rationed, l.wanting, l.credit, l.line = false, false, false, 0, nil
	go l.dial(redialPause)
}

// eachShard visits the shards that the link's node writes.
func (l *link) eachShard(visit func(*shard)) {
	for i := range l.client.shards {
		if s := &l.client.shards[i]; s.writer == l {
			visit(s)
		}
	}
}

// spend reports whether an append of this cost may be sent. If not, it asks for credit, and puts s in line.
func (l *link) spend(cost int, s *shard) bool {
	if !l.rationed {
		return true
	}
	if l.credit >= cost {
		l.credit -= cost
		return true
	}
	if !s.inLine {
		s.inLine, l.line = true, append(l.line, s)
	}
	if !l.wanting {
		least := cost - l.credit
		l.wanting = true
		l.conn.SendMessage(&api.Request{Id: wantID, Want: &api.Want{Least: uint32(least), Most: uint32(max(least, 2*l.lastGrant, leastWanted))}})
	}
	return false
}

// onGrant takes the answer to a Want. The shards that it is not enough for go back in line, and ask again.
func (l *link) onGrant(r *api.Response) {
	switch {
	case r.Code != api.Code_OK:
	case r.Granted == nil:
		l.rationed, l.credit = false, 0
	default:
		l.lastGrant = int(*r.Granted)
		l.credit += l.lastGrant
	}
	line := l.line
	l.wanting, l.line = false, nil
	for _, s := range line {
		if s.inLine = false; r.Code == api.Code_OK {
			s.resume()
		} else {
			s.pause(maxDoublings / 2)
		}
	}
	// The first in line had the first go at this grant, so it goes last for the next.
	if len(l.line) > 1 && l.line[0] == line[0] {
		l.line = append(l.line[1:], l.line[0])
	}
}
