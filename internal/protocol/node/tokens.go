package node

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// needsCertificate refuses an order that would take effect without the epoch store.
const needsCertificate = "this order takes effect without a quorum, so no node can tell that a token is still good: give a node's certificate with --certs"

// ChangeTokens proposes a change that the token with the serial by has asked for, and which
// may be lost. The node only keeps the tokens: checking them is for whoever opens its sessions.
func (n *Node) ChangeTokens(c access.Change, by access.TokenID) {
	command := shardmap.Command{Tokens: &c, By: by}
	// Any map with a token will have today's members, so the first token introduces them. Otherwise a node that
	// joined just after it would count towards a revocation, though most members might not know of that node.
	if m := n.host.Map; m != nil && m.Tokens.Issued == 0 {
		command.Introduce = m.Unintroduced()
	}
	n.store.Propose(command)
}

// propose proposes a command in the name of the session's token, so that it does nothing if that is revoked.
func (s *Session) propose(c shardmap.Command) {
	c.By = s.token
	s.node.store.Propose(c)
}

func (s *Session) hasToken() bool { return s.token != access.NoToken }

// shareTokens tells the world of the map's tokens, but not of those on a disk
// that may be old, which may have been revoked since.
func (n *Node) shareTokens() {
	m, old := n.host.Map, n.tokensOf
	if n.onTokens == nil || m == old || !n.store.CaughtUp() {
		return
	}
	same := func(a, b access.Token) bool { return a.Serial == b.Serial && a.LastMade == b.LastMade } // Nothing else in one changes.
	if n.tokensOf = m; old == nil || old.Tokens.Issued != m.Tokens.Issued || !slices.EqualFunc(old.Tokens.Live, m.Tokens.Live, same) {
		n.onTokens(m.Cluster, n.liveTokens())
	}
}

// runsCluster reports whether the session's token is an admin's over all names.
func (s *Session) runsCluster() bool {
	token := s.node.host.Map.Tokens.Find(s.token)
	return token != nil && token.Rights.RunsCluster()
}

// mayRead reports whether the session has the right to read a name. The right to write doesn't include it.
func (s *Session) mayRead(name string) bool {
	token := s.node.host.Map.Tokens.Find(s.token)
	return !s.hasToken() || token != nil && token.Rights.Need(access.Read, name) == nil
}

// sendIfAllowed sends the answer to a look-up, unless it tells of streams that the session may not read.
func (s *Session) sendIfAllowed(r *api.Request, op *operation.Operation, answer *api.Response) {
	switch {
	case op.Shows == nil || !slices.ContainsFunc(op.Shows(answer), func(prefix string) bool { return !s.mayRead(prefix) }):
		s.Send(answer)
	case s.token > s.node.host.Map.Tokens.Issued: // Its forwarder has a newer map.
		s.fail(r, api.Code_RETRY, access.ErrTooNew.Error())
	default:
		s.fail(r, api.Code_DENIED, "the token may not read the streams of a group that it asks about")
	}
}

// UnconfirmedTokens returns the tokens in this node's map, if there is no quorum.
// They are only to be shown, since any may have been revoked.
func (n *Node) UnconfirmedTokens() (tokens access.Tokens, due bool) {
	if !n.store.LongUnavailable() {
		return tokens, false
	}
	return n.host.Map.Tokens, true
}
