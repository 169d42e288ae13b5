// Package auth decides whether a node may still accept a token.
//
// The map has the tokens, package access defines their rights, and the driver checks a caller's secret. This package has
// what takes several nodes: the lease without which a node's tokens are stale (authority.go, introductions.go),
// revocations that arrive before the map does (revocations.go), and expiry (expiry.go). It knows no session or shard.
//
// The node calls Receive and Announce for each envelope, and Tick and ExpireTokens from its timers.
// Sessions ask TokensGoodUntil, IsRevoked and MayRead.
package auth

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/wallclock"
)

// These are the messages of a request that is turned away for its token.
const (
	TokenRevoked = "the token has been revoked"
	TokensStale  = "this node is out of touch with most of the cluster, or has long been with most voters, or was paused, so it can't tell that the token is still good"
)

// An Authority is what one node knows of the cluster's tokens.
type Authority struct {
	host  *host.Host
	store *epochstore.Store
	clock *wallclock.Clock

	// onTokens has been told the tokens of the map tokensOf.
	onTokens func(cluster uint64, tokens access.Tokens)
	tokensOf *shardmap.Map

	revocations revocations
	lease
}

// New returns an Authority without a lease. onTokens, if set, is told the live tokens when they are first known, and when they change.
func New(h *host.Host, store *epochstore.Store, clock *wallclock.Clock, onTokens func(cluster uint64, tokens access.Tokens)) *Authority {
	return &Authority{host: h, store: store, clock: clock, onTokens: onTokens, revocations: revocations{mapVersions: map[string]uint64{}}}
}

// Tick passes on any change of the map's tokens, and renews the lease.
func (a *Authority) Tick(now time.Duration) {
	a.shareTokens()
	a.renewLease(now)
}
