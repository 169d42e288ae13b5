package clientcore

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// If every node told every client of a failover, the news would cost more than the failover. So a
// session ranks its informants by lot, and tells each one which others come before it. The first that is
// alive tells the session at once, and the second a little later, in case the first couldn't.
// The lots differ from client to client, so the nodes share that work evenly.

// ranksBefore reports whether n is an informant that comes before l's node.
func (n *node) ranksBefore(l *link) bool {
	return n.link.healthy() && n.link.informant && n.addr != l.node.addr && n.lot < l.node.lot
}

// rankIsOutdated reports whether l's node must be told again which informants come before it.
func (l *link) rankIsOutdated() bool {
	return l.informant && (l.rank == nil || slices.ContainsFunc(l.s.nodes, func(n *node) bool {
		return n.ranksBefore(l) != slices.Contains(l.rank.Before, n.addr)
	}))
}

// newRank returns what l's next ping should say of the informants, or nil.
func (l *link) newRank() *api.Informants {
	if !l.rankIsOutdated() {
		return nil
	}
	l.rank = new(api.Informants)
	for _, n := range l.s.nodes {
		if n.ranksBefore(l) {
			l.rank.Before = append(l.rank.Before, n.addr)
		}
	}
	return l.rank
}
