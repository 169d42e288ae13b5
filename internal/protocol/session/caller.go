package session

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/operation"
)

// SetToken gives the serial and the tenant of the session's token. Call it before
// Handle. A session with a node's certificate, and all those of a cluster without tokens, have none.
//
// Producers are private to the token. Shares of limits are charged to the tenant, or
// an admin of a prefix could multiply its share by making tokens.
func (s *Session) SetToken(serial access.TokenID, tenant access.Tenant) {
	s.token, s.tenant = serial, tenant
}

// Token returns the serial of the session's token, or access.NoToken.
func (s *Session) Token() access.TokenID { return s.token }

// Tenant returns whom the session's use of shared limits is charged to.
func (s *Session) Tenant() access.Tenant { return s.tenant }

// A producerID is the id that a client chose, and the one that the log knows it by.
type producerID struct{ chosen, scoped uint64 }

// Producer returns the id under which the log remembers a client's writes.
//
// Clients choose their ids. If two tenants chose the same one, the second's write
// would pass for a retry of the first's, and be acknowledged without being stored.
// So the id is hashed with the token. The hash is cryptographic, so that no one can
// work out an id that meets another token's. Every node must compute
// the same hash for ever: otherwise a retry after a failover would be stored twice.
func (s *Session) Producer(chosen uint64) uint64 {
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

// TokenIsStale reports whether the session's token may have been revoked without this node's knowledge.
func (s *Session) TokenIsStale() bool {
	return s.HasToken() && s.set.host.Now() >= s.set.auth.TokensGoodUntil()
}

// TokenIsRevoked reports whether this node knows that the session's token is revoked.
func (s *Session) TokenIsRevoked() bool { return s.set.auth.IsRevoked(s.token) }

// HasToken is false for a session with a node's certificate, and in a cluster without tokens.
func (s *Session) HasToken() bool { return s.token != access.NoToken }

// RunsCluster reports whether the session's token is an admin's over all names.
func (s *Session) RunsCluster() bool { return s.set.auth.RunsCluster(s.token) }

// MayRead reports whether the session has the right to read a name.
func (s *Session) MayRead(name string) bool { return s.set.auth.MayRead(s.token, name) }

// SendIfAllowed sends the answer to a look-up, unless it tells of streams that the session may not read.
func (s *Session) SendIfAllowed(r *api.Request, op *operation.Operation, answer *api.Response) {
	switch {
	case op.Shows == nil || !slices.ContainsFunc(op.Shows(answer), func(prefix string) bool { return !s.MayRead(prefix) }):
		s.Send(answer)
	case s.set.auth.IsTooNew(s.token):
		s.Fail(r, api.Code_RETRY, access.ErrTooNew.Error())
	default:
		s.Fail(r, api.Code_DENIED, "the token may not read the streams of a group that it asks about")
	}
}
