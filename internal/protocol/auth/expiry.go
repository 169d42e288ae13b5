package auth

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A token expires by the time of day, as a certificate does. The map's age stands still while the
// cluster is down, and would let it live on. Each node's guard stops taking it by that node's bounded
// clock, which needs no quorum. The leader then revokes it, so that a clock which is set back can't revive it.

// longestLifetimeMs keeps a token's expiry from overflowing.
const longestLifetimeMs = 100 * 365 * 24 * 3600 * 1000

// DateToken sets a new token's expiry, for which 0 is never, or says why the cluster can't have that token.
func (a *Authority) DateToken(t *access.Token, lifetimeMs uint64) error {
	switch t.ExpiresMs = 0; {
	case lifetimeMs > longestLifetimeMs:
		return errors.New("a token that expires must do so within 100 years")
	case lifetimeMs != 0:
		t.ExpiresMs = a.clock.Base() + a.host.Now().Milliseconds() + int64(lifetimeMs)
	}
	return nil
}

// ExpireTokens has the epoch store's leader revoke the tokens that have expired.
// It leaves a token that wrong clocks may have ended to the guards, which take it again once those are set right.
func (a *Authority) ExpireTokens(now time.Duration) {
	if a.store.Leader() != a.host.ID() {
		return
	}
	for i := range a.host.Map.Tokens.Live {
		if t := &a.host.Map.Tokens.Live[i]; t.ExpiresMs != 0 && a.clock.HasSurelyPassed(t.ExpiresMs, now) {
			a.ChangeTokens(access.Change{Revoke: t.Serial, Descendants: access.KeepDescendants}, access.NoToken)
		}
	}
}

// DescribeExpiries adds the next expiry to a status, and advice about those that are near.
func (a *Authority) DescribeExpiries(status *api.NodeStatus) {
	for _, t := range a.host.Map.Tokens.Live {
		if t.ExpiresMs == 0 {
			continue
		}
		status.NextTokenExpiryMs = min(cmp.Or(status.NextTokenExpiryMs, t.ExpiresMs), t.ExpiresMs)
		if t.HasExpired(a.clock.Now().Add(timing.TokenExpiryNotice).UnixMilli()) {
			status.Advice = append(status.Advice, fmt.Sprintf("token %q expires at %s", t.Name, time.UnixMilli(t.ExpiresMs).UTC().Format(time.RFC3339)))
		}
	}
}
