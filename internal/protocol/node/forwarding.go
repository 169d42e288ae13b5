package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/forward"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// forward passes on a request that names another node. Its subscription or scan is
// charged to the client here, since the target doesn't know the client's budgets.
func (s *Session) forward(r *api.Request) {
	n := s.node
	refuse := func(code api.Code, message string) {
		if !r.Cancel && r.Credit == 0 {
			s.Send(&api.Response{Id: r.Id, Code: code, Message: message})
		}
	}
	if s.routed == 0 {
		refuse(api.Code_RETRY, noHello)
		return
	}
	if _, isMember := n.host.Map.MemberAt(r.To); !isMember {
		refuse(api.Code_UNREACHABLE, "this node knows of no member at that address")
		return
	}
	var done func()
	switch {
	case r.Cancel || r.Credit > 0:
	case r.Subscribe != nil && s.quota != nil:
		if !s.quota.Take(1) {
			refuse(api.Code_DENIED, tooManyWatches)
			return
		}
		done = func() { s.quota.Give(1) }
	case r.Scan != nil && s.scans != nil:
		if !s.scans.Take(1) {
			refuse(api.Code_BUSY, tooManyScans)
			return
		}
		done = func() { s.scans.Give(1) }
	}
	if s.caller == nil {
		s.caller = n.channels.NewCaller(s, s.token, s.family)
	}
	n.host.Count(tally.Forwarded)
	s.caller.Forward(r, done)
}

// A forwardedSession serves the client of another node, which has checked its rights. That
// node may not have heard yet that the token is revoked, so this one checks for that again.
type forwardedSession struct {
	Conn
	session *Session
}

// acceptForwarded implements forward.Accept.
func (n *Node) acceptForwarded(conn Conn, token, family uint64) forward.Session {
	f := &forwardedSession{Conn: conn}
	f.session = n.Open(f)
	f.session.SetToken(token, family)
	f.session.LimitScans(forwardedScanQuota{&n.forwardedScans, family, conn})
	// It needs no Hello, and gets routes only if its requests show that the client's are old.
	f.session.routed, f.session.quiet = 1, true
	return f
}

func (f *forwardedSession) revoked() bool {
	tokens, serial := f.session.node.host.Map.Tokens, f.session.token
	return serial != fairshare.NoToken && serial <= tokens.Issued && tokens.Find(serial) == nil
}

// Handle implements forward.Session.
func (f *forwardedSession) Handle(r *api.Request) {
	if f.revoked() && !r.Cancel && r.Credit == 0 {
		f.Conn.Send(&api.Response{Id: r.Id, Code: api.Code_DENIED, Message: "the token has been revoked"})
		return
	}
	f.session.serve(r)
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

// maxForwardedScans bounds those that wait for the disk, and tokens share it. A forwarder's own
// count is not enough: it ends when the client hangs up, and the read goes on.
const maxForwardedScans = 512

// forwardedScanQuota is a family's share of maxForwardedScans. It has no room while its connection has much to send.
type forwardedScanQuota struct {
	scans  *fairshare.Account
	family uint64
	conn   Conn
}

func (q forwardedScanQuota) Take(n int) bool {
	return !q.conn.Congested() && q.scans.Take(q.family, n, maxForwardedScans)
}

func (q forwardedScanQuota) Give(n int) { q.scans.Add(q.family, -n) }
