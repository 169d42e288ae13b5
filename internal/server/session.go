package server

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/server/transport"
)

const reassureEvery = 200 * time.Millisecond

var errFlooding = errors.New("the client sends more than the node can queue")

// A session joins a client's connection to the node. It is the node.Conn of
// that connection, and its poller.Handler.
type session struct {
	*poller.Conn
	loop *loop
	pass *guard.Pass
	// end gives back what the connection holds. Revoking its token does so too.
	end context.CancelFunc
	// open is used only in the node's turns, and is nil until the first request.
	open *node.Session
	// partial is its share of the token's PartialBytes.
	partial *guard.Share
	// reassuredAt and receiving belong to the poller.
	reassuredAt time.Duration
	receiving   bool
}

// serveSession gives a connection to the poller, and so needs no goroutine afterwards.
func (l *loop) serveSession(_ context.Context, conn *transport.Conn) {
	pass := l.greet(conn)
	if pass == nil {
		return
	}
	life, end := pass.Begin(context.Background())
	s := &session{loop: l, pass: pass, end: end, partial: pass.PartialBytes.Share()}
	if err := l.poller.Adopt(conn, poller.Options{MaxFrame: api.MaxRequestBytes}, func(c *poller.Conn) poller.Handler { s.Conn = c; return s }); err != nil {
		l.log.Warn("can't take a client's connection", "error", err)
		end()
		pass.Connections.Give(1)
		return
	}
	release := conn.Keep()
	context.AfterFunc(life, func() {
		s.Close(life.Err())
		release()
		s.partial.Close()
		pass.Connections.Give(1)
	})
}

// Frame implements poller.Handler. The poller reads for every client, so a
// request that finds its queue full is turned away instead of waited for.
func (s *session) Frame(payload []byte) error {
	if s.receiving {
		s.receiving = false
		s.partial.Resize(0)
	}
	r := new(api.Request)
	if err := r.UnmarshalVT(payload); err != nil {
		return err
	}
	switch denial := s.pass.Request(r); {
	case s.pass.Revoked():
		return access.ErrWrong
	case denial != nil:
		s.sendNow(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: denial.Error()})
	case s.loop.inbox.offer(classOf(r), input{session: s, request: r}, len(payload)):
	case r.Credit > 0 || r.Cancel:
		return errFlooding // These have no answer, so they can't be refused.
	default:
		s.sendNow(&api.Response{Id: r.Id, Code: api.Code_BUSY, Message: "the node has too many requests"})
	}
	return nil
}

// classOf lets a request overtake those that it doesn't depend on. One client's
// writes to a shard are kept in order by their sequences, and not by arrival.
func classOf(r *api.Request) class {
	switch {
	case r.Renew != nil || r.Ping || r.Hello != nil:
		return renewals
	case r.Write == nil:
		return reads
	case len(r.Write.Events) == 0:
		return changes
	}
	return appends
}

// Receiving implements poller.Handler. A large write on a slow network must not
// look like a silent node, or its client would start it again and again.
func (s *session) Receiving() {
	if s.receiving = true; !s.partial.Resize(s.Partial()) {
		s.Close(errFlooding)
		return
	}
	if now()-s.reassuredAt > reassureEvery {
		s.reassuredAt = now()
		s.sendNow(&api.Response{})
	}
}

// Closed implements poller.Handler.
func (s *session) Closed(error) {
	s.end()
	s.loop.inbox.post(func() { s.opened().Close() })
}

// Send implements node.Conn.
func (s *session) Send(r *api.Response) {
	if !s.pass.Revoked() { // The connection is closed a moment later.
		s.Conn.Send((*response)(r), r.SizeVT())
	}
}

// sendNow answers from outside a turn.
func (s *session) sendNow(r *api.Response) { s.SendNow((*response)(r), r.SizeVT()) }

// response makes a poller.Message of an api.Response.
type response api.Response

func (r *response) Encode(dst []byte) []byte { return frame.Marshal(dst, (*api.Response)(r)) }

func (s *session) handle(r *api.Request) {
	if r.Tokens != nil {
		s.Send(s.manageTokens(r))
	} else {
		s.opened().Handle(r)
	}
}

func (s *session) opened() *node.Session {
	if s.open == nil {
		s.open = s.loop.node.Open(s)
		s.open.SetToken(s.pass.Serial)
		s.open.LimitSubscriptions(&s.pass.Subscriptions)
	}
	return s.open
}
