package session

import (
	"bytes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/relay"
)

// A forwardedSession serves the client of another node, which has checked its rights. That
// node may not have heard yet that the token is revoked, so this one checks for that again.
type forwardedSession struct {
	relay.TargetConn
	session *Session
	// asked and answered are nil, or from Config.Forwarded.
	asked    func(*api.Request)
	answered func(*api.Response)
}

// AcceptForwarded is a relay.Accept.
func (set *Set) AcceptForwarded(conn relay.TargetConn, token access.TokenID, tenant access.Tenant, hangUp func()) relay.Session {
	f := &forwardedSession{TargetConn: conn}
	if set.onForwarded != nil {
		f.asked, f.answered = set.onForwarded()
	}
	f.session = set.Open(f)
	f.session.SetToken(token, tenant)
	if set.budgetOf != nil {
		f.session.SetBudget(set.budgetOf(tenant, hangUp))
	}
	// It needs no Hello, and gets routes only if its requests show that the client's are old.
	f.session.routed, f.session.quiet = 1, true
	f.session.forwarded = true
	return f
}

// Handle implements relay.Session.
func (f *forwardedSession) Handle(r *api.Request) {
	if f.session.closed {
		return
	}
	if f.session.TokenIsRevoked() && !r.IsFlowControl() {
		f.TargetConn.Send(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: auth.TokenRevoked})
		return
	}
	if f.asked != nil {
		f.asked(r)
	}
	f.session.Handle(r)
}

// HandleAppend implements relay.Session.
func (f *forwardedSession) HandleAppend(a flat.Append) {
	if f.session.closed || f.session.TokenIsRevoked() {
		f.Handle(new(flat.Decoder).Decode(a.Encoded))
		return
	}
	if f.asked != nil {
		f.asked(new(flat.Decoder).Decode(bytes.Clone(a.Encoded)))
	}
	f.session.HandleAppend(a)
}

// PrefetchAppend implements relay.Session.
func (f *forwardedSession) PrefetchAppend(q *prefetch.Queue, a flat.Append) {
	f.session.PrefetchAppend(q, a)
}

// Close implements relay.Session.
func (f *forwardedSession) Close() { f.session.Close() }

// Send implements Conn. The request may have taken effect before the revocation, so DENIED would be untrue.
func (f *forwardedSession) Send(r *api.Response) {
	if f.session.TokenIsRevoked() {
		r = &api.Response{Id: r.Id, Code: api.Code_UNREACHABLE, Message: auth.TokenRevoked}
	}
	if f.answered != nil {
		f.answered(r)
	}
	f.TargetConn.Send(r)
}

// SendFlat implements flat.Conn.
func (f *forwardedSession) SendFlat(a flat.Answer, bytes int) {
	if f.session.TokenIsRevoked() {
		f.Send(a.Response())
		return
	}
	if f.answered != nil {
		f.answered(a.Response())
	}
	f.TargetConn.SendFlat(a, bytes)
}
