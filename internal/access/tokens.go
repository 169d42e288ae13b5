package access

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/tideline/api"
)

const (
	// maxTokens keeps the map small: every node holds all of it.
	maxTokens = 1024
	// Admins of a prefix may make maxSponsored tokens between them, and one tenant
	// maxPerTenant of those, so that the cluster's admins always have room for theirs.
	maxSponsored = 768
	maxPerTenant = 128

	// MaxSkip is how far beyond the last serial an admin of the cluster may go. The
	// others must take the next, so none of them can keep it from making a token.
	MaxSkip = 1 << 12
)

// Why a token is not accepted.
var (
	ErrMissing = errors.New("a token is needed")
	ErrWrong   = errors.New("the token is wrong, or was revoked or has expired")
	// ErrTooNew is the only one that asking again can cure.
	ErrTooNew = errors.New("this node has not heard of the token yet")
)

// A Token is what the cluster keeps of one. Its holder has the text
//
//	tl_<cluster>_<serial>_<secret>
//
// The secret is 128 random bits, so one fast hash is enough to hide it.
type Token struct {
	Serial TokenID `cbor:"1,keyasint"`
	Name   string  `cbor:"2,keyasint"`
	Hash   []byte  `cbor:"3,keyasint"`
	Rights Rights  `cbor:"4,keyasint"`
	// Sponsor is the Tenant of the prefix's admin that made the token, or 0 if one of
	// the cluster's admins did. It stays the same when the maker is revoked.
	Sponsor Tenant `cbor:"40,keyasint,omitempty"`
	// Maker is the nearest live token that this one descends from, or NoToken. It is nil if
	// that is not known, because the token or one of its makers is from before makers were recorded.
	Maker *TokenID `cbor:"5,keyasint,omitempty"`
	// ExpiresMs is when it ends by itself, in Unix milliseconds, or 0.
	ExpiresMs int64 `cbor:"6,keyasint,omitempty"`
	// AnySerial says that Hash is of the text with the serial 0, so that its creation can take a later serial than
	// it asks for. LastMade is the last serial after this one's last such creation.
	AnySerial bool    `cbor:"7,keyasint,omitempty"`
	LastMade  TokenID `cbor:"8,keyasint,omitempty"`
}

// HashOf returns what Hash would be if this were the token's text.
func (t Token) HashOf(cluster uint64, text string) []byte {
	if secret, ok := strings.CutPrefix(text, Text(cluster, t.Serial, "")); ok && t.AnySerial {
		text = Text(cluster, NoToken, secret)
	}
	return Hash(text)
}

// Tenant returns whom the token is charged to.
func (t Token) Tenant() Tenant { return cmp.Or(t.Sponsor, Tenant(t.Serial)) }

// HasExpired takes a time of day in Unix milliseconds.
func (t Token) HasExpired(unixMs int64) bool { return t.ExpiresMs != 0 && unixMs >= t.ExpiresMs }

// Text returns a token as its holder presents it.
func Text(cluster uint64, serial TokenID, secret string) string {
	return fmt.Sprintf("tl_%x_%d_%s", cluster, serial, secret)
}

// Parse returns what a token's text says of itself, or zeros.
func Parse(text string) (cluster uint64, serial TokenID) {
	parts := strings.SplitN(text, "_", 4)
	if len(parts) == 4 {
		cluster, _ = strconv.ParseUint(parts[1], 16, 64)
		number, _ := strconv.ParseUint(parts[2], 10, 64)
		serial = TokenID(number)
	}
	return cluster, serial
}

// Hash returns what is kept of a token's text.
func Hash(text string) []byte {
	sum := sha256.Sum256([]byte(text))
	return sum[:]
}

// Tokens are all of a cluster's. Like the map that they are part of, they are
// never modified.
//
// Serials count up and are never used again, which does two jobs. A proposal
// that is repeated late can't bring a revoked token back, though nothing of that
// token is kept. And a node that is behind can tell a token that it has yet to
// hear of from one that is gone.
type Tokens struct {
	// Issued is the last serial.
	Issued TokenID `cbor:"1,keyasint,omitempty"`
	// Live is in order of serial.
	Live []Token `cbor:"2,keyasint,omitempty"`
}

// A Change creates a token unless it is Outdated, or revokes one by serial.
type Change struct {
	Create *Token  `cbor:"1,keyasint,omitempty"`
	Revoke TokenID `cbor:"2,keyasint,omitempty"`
	// Descendants says what becomes of the tokens that descend from the revoked one.
	Descendants Descent `cbor:"3,keyasint,omitempty"`
}

