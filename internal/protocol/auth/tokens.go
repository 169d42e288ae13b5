package auth

import (
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ChangeTokens proposes a change that the token with the serial by has asked for, and which
// may be lost. The node only keeps the tokens: checking them is for whoever opens its sessions.
func (a *Authority) ChangeTokens(c access.Change, by access.TokenID) {
	command := shardmap.Command{Tokens: &c, By: by}
	// Any map with a token will have today's members, so the first token introduces them. Otherwise a node that
	// joined just after it would count towards a revocation, though most members might not know of that node.
	if m := a.host.Map; m != nil && m.Tokens.Issued == 0 {
		command.Introduce = m.Unintroduced()
	}
	a.store.Propose(command)
}

// shareTokens tells the world of the map's tokens, but not of those on a disk
// that may be old, which may have been revoked since.
func (a *Authority) shareTokens() {
	m, old := a.host.Map, a.tokensOf
	if a.onTokens == nil || m == old || !a.store.CaughtUp() {
		return
	}
	same := func(x, y access.Token) bool { return x.Serial == y.Serial && x.LastMade == y.LastMade } // Nothing else in one changes.
	if a.tokensOf = m; old == nil || old.Tokens.Issued != m.Tokens.Issued || !slices.EqualFunc(old.Tokens.Live, m.Tokens.Live, same) {
		a.onTokens(m.Cluster, a.liveTokens())
	}
}

// UnconfirmedTokens returns the tokens in this node's map, if there is no quorum.
// They are only to be shown, since any may have been revoked.
func (a *Authority) UnconfirmedTokens() (tokens access.Tokens, due bool) {
	if !a.store.LongUnavailable() {
		return tokens, false
	}
	return a.host.Map.Tokens, true
}

// RunsCluster reports whether a token is an admin's over all names.
func (a *Authority) RunsCluster(serial access.TokenID) bool {
	token := a.host.Map.Tokens.Find(serial)
	return token != nil && token.Rights.RunsCluster()
}

// MayRead reports whether a caller with a token, or with none, may read a name. The right to write doesn't include that.
func (a *Authority) MayRead(serial access.TokenID, name string) bool {
	token := a.host.Map.Tokens.Find(serial)
	return serial == access.NoToken || token != nil && token.Rights.Need(access.Read, name) == nil
}

// IsTooNew reports whether a token was made after this node's map. A forwarder with a newer map may have let it in.
func (a *Authority) IsTooNew(serial access.TokenID) bool { return serial > a.host.Map.Tokens.Issued }
