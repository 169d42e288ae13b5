package node

import (
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// ChangeTokens proposes a change, which may be lost. The node only keeps the
// tokens: checking them is for whoever opens its sessions.
func (n *Node) ChangeTokens(c access.Change) { n.store.Propose(shardmap.Command{Tokens: &c}) }

// shareTokens tells the world of the map's tokens, but not of those on a disk
// that may be old, which may have been revoked since.
func (n *Node) shareTokens() {
	m, old := n.host.Map, n.tokensOf
	if n.onTokens == nil || m == old || !n.store.CaughtUp() {
		return
	}
	// Every creation raises Issued, and every revocation shortens Live.
	if n.tokensOf = m; old == nil || old.Tokens.Issued != m.Tokens.Issued || len(old.Tokens.Live) != len(m.Tokens.Live) {
		n.onTokens(m.Cluster, m.Tokens)
	}
}
