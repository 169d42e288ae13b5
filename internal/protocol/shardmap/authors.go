package shardmap

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
)

// A shard has one horizon, so a limit on retained bytes drops the oldest records whoever wrote
// them. It may do so only while they are all one tenant's. The map therefore lists the tenants
// that have written within the retention, and ignores every Excess while there are several.
// The writers then refuse events instead (node/limit.go).
//
// The list goes by who has written and not by who may, since most clusters with one tenant
// also have an operator's token that could write anything.

// An Author is a tenant that may have written records which are still within the retention.
type Author struct {
	Tenant access.Tenant `cbor:"1,keyasint"`
	// Noted is the map's age when a writer last reported the tenant.
	Noted time.Duration `cbor:"2,keyasint,omitempty"`
}

// MayShorten reports whether a limit on retained bytes may drop records before their time.
func (m *Map) MayShorten() bool { return !m.listsSeveralAuthors() && len(m.presumedAuthors()) < 2 }

// listsSeveralAuthors is what a command goes by, since an earlier release's Raft log must replay as it was applied.
func (m *Map) listsSeveralAuthors() bool { return len(m.Authors) >= 2 }

// presumedAuthors returns the tenants that may write, if the map is from a release that kept no list.
func (m *Map) presumedAuthors() (tenants []access.Tenant) {
	if m.AuthorsKnown {
		return nil
	}
	for _, token := range m.Tokens.Live {
		mayWrite := len(token.Rights.Write)+len(token.Rights.Admin) > 0
		if mayWrite && !token.Rights.RunsCluster() && !slices.Contains(tenants, token.Tenant()) {
			tenants = append(tenants, token.Tenant())
		}
	}
	return tenants
}

// authorGap is how often a tenant that keeps writing is noted again.
func (m *Map) authorGap() time.Duration {
	return max(m.Settings.Retention/marksPerRetention, m.AgeStep())
}

// Protects reports whether what a tenant writes now is safe from the other tenants for the
// whole retention. due says that a writer should note the tenant, and is set well before safe is unset.
func (m *Map) Protects(tenant access.Tenant) (safe, due bool) {
	i := m.author(tenant)
	if i < 0 {
		return false, true
	}
	since, gap := m.Age-m.Authors[i].Noted, m.authorGap()
	return since <= 2*gap, since >= gap
}

func (m *Map) author(tenant access.Tenant) int {
	return slices.IndexFunc(m.Authors, func(a Author) bool { return a.Tenant == tenant })
}

func (m *Map) noteAuthors(tenants []access.Tenant) {
	tenants = slices.Concat(tenants, m.presumedAuthors())
	m.Authors, m.AuthorsKnown = slices.Clone(m.Authors), true
	for _, tenant := range tenants {
		if i := m.author(tenant); i >= 0 {
			m.Authors[i].Noted = m.Age
		} else {
			m.Authors = append(m.Authors, Author{tenant, m.Age})
		}
	}
}

// dropPastAuthors forgets the tenants whose last write is older than the retention. That
// write may have come two gaps after the note, and a third allows for the steps of the age.
func (m *Map) dropPastAuthors() {
	past := func(a Author) bool { return m.Age-a.Noted-3*m.authorGap() > m.Settings.Retention }
	if m.Authors = slices.DeleteFunc(slices.Clone(m.Authors), past); len(m.Authors) == 0 {
		m.Authors = nil // As it would be decoded.
	}
}
