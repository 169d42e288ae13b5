package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	tokenRevoked = "the token has been revoked"
	tokenInDoubt = "this node was paused, and has yet to hear that the token is still good"
)

// A node that was frozen or cut off may get records before it gets the map, and would show a
// revoked token what was appended after its revocation. So until a node is known to have the
// map with the last revocation, all records that it is sent come with the tokens that are left.
// So do confirmations, and a writer takes a token's writes only while it has a recent one.
type revocations struct {
	// spent is how many serials have no live token, and has been since the map's version since.
	spent access.TokenID
	since uint64
	// mapVersions has what each member's latest heartbeat said.
	mapVersions map[string]uint64
	// heard has the tokens that are revoked, though this node's map still has them.
	heard []access.TokenID
}

// announceRevocations adds the live tokens to an envelope with records or confirmations, if its receiver may need them.
func (n *Node) announceRevocations(addr string, e *peer.Envelope) {
	if len(e.Replicates) == 0 && len(e.Fetched) == 0 && len(e.ReadIndexAcks) == 0 {
		return
	}
	m, r := n.host.Map, &n.revocations
	if spent := m.Tokens.Issued - access.TokenID(len(m.Tokens.Live)); spent != r.spent {
		r.spent, r.since = spent, m.Version
	}
	if len(r.heard) > 0 || r.mapVersions[addr] < r.since {
		e.Tokens = &peer.LiveTokens{Floor: m.Floor, Issued: m.Tokens.Issued}
		for _, token := range n.liveTokens().Live {
			e.Tokens.Serials = append(e.Tokens.Serials, token.Serial)
		}
	}
}

// noteRevocations must come before the log has an envelope's records or confirmations.
func (n *Node) noteRevocations(e *peer.Envelope) {
	m, r := n.host.Map, &n.revocations
	if e.Heartbeat != nil && m.Has(e.From.Node) {
		r.mapVersions[e.From.Addr] = e.Heartbeat.MapVersion
	}
	// A map from before a rebuild may have given the same serials to other tokens.
	if told := e.Tokens; told != nil && told.Floor >= m.Floor {
		for _, token := range m.Tokens.Live {
			if _, live := slices.BinarySearch(told.Serials, token.Serial); !live && token.Serial <= told.Issued && !slices.Contains(r.heard, token.Serial) {
				r.heard, n.tokensOf = append(r.heard, token.Serial), nil
			}
		}
	}
	n.shareTokens()
}

// forget drops what the map has caught up with.
func (r *revocations) forget(m *shardmap.Map) {
	r.heard = slices.DeleteFunc(r.heard, func(serial access.TokenID) bool { return m.Tokens.Find(serial) == nil })
}

// liveTokens returns the map's tokens, without those that are known to be revoked.
func (n *Node) liveTokens() access.Tokens {
	tokens := n.host.Map.Tokens
	for _, serial := range n.revocations.heard {
		tokens = tokens.Apply(access.Change{Revoke: serial})
	}
	return tokens
}

// revoked reports whether this node knows that the session's token is revoked.
func (s *Session) revoked() bool { return s.node.knowsRevoked(s.token) }

// knowsRevoked is false for a token that this node has yet to hear of, which its next map may have live.
func (n *Node) knowsRevoked(serial access.TokenID) bool {
	if serial == access.NoToken || n.host.Map == nil {
		return false
	}
	tokens := &n.host.Map.Tokens
	return serial <= tokens.Issued && (tokens.Find(serial) == nil || slices.Contains(n.revocations.heard, serial))
}

// revokedTenants returns a test of whether the map has no token left of a tenant. Such a tenant never gets another.
func (n *Node) revokedTenants() func(tenant access.Tenant) bool {
	tokens := &n.host.Map.Tokens
	var live map[access.Tenant]bool // Most sweeps never ask.
	return func(tenant access.Tenant) bool {
		if live == nil {
			live = map[access.Tenant]bool{access.NoTenant: true}
			for _, token := range tokens.Live {
				live[token.Tenant()] = true
			}
		}
		return access.TokenID(tenant) <= tokens.Issued && !live[tenant]
	}
}

// TokensGoodUntil returns the time from which no token must be let in, unless the node has had a turn meanwhile.
func (n *Node) TokensGoodUntil() time.Duration { return n.store.TokensGoodUntil() }

// inDoubt reports whether the session's token may have been revoked while this node was paused.
func (s *Session) inDoubt() bool {
	return s.hasToken() && s.node.host.Now() >= s.node.TokensGoodUntil()
}

// mayShow reports whether the session's token may have what the shard holds here, without a new confirmation.
// A node that has neither a recent one nor a way to the epoch store would not have heard of a revocation.
// With a long --suspicion, it would also be too slow to notice that it has lost that way.
func (s *shard) mayShow(session *Session) bool {
	if !session.hasToken() || s.Staleness() <= timing.TokenTrust {
		return true
	}
	return s.node.store.Available() && health.LongestSilence(s.node.config.Tuning.Suspicion, false) <= timing.TokenTrust
}

// A tokensWatch is the connection of a token's subscription. It holds back older records unless the shard may show them.
type tokensWatch struct {
	*Session
	shard *shard
}

func (w tokensWatch) Backlogged() bool { return w.Session.Backlogged() || !w.shard.mayShow(w.Session) }

// checkToken turns a write away unless its token may have one numbered.
// Afterwards it is too late: a follower must take a record to take any later one, whatever it knows.
func (s *shard) checkToken(w write) verdict {
	switch session := w.session; {
	case session.revoked():
		return turnAway(api.Code_DENIED, tokenRevoked)
	case session.hasToken() && s.Staleness() > timing.TokenTrust:
		s.RequestReadIndex()
		return turnAway(api.Code_RETRY, "the writer has not heard from a follower, so it can't tell that the token is still good")
	}
	return admitted
}
