package peer

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// LiveTokens says that every token up to Issued is revoked, but for Serials, which are in order.
type LiveTokens struct {
	// Floor is that of the sender's map.
	Floor   uint64           `cbor:"1,keyasint,omitempty"`
	Issued  access.TokenID   `cbor:"2,keyasint"`
	Serials []access.TokenID `cbor:"3,keyasint,omitempty"`
}

// Spent is access.Tokens.Spent.
func (l *LiveTokens) Spent() uint64 { return uint64(l.Issued) - uint64(len(l.Serials)) }

// Lacks reports whether l shows a token to be revoked.
func (l *LiveTokens) Lacks(serial access.TokenID) bool {
	_, live := slices.BinarySearch(l.Serials, serial)
	return !live && serial <= l.Issued
}

// A TokenQuestion asks which tokens the receiver knows to be revoked.
type TokenQuestion struct {
	// Stamp is the sender's clock, in this boot.
	Boot  shardmap.Boot `cbor:"1,keyasint"`
	Stamp time.Duration `cbor:"2,keyasint"`
	// Spent counts the revocations that the sender knows of, as access.Tokens.Spent does.
	Spent uint64 `cbor:"3,keyasint,omitempty"`
}

// A TokenAnswer renews the asker's right to accept tokens.
type TokenAnswer struct {
	Question   TokenQuestion `cbor:"1,keyasint"`
	Spent      uint64        `cbor:"2,keyasint,omitempty"`
	MapVersion uint64        `cbor:"3,keyasint"`
	// Age is how long ago the sender last knew of every established revocation, if it ever has.
	Age *time.Duration `cbor:"4,keyasint,omitempty"`
}
