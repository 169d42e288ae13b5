package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A savedTable is a Table in a checkpoint. Its lists are sorted by name, so that
// replicas with the same state write the same bytes.
type savedTable struct {
	Registrations []savedRegistration `cbor:"45,keyasint,omitempty"`
	Cursors       []savedCursor       `cbor:"46,keyasint,omitempty"`
	// Families has the registrations that are charged to another family than the one that made them.
	Families []savedFamily `cbor:"47,keyasint,omitempty"`

	// Checkpoints of format 2 have these instead. They are read and never written.
	OldRegistrations []oldRegistration `cbor:"1,keyasint,omitempty"`
	OldCursors       map[string][]byte `cbor:"2,keyasint,omitempty"`
}

type savedRegistration struct {
	_      struct{} `cbor:",toarray"`
	Holder uint64
	Tenant access.Tenant
	Data   []byte
}

type savedFamily struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Tenant      access.Tenant
}

type savedCursor struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Tenant access.Tenant
	Data   []byte
}

type oldRegistration struct {
	_      struct{} `cbor:",toarray"`
	Holder uint64
	Data   []byte
}

// Capture returns a function that encodes the table as it is now, for a checkpoint, and that
// any goroutine may call. The result is no larger than api.MaxShardStateBytes, because every
// entry is charged more than it takes there.
func (t *Table) Capture() (encode func() []byte) {
	var registrations []*Registration
	for _, name := range t.names {
		registrations = append(registrations, t.services[name].live...)
	}
	cursors, used := maps.Clone(t.cursors), t.used.Total()
	return func() []byte {
		saved := savedTable{Registrations: make([]savedRegistration, 0, len(registrations)), Cursors: make([]savedCursor, 0, len(cursors))}
		for _, reg := range registrations {
			saved.Registrations = append(saved.Registrations, savedRegistration{Holder: reg.Holder, Tenant: reg.token, Data: reg.Data})
			if reg.family != reg.token {
				saved.Families = append(saved.Families, savedFamily{Incarnation: reg.Incarnation, Tenant: reg.family})
			}
		}
		for _, name := range slices.Sorted(maps.Keys(cursors)) {
			saved.Cursors = append(saved.Cursors, savedCursor{Name: name, Tenant: cursors[name].token, Data: cursors[name].data})
		}
		entries := len(saved.Registrations) + len(saved.Cursors)
		size := used - entries*(api.StateEntryBytes-32) // A close guess spares the copying as the buffer grows.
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
	for _, old := range saved.OldRegistrations {
		saved.Registrations = append(saved.Registrations, savedRegistration{Holder: old.Holder, Data: old.Data})
	}
	for name, data := range saved.OldCursors {
		saved.Cursors = append(saved.Cursors, savedCursor{Name: name, Data: data})
	}

	t.cursors = make(map[string]cursor, len(saved.Cursors))
	for _, c := range saved.Cursors {
		t.setCursor(c.Name, cursor{c.Data, c.Tenant})
	}
	families := make(map[uint64]access.Tenant, len(saved.Families))
	for _, f := range saved.Families {
		families[f.Incarnation] = f.Tenant
	}
	registrations := make([]*Registration, 0, len(saved.Registrations))
	for _, s := range saved.Registrations {
		reg, err := parse(s.Data, s.Holder, s.Tenant)
		if err != nil {
			return nil, err
		}
		if family, ok := families[reg.Incarnation]; ok {
			reg.family = family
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
