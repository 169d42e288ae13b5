package registry

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A savedTable is a Table in a checkpoint. Its lists are sorted by name, so that
// replicas with the same state write the same bytes.
type savedTable struct {
	Registrations []savedRegistration `cbor:"45,keyasint,omitempty"`
	Cursors       []savedCursor       `cbor:"46,keyasint,omitempty"`

	// Checkpoints of format 2 have these instead. They are read and never written.
	OldRegistrations []oldRegistration `cbor:"1,keyasint,omitempty"`
	OldCursors       map[string][]byte `cbor:"2,keyasint,omitempty"`
}

type savedRegistration struct {
	_             struct{} `cbor:",toarray"`
	Holder, Token uint64
	Data          []byte
}

type savedCursor struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Token uint64
	Data  []byte
}

type oldRegistration struct {
	_      struct{} `cbor:",toarray"`
	Holder uint64
	Data   []byte
}

// Encode returns the table's part of a checkpoint. It is no larger than
// api.MaxShardStateBytes, because every entry is charged more than it takes here.
func (t *Table) Encode() []byte {
	saved := savedTable{Cursors: make([]savedCursor, 0, len(t.cursors))}
	for _, name := range t.names {
		for _, reg := range t.services[name].live {
			saved.Registrations = append(saved.Registrations, savedRegistration{Holder: reg.Holder, Token: reg.token, Data: reg.Data})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(t.cursors)) {
		c := t.cursors[name]
		saved.Cursors = append(saved.Cursors, savedCursor{Name: name, Token: c.token, Data: c.data})
	}
	entries := len(saved.Registrations) + len(saved.Cursors)
	size := t.used.Total() - entries*(api.StateEntryBytes-32) // A close guess spares the copying as the buffer grows.
	return codec.Append(make([]byte, 0, size), saved)
}

// Decode returns the table that Encode encoded, or an empty one for nil.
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
		t.setCursor(c.Name, cursor{c.Data, c.Token})
	}
	for _, s := range saved.Registrations {
		reg, err := parse(s.Data, s.Holder, s.Token)
		if err != nil {
			return nil, err
		}
		t.put(reg)
	}
	return t, nil
}
