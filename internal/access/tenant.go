package access

// A TokenID is a token's serial number. Serials count up from 1, and are never used again.
type TokenID uint64

// A Tenant is whom limits are charged to: a token that an admin of the cluster made, and
// all that descend from it. So making tokens gains a tenant no room. It has the number of
// that first token, and lasts as long as any of its tokens.
type Tenant uint64

// NoToken and NoTenant stand for the callers of a cluster that has no tokens, and for the nodes themselves.
const (
	NoToken  TokenID = 0
	NoTenant Tenant  = 0
)
