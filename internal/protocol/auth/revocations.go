package auth

import (
	"slices"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// A node may hear of a revocation before its map has it: with the answers that renew its
// lease (authority.go), or with records, which come by another lane than the map. Until a node
// is known to have the map with the last revocation, its records come with the tokens that are
// left, so that it shows a revoked token nothing that was appended after the revocation.
type revocations struct {
	// spent is the map's access.Tokens.Spent, and has been since the map's version since.
	spent, since uint64
	// mapVersions has what each member's latest heartbeat said.
	mapVersions map[string]uint64
	// told has the tokens of a newer map than this node's, or is nil.
	told *peer.LiveTokens
}

// Announce adds the live tokens to an envelope with records or confirmations, if its receiver may need them.
func (a *Authority) Announce(addr string, e *peer.Envelope) {
	if len(e.Replicates) == 0 && len(e.Fetched) == 0 && len(e.ReadIndexAcks) == 0 {
		return
	}
	m, r := a.host.Map, &a.revocations
	if spent := m.Tokens.Spent(); spent != r.spent {
		r.spent, r.since = spent, m.Version
	}
	if a.toldTokens() != nil || r.mapVersions[addr] < r.since {
		e.Tokens = a.describeTokens()
	}
}

// describeTokens returns the newest that this node knows of.
func (a *Authority) describeTokens() *peer.LiveTokens {
	if told := a.toldTokens(); told != nil {
		return told
	}
	m := a.host.Map
	live := &peer.LiveTokens{Floor: m.Floor, Issued: m.Tokens.Issued}
	for _, token := range m.Tokens.Live {
		live.Serials = append(live.Serials, token.Serial)
	}
	return live
}

// toldTokens returns the tokens of a map that has revocations which this node's lacks, or nil.
func (a *Authority) toldTokens() *peer.LiveTokens {
	if told := a.revocations.told; told != nil && told.Spent() > a.host.Map.Tokens.Spent() {
		return told
	}
	return nil
}

// spentTokens counts the serials that this node knows to have no live token.
func (a *Authority) spentTokens() uint64 {
	if told := a.toldTokens(); told != nil {
		return told.Spent()
	}
	return a.host.Map.Tokens.Spent()
}

// Receive takes what an envelope says of tokens. It must come before the log has an envelope's records or confirmations.
func (a *Authority) Receive(e *peer.Envelope) {
	m, r := a.host.Map, &a.revocations
	isMember := m.Has(e.From.Node)
	if e.Heartbeat != nil && isMember {
		r.mapVersions[e.From.Addr] = e.Heartbeat.MapVersion
	}
	// A map from before a rebuild may have given the same serials to other tokens.
	if told := e.Tokens; told != nil && told.Floor >= m.Floor && told.Spent() > a.spentTokens() {
		r.told, a.tokensOf = told, nil
	}
	a.shareTokens()
	if isMember {
		a.receiveLease(e)
	}
}

// liveTokens returns the map's tokens, without those that are known to be revoked.
func (a *Authority) liveTokens() access.Tokens {
	tokens := a.host.Map.Tokens
	if told := a.toldTokens(); told != nil {
		tokens.Live = slices.DeleteFunc(slices.Clone(tokens.Live), func(t access.Token) bool { return told.Lacks(t.Serial) })
	}
	return tokens
}

// IsRevoked is false for a token that this node has yet to hear of, which its next map may have live.
func (a *Authority) IsRevoked(serial access.TokenID) bool {
	if serial == access.NoToken || a.host.Map == nil {
		return false
	}
	if told := a.toldTokens(); told != nil && told.Lacks(serial) {
		return true
	}
	tokens := &a.host.Map.Tokens
	return serial <= tokens.Issued && tokens.Find(serial) == nil
}

// RevokedTenants returns a test of whether the map has no token left of a tenant. Such a tenant never gets another.
func (a *Authority) RevokedTenants() func(tenant access.Tenant) bool {
	tokens := &a.host.Map.Tokens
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
