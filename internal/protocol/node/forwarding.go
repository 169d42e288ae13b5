package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/forward"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// forward passes on a request that names another node. Its subscription or scan is
// charged to the client's token here, and at the target too.
func (s *Session) forward(r *api.Request) {
	n := s.node
	refuse := func(code api.Code, message string) {
		if !r.IsFlowControl() {
			s.Send(&api.Response{Id: r.Id, Code: code, Message: message})
		}
	}
	if s.routed == 0 {
		refuse(api.Code_RETRY, noHello)
		return
	}
	target, isMember := n.host.Map.MemberAt(r.To)
	if !isMember {
		refuse(api.Code_UNREACHABLE, "this node knows of no member at that address")
		return
	}
	var done func()
	switch {
	case r.IsFlowControl():
	case r.Subscribe != nil:
		if !s.takeSubscription() {
			refuse(api.Code_DENIED, tooManyWatches)
			return
		}
		done = s.giveSubscription
	case r.Scan != nil:
		if !s.takeScan() {
			refuse(api.Code_BUSY, tooManyScans)
			return
		}
		done = s.giveScan
	}
	if s.caller == nil {
		s.caller = n.channels.NewCaller(s, s.token, s.family)
	}
	n.host.Count(tally.Forwarded)
	s.caller.Forward(r, s.nextHop(target), done)
}

// nextHop returns the target's address, unless this node is cut off from it and another is not.
// A client with no other node, such as a gRPC caller, could otherwise lose its leases to that one
// cut. What has been forwarded already goes straight on, so that nothing can go round in circles.
func (s *Session) nextHop(target shardmap.Member) string {
	view := s.node.detector.View()
	if s.forwarded || view.Reachable(target.ID) {
		return target.Addr
	}
	for i := range view.Members {
		if m := &view.Members[i]; m.ID != view.Self && m.Reachable && view.Linked(m.ID, target.ID) {
			return m.Addr
		}
	}
	return target.Addr
}

// A forwardedSession serves the client of another node, which has checked its rights. That
// node may not have heard yet that the token is revoked, so this one checks for that again.
type forwardedSession struct {
	Conn
	session *Session
}

// acceptForwarded implements forward.Accept.
func (n *Node) acceptForwarded(conn Conn, token, family uint64, hangUp func()) forward.Session {
	f := &forwardedSession{Conn: conn}
	f.session = n.Open(f)
	f.session.SetToken(token, family)
	if n.budgetOf != nil {
		f.session.SetBudget(n.budgetOf(family, hangUp))
	}
	// It needs no Hello, and gets routes only if its requests show that the client's are old.
	f.session.routed, f.session.quiet = 1, true
	f.session.forwarded = true
	return f
}

func (f *forwardedSession) revoked() bool {
	tokens, serial := f.session.node.host.Map.Tokens, f.session.token
	return serial != fairshare.NoToken && serial <= tokens.Issued && tokens.Find(serial) == nil
}

// Handle implements forward.Session.
func (f *forwardedSession) Handle(r *api.Request) {
	if f.session.closed {
		return
	}
	if f.revoked() && !r.IsFlowControl() {
		f.Conn.Send(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: "the token has been revoked"})
		return
	}
	f.session.Handle(r)
}

// Close implements forward.Session.
func (f *forwardedSession) Close() { f.session.Close() }

// Send implements Conn. The request may have taken effect before the revocation, so DENIED would be untrue.
func (f *forwardedSession) Send(r *api.Response) {
	if f.revoked() {
		r = &api.Response{Id: r.Id, Code: api.Code_UNREACHABLE, Message: "the token has been revoked"}
	}
	f.Conn.Send(r)
}
