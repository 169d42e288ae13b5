package server

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/server/certs"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/transport"
)

// maxGreetingBytes bounds a frame from a caller that has yet to be admitted.
const maxGreetingBytes = 4 << 10

// ErrExposed means that the node would be open to anyone who can reach it.
var ErrExposed = errors.New("without TLS and tokens a node listens only on loopback: " +
	"give --certs DIR (see `tideline certs --help`), or --insecure if you trust everyone on the network")

var errNoHello = errors.New("the session has not begun with a Hello")

// identity loads the node's certificates. It is nil if the node may do without.
func (c Config) identity() (*certs.Identity, error) {
	if c.Certs == "" {
		if addr, err := net.ResolveTCPAddr("tcp", c.Listen); err != nil || c.Insecure || addr.IP.IsLoopback() {
			return nil, err
		}
		return nil, ErrExposed
	}
	host, _, _ := net.SplitHostPort(c.Node.Addr)
	return certs.LoadFor(c.Certs, host)
}

// admit returns a caller's pass, and charges the connection to it. If only that fails, it returns the pass too.
// See guard.Conn.Claim for evict.
func (l *eventLoop) admit(conn *transport.Conn, token string, evict func()) (pass *guard.Pass, err error) {
	if conn.Trusted {
		pass = l.guard.AdmitNode()
	} else if pass, err = l.guard.Admit(token); err != nil {
		return nil, err
	}
	return pass, guard.ConnUnder(conn).Claim(pass.Account, evict)
}

// closeOnEnd calls closeConn, on a goroutine of its own, once ctx ends or the pass is revoked.
func closeOnEnd(ctx context.Context, pass *guard.Pass, closeConn func()) {
	life, release := pass.Begin(ctx)
	context.AfterFunc(life, func() {
		closeConn()
		release()
	})
}

// admitPeers wraps the handler of links, so that another node's isn't charged to strangers.
func (l *eventLoop) admitPeers(serve func(context.Context, *transport.Conn)) func(context.Context, *transport.Conn) {
	return func(ctx context.Context, conn *transport.Conn) {
		if conn.Trusted && l.guard.AdmitPeer(guard.ConnUnder(conn)) != nil {
			return
		}
		serve(ctx, conn)
	}
}

// greet answers a new session until it shows a good token, and leaves that Hello
// unread for the node. It returns nil if the session is to be closed.
func (l *eventLoop) greet(conn *transport.Conn, evict func()) *guard.Pass {
	conn.SetDeadline(time.Now().Add(transport.OpeningTimeout))
	defer conn.SetDeadline(time.Time{})
	if _, err := io.ReadFull(conn, make([]byte, len(api.SessionPreamble))); err != nil {
		return nil
	}
	refusal := errNoHello
	var pass *guard.Pass
	if conn.Trusted {
		if pass, refusal = l.admit(conn, "", evict); refusal == nil {
			return pass
		}
	}
	for {
		r := new(api.Request)
		if payload, err := frame.Read(conn, maxGreetingBytes); err != nil || r.UnmarshalVT(payload) != nil {
			return nil
		}
		if r.NoticeExchange != nil {
			answer := &api.Response{Id: r.Id, NoticeExchange: l.notary.answer(r.NoticeExchange, now())}
			_, _ = conn.Write(frame.AppendMessage(nil, answer)) // The client's next meeting of the two begins another.
			return nil
		}
		if r.Hello != nil {
			if pass, refusal = l.admit(conn, r.Hello.Token, evict); refusal == nil {
				conn.Unread(frame.AppendMessage(nil, r))
				return pass
			}
		}
		answer := &api.Response{Id: r.Id, Code: api.Code_DENIED, Message: refusal.Error(), History: l.notary.history()}
		if guard.Passing(refusal) || refusal == guard.ErrTooManyConnections {
			answer.Code = api.Code_RETRY
		}
		// A denial ends all of a client's work, and this node knows nothing of another cluster's tokens.
		if own, wanted := l.guard.Cluster(), r.Hello.GetCluster(); own != 0 && wanted != 0 && wanted != own {
			answer.Code, answer.Message = api.Code_INVALID, "this node is in another cluster: check the addresses"
		}
		goesOn := answer.Code == api.Code_RETRY
		if refusal == guard.ErrTooManyConnections && r.Admin.GetStatus() && !pass.Revoked() && pass.Request(r) == nil {
			answer = l.statusWithoutSession(r, answer)
		}
		if _, err := conn.Write(frame.AppendMessage(nil, answer)); err != nil || !goesOn {
			return nil
		}
	}
}

// statusWithoutSession answers an operator for whose session the node has no room.
func (l *eventLoop) statusWithoutSession(r *api.Request, refusal *api.Response) *api.Response {
	ctx, cancel := context.WithTimeout(context.Background(), transport.OpeningTimeout)
	defer cancel()
	status, err := l.recentStatus.get(ctx)
	if err != nil {
		return refusal
	}
	return &api.Response{Id: r.Id, Status: status}
}