// Apply returns the tokens after a change.
func (t Tokens) Apply(c Change) Tokens {
	if c.Create != nil && !t.Outdated(*c.Create) {
		made := *c.Create
		if t.Live = slices.Clone(t.Live); t.checkRoom(made) == nil {
			made.Serial = max(made.Serial, t.Issued+1)
			t.Issued, t.Live = made.Serial, append(t.Live, made)
		}
		if made.AnySerial { // Also if it has found no room, so that its maker can tell that it is over.
			t.Find(*made.Maker).LastMade = t.Issued
		}
	}
	return t.revoke(c.Revoke, c.Descendants)
}

// Outdated reports whether a creation may be a late repeat, which must not bring a revoked token back.
// With AnySerial only its own maker's creations make it so, and no other tenant can hold it up.
func (t Tokens) Outdated(next Token) bool {
	if !next.AnySerial {
		return next.Serial <= t.Issued
	}
	maker := t.Find(*next.Maker)
	return maker == nil || next.Serial <= maker.LastMade
}

// Spent counts the serials that have no live token. It rises with every revocation, and never falls.
func (t Tokens) Spent() uint64 { return uint64(t.Issued) - uint64(len(t.Live)) }

// Find returns the live token with a serial, or nil.
func (t Tokens) Find(serial TokenID) *Token {
	i, ok := slices.BinarySearchFunc(t.Live, serial, func(live Token, serial TokenID) int { return cmp.Compare(live.Serial, serial) })
	if !ok {
		return nil
	}
	return &t.Live[i]
}

// SeveralTenants reports whether more than one may write, beside the cluster's admins.
func (t Tokens) SeveralTenants() bool {
	first := NoTenant
	for i := range t.Live {
		if token := &t.Live[i]; !token.Rights.RunsCluster() && !token.Rights.OnlyLooks() {
			if first = cmp.Or(first, token.Tenant()); first != token.Tenant() {
				return true
			}
		}
	}
	return false
}

// CheckNext says what is wrong with a new token.
func (t Tokens) CheckNext(next Token) error {
	if len(next.Hash) != sha256.Size {
		return errors.New("a token's hash must be SHA-256")
	}
	return cmp.Or(t.checkRoom(next), api.CheckName("token", next.Name), next.Rights.Check(), t.checkExpiry(next))
}

// checkRoom is the part of CheckNext that another creation can change.
func (t Tokens) checkRoom(next Token) error {
	sponsored, siblings := 0, 0
	for _, live := range t.Live {
		if live.Sponsor != 0 {
			sponsored++
		}
		if live.Sponsor == next.Sponsor {
			siblings++
		}
	}
	switch {
	case len(t.Live) >= maxTokens:
		return fmt.Errorf("the cluster has %d tokens, which is the limit: revoke one", maxTokens)
	case next.Sponsor != 0 && siblings >= maxPerTenant:
		return fmt.Errorf("this admin and those that share its budget have made %d tokens, which is the limit: revoke one", maxPerTenant)
	case next.Sponsor != 0 && sponsored >= maxSponsored:
		return fmt.Errorf("admins of prefixes have made %d tokens, which is the limit: revoke one, or ask an admin of the cluster", maxSponsored)
	case slices.ContainsFunc(t.Live, func(live Token) bool { return live.Name == next.Name }):
		return fmt.Errorf("there is a token named %q: revoke it, or choose another name", next.Name)
	}
	return nil
}

// Verify returns the token with this text.
func (t Tokens) Verify(cluster uint64, text string) (*Token, error) {
	if text == "" {
		return nil, ErrMissing
	}
	issuer, serial := Parse(text)
	switch token := t.Find(serial); {
	case issuer != cluster:
	case serial > t.Issued:
		return nil, ErrTooNew
	case token != nil && subtle.ConstantTimeCompare(token.Hash, token.HashOf(cluster, text)) == 1:
		return token, nil
	}
	return nil, ErrWrong
}

// FromWire is the inverse of Token.Wire.
func FromWire(t *api.Token) Token {
	return Token{
		Serial: TokenID(t.Serial), Name: t.Name, Hash: t.Hash, Rights: Rights{Read: t.Read, Write: t.Write, Admin: t.Admin, Monitor: t.Monitor},
		Sponsor: Tenant(t.Sponsor), Maker: (*TokenID)(t.Maker), ExpiresMs: t.ExpiresMs,
	}
}

// Wire returns the token as a session carries it.
func (t Token) Wire() *api.Token {
	return &api.Token{
		Serial: uint64(t.Serial), Name: t.Name, Hash: t.Hash, Read: t.Rights.Read, Write: t.Rights.Write, Admin: t.Rights.Admin,
		Sponsor: uint64(t.Sponsor), Maker: (*uint64)(t.Maker), Monitor: t.Rights.Monitor, ExpiresMs: t.ExpiresMs,
	}
}
