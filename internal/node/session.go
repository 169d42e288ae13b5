package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/watch"
)

// A Conn carries a session's answers.
type Conn = watch.Conn

// A Session is one client's connection to this node.
type Session struct {
	node *Node
	conn Conn
	// index is its place in node.sessions.
	index  int
	closed bool
	// routed is the version that the client has the routes of, or 0 before its Hello.
	routed uint64
	// quiet is set if the client hears of new routes from other nodes.
	quiet bool
	// subscriptions has nil for one that has been asked for and has not started.
	subscriptions map[uint64]*watch.Subscription
	quota         Quota // may be nil
}

// Open starts a session.
func (n *Node) Open(conn Conn) *Session {
	s := &Session{node: n, conn: conn, index: len(n.sessions), subscriptions: map[uint64]*watch.Subscription{}}
	n.sessions = append(n.sessions, s)
	return s
}

// Close ends the session. Writes that it has sent may still be committed.
func (s *Session) Close() {
	if s.closed {
		return
	}
	s.closed = true
	for id := range s.subscriptions {
		s.cancel(id)
	}
	sessions := s.node.sessions
	last := len(sessions) - 1
	sessions[s.index], sessions[last].index = sessions[last], s.index
	sessions[last], s.node.sessions = nil, sessions[:last]
}

// Send implements watch.Conn.
func (s *Session) Send(r *api.Response) {
	if r.Code == api.Code_MOVED || r.Code == api.Code_INTERRUPTED {
		s.node.routes.misled = append(s.node.routes.misled, s)
	}
	if !s.closed {
		s.conn.Send(r)
	}
}

// Backlogged implements watch.Conn.
func (s *Session) Backlogged() bool { return s.conn.Backlogged() }

// Congested implements watch.Conn.
func (s *Session) Congested() bool { return s.conn.Congested() }

func (s *Session) fail(r *api.Request, code api.Code, message string) {
	if r.Subscribe != nil {
		s.cancel(r.Id)
	}
	s.Send(&api.Response{Id: r.Id, Code: code, Message: message})
}

// Handle takes a request, which the node may keep.
func (s *Session) Handle(r *api.Request) {
	switch {
	case s.closed:
	case r.Hello != nil:
		s.hello(r)
	case r.Ping:
		if s.Send(&api.Response{Id: r.Id}); s.quiet {
			s.routed = max(s.routed, r.RoutesVersion)
			s.updateRoutes()
		}
	case r.Admin != nil:
		s.admin(r)
	case r.Cancel:
		s.cancel(r.Id)
	case r.Credit > 0:
		if sub := s.subscriptions[r.Id]; sub != nil {
			sub.Credit(int(r.Credit))
		}
	case s.routed == 0:
		s.fail(r, api.Code_RETRY, "the session has not begun with a Hello")
	default:
		if err := check(r, s.node.host.Map); err != nil {
			s.fail(r, api.Code_INVALID, err.Error())
			return
		}
		if r.Subscribe != nil {
			s.cancel(r.Id)
			if s.quota != nil && !s.quota.Take(1) {
				s.fail(r, api.Code_DENIED, "the token has too many watches on this node")
				return
			}
			s.subscriptions[r.Id] = nil
		}
		s.node.shards[r.Shard].handle(s, r)
	}
}

// handle answers a request that has been checked, or parks it.
func (s *shard) handle(session *Session, r *api.Request) {
	switch {
	case !s.admit(session, r, r.Write != nil || r.Renew != nil):
	case r.Write != nil:
		s.write(session, r)
	case r.Renew != nil:
		s.renew(session, r)
	case r.Lookup != nil:
		s.lookup(session, r)
	case r.Scan != nil:
		s.scan(session, r)
	default:
		s.subscribe(session, r)
	}
}

func (s *Session) hello(r *api.Request) {
	switch m := s.node.host.Map; {
	case r.Hello.Version != api.Version:
		s.fail(r, api.Code_INVALID, fmt.Sprintf("the client speaks protocol version %d and this node %d: upgrade the older", r.Hello.Version, api.Version))
	case m == nil:
		s.fail(r, api.Code_RETRY, s.node.store.Problem())
	case r.Hello.Cluster != 0 && r.Hello.Cluster != m.Cluster:
		s.fail(r, api.Code_INVALID, fmt.Sprintf("this node is in cluster %016x, not %016x: check the addresses", m.Cluster, r.Hello.Cluster))
	default:
		s.routed, s.quiet = m.Version, r.RoutesVersion != 0
		s.Send(&api.Response{Id: r.Id, Routes: s.node.routes.since(r.RoutesVersion).Routes})
	}
}

// awaitsSubscription reports whether a subscription was asked for, and neither started nor cancelled.
func (s *Session) awaitsSubscription(id uint64) bool {
	sub, asked := s.subscriptions[id]
	return asked && sub == nil
}

func (s *Session) subscribed(id uint64, sub *watch.Subscription) { s.subscriptions[id] = sub }

func (s *Session) cancel(id uint64) {
	sub, asked := s.subscriptions[id]
	if sub != nil {
		sub.Cancel()
	}
	if asked && s.quota != nil {
		s.quota.Give(1)
	}
	delete(s.subscriptions, id)
}

// markProgress visits the sessions in turn, each once in a ProgressInterval, so
// that their marks are spread evenly. All of a session's leave together.
func (n *Node) markProgress(elapsed time.Duration) {
	n.marksOwed += float64(len(n.sessions)) * min(float64(elapsed)/float64(api.ProgressInterval), 1)
	for ; n.marksOwed >= 1 && len(n.sessions) > 0; n.marksOwed-- {
		n.marked = (n.marked + 1) % len(n.sessions)
		n.sessions[n.marked].mark()
	}
}

func (s *Session) mark() {
	if !s.quiet {
		s.updateRoutes()
	}
	for _, id := range slices.Sorted(maps.Keys(s.subscriptions)) {
		switch sub := s.subscriptions[id]; {
		case sub == nil || s.Congested():
		case sub.Ended():
			s.cancel(id)
		default:
			sub.Mark()
		}
	}
}
