package node

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/harborline/tideline/internal/access"
)

// SetToken gives the serial and the tenant of the session's token. Call it before
// Handle. A session with a node's certificate, and all those of a cluster without tokens, have none.
//
// Producers are private to the token. Shares of limits are charged to the tenant, or
// an admin of a prefix could multiply its share by making tokens.
func (s *Session) SetToken(serial access.TokenID, tenant access.Tenant) {
	s.token, s.tenant = serial, tenant
}

// A producerID is the id that a client chose, and the one that the log knows it by.
type producerID struct{ chosen, scoped uint64 }

// producer returns the id under which the log remembers a client's writes.
//
// Clients choose their ids. If two tenants chose the same one, the second's write
// would pass for a retry of the first's, and be acknowledged without being stored.
// So the id is hashed with the token. The hash is cryptographic, so that no one can
// work out an id that meets another token's. Every node must compute
// the same hash for ever: otherwise a retry after a failover would be stored twice.
func (s *Session) producer(chosen uint64) uint64 {
	if s.token == access.NoToken {
		return chosen
	}
	if s.lastProducer.chosen != chosen { // A session has one producer as a rule.
		var input [16]byte
		binary.LittleEndian.PutUint64(input[:8], uint64(s.token))
		binary.LittleEndian.PutUint64(input[8:], chosen)
		sum := sha256.Sum256(input[:])
		s.lastProducer = producerID{chosen, max(binary.LittleEndian.Uint64(sum[:]), 1)}
	}
	return s.lastProducer.scoped
}

// tokenIsStale reports whether the session's token may have been revoked without this node's knowledge.
func (s *Session) tokenIsStale() bool {
	return s.hasToken() && s.node.host.Now() >= s.node.auth.TokensGoodUntil()
}

// revoked reports whether this node knows that the session's token is revoked.
func (s *Session) revoked() bool { return s.node.auth.IsRevoked(s.token) }

func (s *Session) hasToken() bool { return s.token != access.NoToken }

// runsCluster reports whether the session's token is an admin's over all names.
func (s *Session) runsCluster() bool { return s.node.auth.RunsCluster(s.token) }

// mayRead reports whether the session has the right to read a name.
func (s *Session) mayRead(name string) bool { return s.node.auth.MayRead(s.token, name) }
