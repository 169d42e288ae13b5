package node

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/forward"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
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
	case s.forwarded && !n.detector.View().Reachable(target.ID):
		refuse(api.Code_UNREACHABLE, n.config.Addr+" is cut off from "+r.To)
		return
	case r.Subscribe != nil:
		shards := r.Subscribe.Shards()
		if !s.takeSubscriptions(shards) {
			refuse(api.Code_DENIED, tooManyWatches)
			return
		}
		done = func() { s.giveSubscriptions(shards) }
	case r.Scan != nil:
		if !s.takeScan() {
			refuse(api.Code_BUSY, tooManyScans)
			return
		}
		done = s.giveScan
	}
	if s.caller == nil {
		s.caller = n.channels.NewCaller(s, s.token, s.tenant)
	}
	n.host.Count(coverage.Forwarded)
	s.caller.Forward(r, s.nextHop(target, r), done)
}

// nextHop returns the target's address, unless that way has failed and another may work. A client
// with no other node, such as a gRPC caller, could otherwise lose its leases to one cut link.
// What has been forwarded already goes straight on, so that nothing can go round in circles.
func (s *Session) nextHop(target shardmap.Member, r *api.Request) string {
	n := s.node
	if s.forwarded || (n.detector.View().Reachable(target.ID) && !n.channels.Troubled()) {
		return target.Addr
	}
	return n.channels.Choose(n.hopsTo(target), r)
}

// hopsTo lists the members that a request for target could be sent to, the best first.
func (n *Node) hopsTo(target shardmap.Member) (hops []string) {
	view := n.detector.View()
	for i := range view.Members {
		if m := &view.Members[i]; m.ID != view.Self && m.ID != target.ID && m.RelaysTo(target.ID) {
			hops = append(hops, m.Addr)
		}
	}
	if len(hops) == 0 || view.Reachable(target.ID) {
		return slices.Insert(hops, 0, target.Addr)
	}
	return hops
}

// controlLaneWorks reports whether heartbeats are on time, so that a silent channel may be its own
// lane's fault. While most nodes are overloaded every lane is slow, and heartbeats must keep theirs.
func (n *Node) controlLaneWorks(addr string) bool {
	member, isMember := n.host.Map.MemberAt(addr)
	view := n.detector.View()
	return isMember && view.Member(member.ID).Punctual() && !view.Overloaded()
}

// shouldLeave reports whether requests should leave a way whose channel is in doubt. Sending writes
// and watches again would add to the load of a hop that is only busy, so it must be suspected too.
// The same goes for renewals while most nodes are overloaded, since every way is slow then.
func (n *Node) shouldLeave(way forward.Way, client forward.Client) bool {
	hop, _ := n.host.Map.MemberAt(way.Hop)
	view := n.detector.View()
	suspected := !view.Reachable(hop.ID)
	if !suspected && (way.Lane != peer.ForwardedRenewals || view.Overloaded()) {
		return false
	}
	if client.(*Session).forwarded {
		return true // The first forwarder has the choice of ways.
	}
	target, isMember := n.host.Map.MemberAt(way.Target)
	return isMember && slices.ContainsFunc(n.hopsTo(target), func(other string) bool {
		return other != way.Hop && (suspected || !n.channels.HasFailed(forward.Way{Hop: other, Target: way.Target, Lane: way.Lane}))
	})
}

// A forwardedSession serves the client of another node, which has checked its rights. That
// node may not have heard yet that the token is revoked, so this one checks for that again.
type forwardedSession struct {
	Conn
	session *Session
	// asked and answered are nil, or from World.Forwarded.
	asked    func(*api.Request)
	answered func(*api.Response)
}

// acceptForwarded implements forward.Accept.
func (n *Node) acceptForwarded(conn Conn, token access.TokenID, tenant access.Tenant, hangUp func()) forward.Session {
	f := &forwardedSession{Conn: conn}
	if n.onForwarded != nil {
		f.asked, f.answered = n.onForwarded()
	}
	f.session = n.Open(f)
	f.session.SetToken(token, tenant)
	if n.budgetOf != nil {
		f.session.SetBudget(n.budgetOf(tenant, hangUp))
	}
	// It needs no Hello, and gets routes only if its requests show that the client's are old.
	f.session.routed, f.session.quiet = 1, true
	f.session.forwarded = true
	return f
}

// Handle implements forward.Session.
func (f *forwardedSession) Handle(r *api.Request) {
	if f.session.closed {
		return
	}
	if f.session.revoked() && !r.IsFlowControl() {
		f.Conn.Send(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: auth.TokenRevoked})
		return
	}
	if f.asked != nil {
		f.asked(r)
	}
	f.session.Handle(r)
}

// Close implements forward.Session.
func (f *forwardedSession) Close() { f.session.Close() }

// Send implements Conn. The request may have taken effect before the revocation, so DENIED would be untrue.
func (f *forwardedSession) Send(r *api.Response) {
	if f.session.revoked() {
		r = &api.Response{Id: r.Id, Code: api.Code_UNREACHABLE, Message: auth.TokenRevoked}
	}
	if f.answered != nil {
		f.answered(r)
	}
	f.Conn.Send(r)
}
