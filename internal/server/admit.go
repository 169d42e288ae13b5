package server

import (
	"context"
	"errors"
	"fmt"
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

var (
	errNoHello            = errors.New("the session has not begun with a Hello")
	errTooManyConnections = errors.New("the token has too many connections to this node")
)

// identity loads the node's certificates. It is nil if the node may do without.
func (c Config) identity() (*certs.Identity, error) {
	if c.Certs == "" {
		if addr, err := net.ResolveTCPAddr("tcp", c.Listen); err != nil || c.Insecure || addr.IP.IsLoopback() {
			return nil, err
		}
		return nil, ErrExposed
	}
	id, err := certs.Load(c.Certs)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(c.Node.Addr)
	if err := id.Covers(host); err != nil {
		return nil, fmt.Errorf("no one would trust this node at %s (%w): make its certificate with `tideline certs DIR %s`", c.Node.Addr, err, host)
	}
	return id, nil
}

// admit returns a caller's pass, with one of its Connections taken.
func (l *loop) admit(conn *transport.Conn, token string) (pass *guard.Pass, err error) {
	if conn.Trusted {
		pass = l.guard.AdmitNode()
	} else if pass, err = l.guard.Admit(token); err != nil {
		return nil, err
	}
	if !pass.Connections.Take(1) {
		return nil, errTooManyConnections
	}
	return pass, nil
}

// admitToRelay is transport.Relay's Admit.
func (l *loop) admitToRelay(conn *transport.Conn, token string) (done func()) {
	pass, err := l.admit(conn, token)
	if err != nil {
		return nil
	}
	life, end := pass.Begin(context.Background())
	context.AfterFunc(life, func() {
		conn.Close()
		pass.Connections.Give(1)
	})
	return end
}

// greet answers a new session until it shows a good token, and leaves that Hello
// unread for the node. It returns nil if the session is to be closed.
func (l *loop) greet(conn *transport.Conn) *guard.Pass {
	conn.SetDeadline(time.Now().Add(transport.OpeningTimeout))
	defer conn.SetDeadline(time.Time{})
	if _, err := io.ReadFull(conn, make([]byte, len(api.SessionPreamble))); err != nil {
		return nil
	}
	if conn.Trusted {
		pass, _ := l.admit(conn, "")
		return pass
	}
	for refusal := errNoHello; ; {
		r := new(api.Request)
		if payload, err := frame.Read(conn, maxGreetingBytes); err != nil || r.UnmarshalVT(payload) != nil {
			return nil
		}
		if r.Hello != nil {
			var pass *guard.Pass
			if pass, refusal = l.admit(conn, r.Hello.Token); refusal == nil {
				conn.Unread(frame.AppendMessage(nil, r))
				return pass
			}
		}
		answer := &api.Response{Id: r.Id, Code: api.Code_DENIED, Message: refusal.Error()}
		if guard.Passing(refusal) || refusal == errTooManyConnections {
			answer.Code = api.Code_RETRY
		}
		if _, err := conn.Write(frame.AppendMessage(nil, answer)); err != nil || answer.Code == api.Code_DENIED {
			return nil
		}
	}
}
