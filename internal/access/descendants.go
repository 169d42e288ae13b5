package access

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Descent says what a revocation does with the tokens that the revoked one has made, directly or through others.
type Descent uint8

const (
	// KeepDescendants is also what a command from before this choice means.
	KeepDescendants Descent = iota
	RevokeDescendants
	// OnlyWithoutDescendants revokes nothing if there are any. One may be made while the command is on its way.
	OnlyWithoutDescendants
)

// Descendants returns the live tokens that descend from a live one, oldest first. Where makers
// were not recorded, it includes every token that could: one that is younger, reaches no
// further and, unless the ancestor is an admin of the cluster, has the same tenant.
func (t Tokens) Descendants(serial TokenID) (found []Token) {
	ancestor := t.Find(serial)
	if ancestor == nil {
		return nil
	}
	line := map[TokenID]bool{serial: true}
	for _, token := range t.Live { // A token is younger than its maker.
		if token.Maker != nil && line[*token.Maker] || token.Maker == nil && ancestor.mayHaveMade(token) {
			found, line[token.Serial] = append(found, token), true
		}
	}
	return found
}

// mayHaveMade takes a token whose maker is not known. Only one whose own is not known either is old enough.
func (t Token) mayHaveMade(other Token) bool {
	return t.Maker == nil && t.Serial < other.Serial && t.Rights.Manage(other.Rights) == nil &&
		(t.Rights.RunsCluster() || other.Sponsor == t.Tenant())
}

// AsRevokedBy returns the change to propose for a revoker. Neither a token nor its descendants may revoke it and keep those.
// Otherwise a thief's tokens could part from the stolen one before its owner revokes them all.
func (t Tokens) AsRevokedBy(c Change, by TokenID) (Change, error) {
	kept := t.Descendants(c.Revoke)
	isOwnLine := by == c.Revoke || slices.ContainsFunc(kept, func(token Token) bool { return token.Serial == by })
	if c.Descendants != KeepDescendants || !isOwnLine {
		return c, nil
	}
	if len(kept) == 0 {
		c.Descendants = OnlyWithoutDescendants // This node may be behind.
		return c, nil
	}
	return c, fmt.Errorf("nothing was revoked: neither token %q nor its descendants may choose to keep those. Use another admin's token, or a node's certificate with --certs",
		t.Find(c.Revoke).Name)
}

// checkExpiry refuses a new token that would outlast its maker.
func (t Tokens) checkExpiry(next Token) error {
	if next.Maker == nil {
		return nil
	}
	maker := t.Find(*next.Maker)
	if maker == nil || maker.ExpiresMs == 0 || next.HasExpired(maker.ExpiresMs) {
		return nil
	}
	return fmt.Errorf("token %q expires at %s, and can make none that outlasts it: give an earlier --expires, or use another admin's token or --certs",
		maker.Name, time.UnixMilli(maker.ExpiresMs).UTC().Format(time.RFC3339))
}

func (t Tokens) revoke(serial TokenID, descent Descent) Tokens {
	revoked := t.Find(serial)
	if revoked == nil {
		return t
	}
	gone := map[TokenID]bool{serial: true}
	if descent != KeepDescendants {
		for _, token := range t.Descendants(serial) {
			gone[token.Serial] = true
		}
	}
	if descent == OnlyWithoutDescendants && len(gone) > 1 {
		return t
	}
	t.Live = slices.DeleteFunc(slices.Clone(t.Live), func(live Token) bool { return gone[live.Serial] })
	for i, token := range t.Live {
		// Otherwise a thief could hide a token by revoking the one between it and the stolen one.
		if token.Maker != nil && *token.Maker == serial {
			t.Live[i].Maker = revoked.Maker
		}
	}
	return t
}

// DescribeDescendants says which tokens a revocation would leave, for the error that asks for a choice.
func DescribeDescendants(name string, descendants []Token) string {
	const most = 10
	var names []string
	for _, token := range descendants[:min(len(descendants), most)] {
		names = append(names, strconv.Quote(token.Name))
	}
	if len(descendants) > most {
		names = append(names, fmt.Sprintf("%d more", len(descendants)-most))
	}
	made := "has made"
	if slices.ContainsFunc(descendants, func(t Token) bool { return t.Maker == nil }) {
		made = "is from before makers were recorded, and may have made"
	}
	return fmt.Sprintf("nothing was revoked: token %q %s %s. Say what becomes of them, with `tideline token revoke --descendants revoke|keep`",
		name, made, strings.Join(names, ", "))
}
