// Package registry is the leased service registry, one shard at a time.
//
// Every replica folds the shard's keyed records into a Table of what is live,
// so a look-up costs what is live and never what has happened. Only the writer
// has Leases, the timers: a renewal resets one in memory and writes nothing,
// and an expiry, a mark or a revival is a record like any other.
package registry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Key names an instance of a service.
type Key struct{ Service, Instance string }

// A Registration is one incarnation of a key. It is never modified.
type Registration struct {
	Key
	Incarnation uint64
	// Revision is the incarnation until the first update. Marks and revivals leave it as it is.
	Revision uint64
	TTL      time.Duration
	// linger is how long it stays unheard. It is 0 unless statesLinger is set.
	linger       time.Duration
	statesLinger bool
	api.Standing
	// Holder is the producer that registered it, and OnBehalfOf is api.Instance.Holder.
	Holder, OnBehalfOf uint64
	// tenant is that of the token that registered it. An update changes neither this nor the holder.
	tenant access.Tenant
	// registrant is that token, if this is a member of a group and its writer recorded it.
	registrant access.TokenID
	// Data is the encoded api.Instance.
	Data []byte

	// token is the serial of the token that it is charged to, and size the bytes of
	// its names, endpoint and metadata. The other fields are left out of size, so
	// that registering again or starting to drain never needs more room.
	token access.Tenant
	size  int
	// follows is the incarnation that the key had until Apply took this record, or 0.
	follows uint64
}

// RegisteredWith reports whether a token of a tenant registered this member of a group.
// Release 0.4.0 recorded only the tenant, so any of its tokens may have.
func (r *Registration) RegisteredWith(tenant access.Tenant, token access.TokenID) bool {
	return r.tenant == tenant && (r.registrant == token || r.registrant == access.NoToken)
}

// Meta decodes the metadata.
func (r *Registration) Meta() map[string]string {
	var in api.Instance
	_ = in.UnmarshalVT(r.Data) // A writer encoded it.
	return in.Meta
}

// HolderRevision is Revision, but for any drains by an operator since the holder's last update.
func (r *Registration) HolderRevision() uint64 {
	var in api.Instance
	_ = in.UnmarshalVT(r.Data) // A writer encoded it.
	return cmp.Or(in.HolderRevision, r.Revision)
}

// parse reads what the table needs of an encoded api.Instance. It skips the metadata,
// since building a map for each registration would make a checkpoint slow to load.
func parse(data []byte, holder uint64, token access.Tenant) (*Registration, error) {
	const metaField = 5
	var in api.Instance
	size := 0
	for rest := data; len(rest) > 0; {
		field, kind, length := protowire.ConsumeField(rest)
		if length < 0 {
			return nil, fmt.Errorf("decode registration: %w", protowire.ParseError(length))
		}
		if kind == protowire.BytesType {
			size += length
		}
		if field != metaField {
			if err := in.UnmarshalVT(rest[:length]); err != nil { // This adds to the fields so far.
				return nil, fmt.Errorf("decode registration: %w", err)
			}
		}
		rest = rest[length:]
	}
	return &Registration{
		Key: Key{in.Service, in.Instance}, Incarnation: in.Incarnation, Revision: api.RevisionOf(&in), TTL: time.Duration(in.TtlMs) * time.Millisecond,
		linger: time.Duration(in.GetLingerMs()) * time.Millisecond, statesLinger: in.LingerMs != nil, Standing: in.Standing(),
		Holder: holder, OnBehalfOf: in.Holder, tenant: token, registrant: access.TokenID(in.Registrant), Data: data, token: token, size: size,
	}, nil
}

// A Table is a shard's live registrations.
type Table struct {
	services map[string]*service
	// names has the keys of services in order, so that a prefix finds its own without a walk over the rest.
	names    []string
	byTenant tenantServices
	byAge    ageList
	// unheard counts the registrations that are marked.
	unheard int
	// used is the room that they take. See room.go.
	used fairshare.Account
	last lastChange
	// bypassed is set by End, of which no list of leases hears.
	bypassed bool
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{services: map[string]*service{}}
}

// Get returns a key's live registration, or nil.
func (t *Table) Get(key Key) *Registration {
	if s := t.services[key.Service]; s != nil {
		return s.get(key.Instance)
	}
	return nil
}

// Apply folds in a committed change to the registry, and returns the registration that
// it is about. The writer has already checked any condition.
func (t *Table) Apply(r record.Record) *Registration {
	// The record shares its memory with a whole batch, which a copy lets go of.
	data, origin := slices.Clone(r.Data()), r.Origin()
	reg, err := parse(data, origin.Producer, origin.Tenant)
	if err != nil {
		panic(err) // A writer encoded it, and a checksum has covered it since.
	}
	if live := t.Get(reg.Key); live != nil {
		reg.follows = live.Incarnation
		if r.Kind() == record.Updated {
			reg.Holder, reg.tenant = live.Holder, live.tenant
		}
		t.byAge.remove(live.Incarnation)
	}
	if r.Kind() == record.Registered || r.Kind() == record.Updated {
		t.put(reg)
		t.byAge.add(reg)
	} else {
		t.remove(reg.Key)
	}
	s := t.services[reg.Service]
	t.last = lastChange{api.RingPoint(reg.Instance), s != nil && s.mayRefill()}
	return reg
}

// Disown removes the registrations that began at these offsets.
func (t *Table) Disown(offsets record.Ranges) {
	for _, reg := range slices.Collect(t.byAge.all) {
		if offsets.Has(record.Offset(reg.Incarnation - 1)) {
			t.End(reg)
		}
	}
}

// End removes a live registration without a record.
func (t *Table) End(reg *Registration) {
	t.bypassed = true
	t.byAge.remove(reg.Incarnation)
	t.remove(reg.Key)
}

func (t *Table) put(reg *Registration) {
	old := t.Get(reg.Key)
	t.byTenant.count(reg, +1)
	t.byTenant.count(old, -1)
	replaced := old.charge()
	reg.token = machine.Payer(replaced, reg.charge())
	machine.Exchange(&t.used, replaced, reg.charge())
	s := t.services[reg.Service]
	if s == nil {
		s = new(service)
		t.services[reg.Service] = s
		i, _ := slices.BinarySearch(t.names, reg.Service)
		t.names = slices.Insert(t.names, i, reg.Service)
	}
	t.unheard -= s.unheard
	s.put(reg)
	t.unheard += s.unheard
}

func (t *Table) remove(key Key) {
	old := t.Get(key)
	t.byTenant.count(old, -1)
	machine.Exchange(&t.used, old.charge(), machine.Charge{})
	s := t.services[key.Service]
	if s == nil {
		return
	}
	t.unheard -= s.unheard
	s.remove(key.Instance)
	t.unheard += s.unheard
	if len(s.chunks) == 0 {
		delete(t.services, key.Service)
		i, _ := slices.BinarySearch(t.names, key.Service)
		t.names = slices.Delete(t.names, i, i+1)
	}
}
