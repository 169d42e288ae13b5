package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A savedTable is a Table in a checkpoint. Its lists are sorted by name, so that
// replicas with the same state write the same bytes. Its keys differ from those of package
// cursors, because checkpoints from before there were sections have both in one map.
type savedTable struct {
	Registrations []savedRegistration `cbor:"45,keyasint,omitempty"`
	// Tenants has the registrations that are charged to another tenant than the one that made them.
	Tenants []savedTenant `cbor:"47,keyasint,omitempty"`
}

type savedRegistration struct {
	_      struct{} `cbor:",toarray"`
	Holder uint64
	Tenant access.Tenant
	Data   []byte
}

type savedTenant struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Tenant      access.Tenant
}

// Capture returns a function that encodes the table as it is now, for a checkpoint, and that
// any goroutine may call. The result is no larger than api.MaxShardStateBytes, because every
// entry is charged more than it takes there.
func (t *Table) Capture() (encode func() []byte) {
	var chunks [][]*Registration
	for _, name := range t.names {
		for _, c := range t.services[name].chunks {
			c.shared, chunks = true, append(chunks, c.live)
		}
	}
	used := t.used.Total()
	return func() []byte {
		registrations := slices.Concat(chunks...)
		saved := savedTable{Registrations: make([]savedRegistration, 0, len(registrations))}
		for _, reg := range registrations {
			saved.Registrations = append(saved.Registrations, savedRegistration{Holder: reg.Holder, Tenant: reg.token, Data: reg.Data})
			if reg.tenant != reg.token {
				saved.Tenants = append(saved.Tenants, savedTenant{Incarnation: reg.Incarnation, Tenant: reg.tenant})
			}
		}
		size := used - len(registrations)*(api.StateEntryBytes-32) // A close guess spares the copying as the buffer grows.
		return codec.Append(make([]byte, 0, size), saved)
	}
}

// Decode returns the table that Capture encoded, or an empty one for nil.
func Decode(b []byte) (*Table, error) {
	t := NewTable()
	if b == nil {
		return t, nil
	}
	var saved savedTable
	if err := codec.Decode(b, &saved); err != nil {
		return nil, fmt.Errorf("decode registry: %w", err)
	}
	tenants := make(map[uint64]access.Tenant, len(saved.Tenants))
	for _, f := range saved.Tenants {
		tenants[f.Incarnation] = f.Tenant
	}
	registrations := make([]*Registration, 0, len(saved.Registrations))
	for _, s := range saved.Registrations {
		reg, err := parse(s.Data, s.Holder, s.Tenant)
		if err != nil {
			return nil, err
		}
		if tenant, ok := tenants[reg.Incarnation]; ok {
			reg.tenant = tenant
		}
		t.put(reg)
		registrations = append(registrations, reg)
	}
	slices.SortFunc(registrations, func(a, b *Registration) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	for _, reg := range registrations {
		t.byAge.add(reg)
	}
	return t, nil
}
