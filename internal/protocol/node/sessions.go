package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/session"
)

// These are the names by which a driver knows package session.
type (
	// A Session is one client's connection to this node.
	Session = session.Session
	// A Conn carries a session's answers.
	Conn = session.Conn
	// A RelayedConn also takes those of the node's relay.
	RelayedConn = session.RelayedConn
	// A Budget is what one session draws on.
	Budget = session.Budget
	// A Quota is one part of a Budget.
	Quota = session.Quota
)

// Open starts a session.
func (n *Node) Open(conn Conn) *Session { return n.sessions.Open(conn) }

// The targets and the groups are made before the sessions, and reach them through these two.

func (n *Node) acceptForwarded(conn relay.TargetConn, token access.TokenID, tenant access.Tenant, hangUp func()) relay.Session {
	return n.sessions.AcceptForwarded(conn, token, tenant, hangUp)
}

func (n *Node) subscribeItself(filter *api.Filter, credit int, answer func(*api.Response)) dispatch.Subscription {
	return n.sessions.SubscribeItself(filter, credit, answer)
}

// A sessionsNode is the session.Node. It keeps these methods from the driver.
type sessionsNode struct{ node *Node }

func (n sessionsNode) Administer(s *Session, r *api.Request) { n.node.admin.Handle(s, r) }

func (n sessionsNode) IsCutOff() bool { return !n.node.reach.Whole() }

func (n sessionsNode) MayHaveOldInput() bool { return n.node.thawLeftAt(n.node.host.Now()) > 0 }
