package shardmap

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// rememberedChanges is how many changes of namespaces the map knows by id.
const rememberedChanges = api.RememberedNamespaceChanges

// A Namespace has the settings of the streams whose names start with Prefix. The longest prefix wins.
type Namespace struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	// Retention may be api.Forever.
	Retention time.Duration `cbor:"2,keyasint,omitempty"`
	// Quota is in bytes, and Rate in events a second. 0 is no limit.
	Quota    uint64       `cbor:"3,keyasint,omitempty"`
	Rate     uint64       `cbor:"4,keyasint,omitempty"`
	WhenFull api.WhenFull `cbor:"5,keyasint,omitempty"`
	// Removed says that its streams have gone back to the enclosing namespace. The entry stays until
	// their floors are equal, since merging unequal floors would lose events or bring trimmed ones back.
	Removed bool `cbor:"6,keyasint,omitempty"`
}

// Namespaces is a table in order of prefix. The first is the default, whose prefix is empty.
type Namespaces []Namespace

// Find returns where the entry with exactly this prefix is or would be.
func (t Namespaces) Find(prefix string) (int, bool) {
	return slices.BinarySearchFunc(t, prefix, func(n Namespace, prefix string) int { return strings.Compare(n.Prefix, prefix) })
}

// Of returns the place of the namespace whose settings apply to a name.
func (t Namespaces) Of(name string) int {
	i := t.entryOf(name)
	for t[i].Removed {
		i = t.parent(i)
	}
	return i
}

// entryOf is Of, but may return an entry that is Removed.
func (t Namespaces) entryOf(name string) int {
	return record.LongestPrefix(name, len(t), func(i int) string { return t[i].Prefix })
}

// parent returns the entry that encloses one other than the default.
func (t Namespaces) parent(i int) int { return t.entryOf(t[i].Prefix[:len(t[i].Prefix)-1]) }

// A NamespaceChange sets or removes one namespace, if the table is still at Revision.
type NamespaceChange struct {
	// ID lets whoever asked for the change see that it was made.
	ID       uint64    `cbor:"1,keyasint"`
	Revision uint64    `cbor:"2,keyasint,omitempty"`
	To       Namespace `cbor:"3,keyasint"`
}

// Namespaces returns the table, which nobody may modify.
func (m *Map) Namespaces() Namespaces {
	if m.Table == nil {
		return Namespaces{{Retention: m.Settings.Retention}}
	}
	return m.Table
}

// HasChange reports whether the NamespaceChange with this id was made lately.
func (m *Map) HasChange(id uint64) bool { return slices.Contains(m.TableChanges, id) }

// ShortestRetention returns that of any namespace.
func (m *Map) ShortestRetention() time.Duration {
	shortest := m.Settings.Retention
	for i := range m.Table {
		if !m.Table[i].Removed {
			shortest = min(shortest, m.Table[i].Retention)
		}
	}
	return shortest
}

// MayShorten reports whether a node's limit on retained bytes may drop the oldest records, whoever wrote
// them. It may only while the default namespace is alone, or one namespace's writes would erase
// another's history. Tokens stand for tenants too, so a cluster that has had any must ask for it.
// So must one with an archive, or a bucket that is down would cost it records.
// After a recovery, the map may be wrong about all of that.
func (m *Map) MayShorten() bool {
	return m.UnconfirmedRecovery() == 0 && m.mayShortenWith(m.Namespaces())
}

// MayShortenWithout is MayShorten once a namespace other than the default has been removed.
func (m *Map) MayShortenWithout(prefix string) bool {
	return m.mayShortenWith(slices.DeleteFunc(slices.Clone(m.Namespaces()), func(n Namespace) bool { return n.Prefix == prefix }))
}

func (m *Map) mayShortenWith(table Namespaces) bool {
	switch {
	case slices.ContainsFunc(table[1:], func(n Namespace) bool { return !n.Removed }):
		return false
	case table[0].WhenFull == api.WhenFull_WHEN_FULL_UNSET:
		return !m.mayHaveTenants() && table[0].Retention != api.Forever && !m.HasArchive()
	}
	return table[0].WhenFull == api.WhenFull_TRIM
}

// mayHaveTenants reports whether the cluster has ever had a token. Until its upgrade is finished nobody
// can ask for the ring, so it then takes two tenants that may write, beside the cluster's admins.
func (m *Map) mayHaveTenants() bool {
	if m.ClusterVersion() > api.FirstClusterVersion {
		return m.Tokens.Issued > m.SkippedTokens
	}
	return m.Tokens.SeveralTenants()
}

func (m *Map) changeNamespace(c NamespaceChange) {
	table, step := m.Namespaces(), m.AgeStep()
	at, exists := table.Find(c.To.Prefix)
	if c.Revision != m.TableRevision || !exists && len(table) >= api.MaxNamespaces || c.To.Removed && (!exists || at == 0) {
		return
	}
	m.TableRevision++
	m.CallOffs = nil
	m.forgetFill(c.To.Prefix)
	m.TableChanges = append(slices.Clone(m.TableChanges[max(len(m.TableChanges)-rememberedChanges+1, 0):]), c.ID)
	parent := table.entryOf(c.To.Prefix)
	if m.Table = slices.Clone(table); exists {
		m.Table[at] = c.To
	} else {
		m.Table = slices.Insert(m.Table, at, c.To)
	}
	m.Settings.Retention = m.Table[0].Retention
	for id := range m.Shards {
		s := m.edit(record.ShardID(id))
		s.PendingTrims = nil // The quota may have been raised, or some of its streams taken over.
		aged := slices.Clone(s.agedBy())
		if !exists {
			aged = slices.Insert(aged, at, aged[parent])
		}
		m.setAged(s, aged)
	}
	m.shortenStep(step - m.AgeStep())
	m.ageOut()
}

// dropRemoved forgets each removed namespace whose floors have met those of the enclosing one.
func (m *Map) dropRemoved() {
	for i := len(m.Table) - 1; i > 0; i-- {
		if !m.Table[i].Removed {
			continue
		}
		parent := m.Table.parent(i)
		if slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s.AgedBy[i] != s.AgedBy[parent] }) {
			continue
		}
		m.Table = slices.Delete(slices.Clone(m.Table), i, i+1)
		for id := range m.Shards {
			s := m.edit(record.ShardID(id))
			m.setAged(s, slices.Delete(slices.Clone(s.AgedBy), i, i+1))
		}
	}
}
