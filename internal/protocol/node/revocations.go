package node

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
)

const tokenRevoked = "the token has been revoked"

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

// announceRevocations adds the live tokens to an envelope with records or confirmations, if its receiver may need them.
func (n *Node) announceRevocations(addr string, e *peer.Envelope) {
	if len(e.Replicates) == 0 && len(e.Fetched) == 0 && len(e.ReadIndexAcks) == 0 {
		return
	}
	m, r := n.host.Map, &n.revocations
	if spent := m.Tokens.Spent(); spent != r.spent {
		r.spent, r.since = spent, m.Version
	}
	if n.toldTokens() != nil || r.mapVersions[addr] < r.since {
		e.Tokens = n.describeTokens()
	}
}

// describeTokens returns the newest that this node knows of.
func (n *Node) describeTokens() *peer.LiveTokens {
	if told := n.toldTokens(); told != nil {
		return told
	}
	m := n.host.Map
	live := &peer.LiveTokens{Floor: m.Floor, Issued: m.Tokens.Issued}
	for _, token := range m.Tokens.Live {
		live.Serials = append(live.Serials, token.Serial)
	}
	return live
}

// toldTokens returns the tokens of a map that has revocations which this node's lacks, or nil.
func (n *Node) toldTokens() *peer.LiveTokens {
	if told := n.revocations.told; told != nil && told.Spent() > n.host.Map.Tokens.Spent() {
		return told
	}
	return nil
}

// spentTokens counts the serials that this node knows to have no live token.
func (n *Node) spentTokens() uint64 {
	if told := n.toldTokens(); told != nil {
		return told.Spent()
	}
	return n.host.Map.Tokens.Spent()
}

// noteRevocations must come before the log has an envelope's records or confirmations.
func (n *Node) noteRevocations(e *peer.Envelope) {
	m, r := n.host.Map, &n.revocations
	isMember := m.Has(e.From.Node)
	if e.Heartbeat != nil && isMember {
		r.mapVersions[e.From.Addr] = e.Heartbeat.MapVersion
	}
	// A map from before a rebuild may have given the same serials to other tokens.
	if told := e.Tokens; told != nil && told.Floor >= m.Floor && told.Spent() > n.spentTokens() {
		r.told, n.tokensOf = told, nil
	}
	n.shareTokens()
	if isMember {
		n.noteAuthority(e)
	}
}

// liveTokens returns the map's tokens, without those that are known to be revoked.
func (n *Node) liveTokens() access.Tokens {
	tokens := n.host.Map.Tokens
	if told := n.toldTokens(); told != nil {
		tokens.Live = slices.DeleteFunc(slices.Clone(tokens.Live), func(t access.Token) bool { return told.Lacks(t.Serial) })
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
	if told := n.toldTokens(); told != nil && told.Lacks(serial) {
		return true
	}
	tokens := &n.host.Map.Tokens
	return serial <= tokens.Issued && tokens.Find(serial) == nil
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

// A tokensWatch is the connection of a token's subscription.
type tokensWatch struct{ *Session }

// Suspended implements watch.Suspender.
func (w tokensWatch) Suspended() bool { return w.inDoubt() }

// checkToken turns a write away unless its token may have one numbered.
// Afterwards it is too late: a follower must take a record to take any later one, whatever it knows.
func (s *shard) checkToken(w *write) verdict {
	switch {
	case w.session.revoked():
		return turnAway(api.Code_DENIED, tokenRevoked)
	case w.session.inDoubt(): // The write may have been parked since it arrived.
		return turnAway(api.Code_RETRY, tokenInDoubt)
	case w.Register != nil || w.Update != nil || w.Deregister != nil:
		return s.checkMembership(w)
	}
	return admitted
}
