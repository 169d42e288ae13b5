package session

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
	set := s.set
	refuse := func(code api.Code, message string) {
		if !r.IsFlowControl() {
			s.Send(&api.Response{Id: r.Id, Code: code, Message: message})
		}
	}
	if s.routed == 0 {
		refuse(api.Code_RETRY, noHello)
		return
	}
	target, isMember := set.host.Map.MemberAt(r.To)
	if !isMember {
		refuse(api.Code_UNREACHABLE, "this node knows of no member at that address")
		return
	}
	var done func()
	switch {
	case r.IsFlowControl():
	case s.forwarded && !set.detector.View().Reachable(target.ID):
		refuse(api.Code_UNREACHABLE, set.host.From.Addr+" is cut off from "+r.To)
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
		done = s.EndScan
	}
	if s.caller == nil {
		s.caller = set.channels.NewCaller(s, s.token, s.tenant)
	}
	set.host.Count(coverage.Forwarded)
	s.caller.Forward(r, s.nextHop(target, r), done)
}

// nextHop returns the target's address, unless that way has failed and another may work. A client
// with no other node, such as a gRPC caller, could otherwise lose its leases to one cut link.
// What has been forwarded already goes straight on, so that nothing can go round in circles.
func (s *Session) nextHop(target shardmap.Member, r *api.Request) string {
	set := s.set
	if s.forwarded || (set.detector.View().Reachable(target.ID) && !set.channels.Troubled()) {
		return target.Addr
	}
	return set.channels.Choose(set.hopsTo(target), r)
}

// hopsTo lists the members that a request for target could be sent to, the best first.
func (set *Set) hopsTo(target shardmap.Member) (hops []string) {
	view := set.detector.View()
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

// TickForwarding runs the channels' timers, and moves requests off the ways that have failed.
func (set *Set) TickForwarding() {
	set.channels.Tick()
	set.channels.Bypass(set.controlLaneWorks)
	set.channels.Divert(set.shouldLeave)
}

// controlLaneWorks reports whether heartbeats are on time, so that a silent channel may be its own
// lane's fault. While most nodes are overloaded every lane is slow, and heartbeats must keep theirs.
func (set *Set) controlLaneWorks(addr string) bool {
	member, isMember := set.host.Map.MemberAt(addr)
	view := set.detector.View()
	return isMember && view.Member(member.ID).Punctual() && !view.Overloaded()
}

// shouldLeave reports whether requests should leave a way whose channel is in doubt. Sending writes
// and watches again would add to the load of a hop that is only busy, so it must be suspected too.
// The same goes for renewals while most nodes are overloaded, since every way is slow then.
func (set *Set) shouldLeave(way forward.Way, client forward.Client) bool {
	hop, _ := set.host.Map.MemberAt(way.Hop)
	view := set.detector.View()
	suspected := !view.Reachable(hop.ID)
	if !suspected && (way.Lane != peer.ForwardedRenewals || view.Overloaded()) {
		return false
	}
	if client.(*Session).forwarded {
		return true // The first forwarder has the choice of ways.
	}
	target, isMember := set.host.Map.MemberAt(way.Target)
	return isMember && slices.ContainsFunc(set.hopsTo(target), func(other string) bool {
		return other != way.Hop && (suspected || !set.channels.HasFailed(forward.Way{Hop: other, Target: way.Target, Lane: way.Lane}))
	})
}

// A forwardedSession serves the client of another node, which has checked its rights. That
// node may not have heard yet that the token is revoked, so this one checks for that again.
type forwardedSession struct {
	Conn
	session *Session
	// asked and answered are nil, or from Config.Forwarded.
	asked    func(*api.Request)
	answered func(*api.Response)
}

// AcceptForwarded is a forward.Accept.
func (set *Set) AcceptForwarded(conn Conn, token access.TokenID, tenant access.Tenant, hangUp func()) forward.Session {
	f := &forwardedSession{Conn: conn}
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

// Handle implements forward.Session.
func (f *forwardedSession) Handle(r *api.Request) {
	if f.session.closed {
		return
	}
	if f.session.TokenIsRevoked() && !r.IsFlowControl() {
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
	if f.session.TokenIsRevoked() {
		r = &api.Response{Id: r.Id, Code: api.Code_UNREACHABLE, Message: auth.TokenRevoked}
	}
	if f.answered != nil {
		f.answered(r)
	}
	f.Conn.Send(r)
}
