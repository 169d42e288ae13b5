package node

import (
	"time"

	"github.com/harborline/tideline/internal/access"
)

// This file offers the driver, which checks callers' secrets and makes tokens, its part of package auth.

// TokensGoodUntil returns the time from which no token must be let in.
func (n *Node) TokensGoodUntil() time.Duration { return n.auth.TokensGoodUntil() }

// KnowsRevocations reports whether the node is sure to know of every revocation that is enforced.
func (n *Node) KnowsRevocations() bool { return n.auth.KnowsRevocations() }

// EnforcedRevocations returns an access.Tokens.Spent that every node has reached, or else takes no token.
func (n *Node) EnforcedRevocations() uint64 { return n.auth.EnforcedRevocations() }

// UnawareOfRevocations returns the addresses of the nodes that a revocation waits for.
func (n *Node) UnawareOfRevocations() []string { return n.auth.UnawareOfRevocations() }

// UnconfirmedTokens returns the tokens in this node's map, if there is no quorum. They are only to be shown.
func (n *Node) UnconfirmedTokens() (tokens access.Tokens, due bool) {
	return n.auth.UnconfirmedTokens()
}

// DateToken sets a new token's expiry, for which 0 is never, or says why the cluster can't have that token.
func (n *Node) DateToken(t *access.Token, lifetimeMs uint64) error {
	return n.auth.DateToken(t, lifetimeMs)
}

// ChangeTokens proposes a change that the token with the serial by has asked for, and which may be lost.
func (n *Node) ChangeTokens(c access.Change, by access.TokenID) { n.auth.ChangeTokens(c, by) }

// ClockBase returns the time of day that tokens expire by, as wallclock.Clock.Base does.
func (n *Node) ClockBase() int64 { return n.clock.Base() }
