// Package registry is the leased service registry, one shard at a time.
//
// Every replica folds the shard's keyed records into a Table of what is live,
// so a look-up costs what is live and never what has happened. Only the writer
// has Leases, the timers: a renewal resets one in memory and writes nothing,
// and an expiry is a record like any other.
package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Key names an instance of a service.
type Key struct{ Service, Instance string }

// A Registration is one incarnation of a key. It is never modified.
type Registration struct {
	Key
	Incarnation uint64
	TTL         time.Duration
	// Holder is the producer that registered it.
	Holder uint64
	// Data is the encoded api.Instance.
	Data []byte
}

func parse(data []byte, holder uint64) (*Registration, error) {
	var in api.Instance
	if err := in.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode registration: %w", err)
	}
	return &Registration{Key{in.Service, in.Instance}, in.Incarnation, time.Duration(in.TtlMs) * time.Millisecond, holder, data}, nil
}

// A Table is a shard's live registrations and saved cursors.
type Table struct {
	services map[string]*service
	cursors  map[string][]byte
}

type service struct {
	// live is sorted by instance.
	live []*Registration
	// snapshot is shared by everyone who asks before the next change.
	snapshot []byte
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{services: map[string]*service{}, cursors: map[string][]byte{}}
}

func (s *service) search(instance string) (int, bool) {
	return slices.BinarySearchFunc(s.live, instance, func(r *Registration, name string) int { return cmp.Compare(r.Instance, name) })
}

// Get returns a key's live registration, or nil.
func (t *Table) Get(key Key) *Registration {
	if s := t.services[key.Service]; s != nil {
		if i, ok := s.search(key.Instance); ok {
			return s.live[i]
		}
	}
	return nil
}

// Cursor returns the cursor saved under a name, or nil.
func (t *Table) Cursor(name string) []byte { return t.cursors[name] }

// Cursors returns every saved cursor, by name.
func (t *Table) Cursors() map[string][]byte { return maps.Clone(t.cursors) }

// Apply folds in a committed record. It returns the registration that the
// record is about, or nil. The writer has already checked any condition.
func (t *Table) Apply(r record.Record) *Registration {
	// The record shares its memory with a whole batch, which a copy lets go of.
	data := slices.Clone(r.Data())
	if r.Kind() == record.CursorSaved {
		if t.cursors[string(r.Name())] = data; len(data) == 0 {
			delete(t.cursors, string(r.Name()))
		}
		return nil
	}
	reg, err := parse(data, r.Origin().Producer)
	if err != nil {
		panic(err) // A writer encoded it, and a checksum has covered it since.
	}
	if r.Kind() == record.Registered || r.Kind() == record.Updated {
		t.put(reg)
	} else {
		t.remove(reg.Key)
	}
	return reg
}

func (t *Table) put(reg *Registration) {
	s := t.services[reg.Service]
	if s == nil {
		s = new(service)
		t.services[reg.Service] = s
	}
	s.snapshot = nil
	if i, ok := s.search(reg.Instance); ok {
		s.live[i] = reg
	} else {
		s.live = slices.Insert(s.live, i, reg)
	}
}

func (t *Table) remove(key Key) {
	s := t.services[key.Service]
	if s == nil {
		return
	}
	if i, ok := s.search(key.Instance); ok {
		s.live, s.snapshot = slices.Delete(s.live, i, i+1), nil
	}
	if len(s.live) == 0 {
		delete(t.services, key.Service)
	}
}

// Snapshot returns an encoded api.Instances for each service that a Service or
// Prefix filter picks, in order of name.
func (t *Table) Snapshot(f record.Filter) (encoded [][]byte) {
	names := []string{f.Name}
	if f.Class == record.Prefix {
		names = slices.DeleteFunc(slices.Collect(maps.Keys(t.services)), func(name string) bool { return !strings.HasPrefix(name, f.Name) })
		slices.Sort(names)
	}
	for _, name := range names {
		if s := t.services[name]; s != nil {
			encoded = append(encoded, s.encode())
		}
	}
	return encoded
}

func (s *service) encode() []byte {
	if s.snapshot == nil {
		const instancesField = 1
		size := 0
		for _, reg := range s.live {
			size += protowire.SizeTag(instancesField) + protowire.SizeBytes(len(reg.Data))
		}
		s.snapshot = make([]byte, 0, size)
		for _, reg := range s.live {
			s.snapshot = protowire.AppendBytes(protowire.AppendTag(s.snapshot, instancesField, protowire.BytesType), reg.Data)
		}
	}
	return s.snapshot
}

// all visits every live registration, in no particular order.
func (t *Table) all(yield func(*Registration) bool) {
	for _, s := range t.services {
		for _, reg := range s.live {
			if !yield(reg) {
				return
			}
		}
	}
}

type savedTable struct {
	Registrations []savedRegistration `cbor:"1,keyasint"`
	Cursors       map[string][]byte   `cbor:"2,keyasint"`
}

type savedRegistration struct {
	_      struct{} `cbor:",toarray"`
	Holder uint64
	Data   []byte
}

// Encode returns the table's part of a checkpoint.
func (t *Table) Encode() []byte {
	saved := savedTable{Cursors: t.cursors}
	for reg := range t.all {
		saved.Registrations = append(saved.Registrations, savedRegistration{Holder: reg.Holder, Data: reg.Data})
	}
	return codec.Append(nil, saved)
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
	maps.Copy(t.cursors, saved.Cursors)
	for _, s := range saved.Registrations {
		reg, err := parse(s.Data, s.Holder)
		if err != nil {
			return nil, err
		}
		t.put(reg)
	}
	return t, nil
}
