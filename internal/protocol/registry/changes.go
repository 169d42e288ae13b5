package registry

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file turns a client's write into the record for it. The writer judges
// each against the table as it will be once everything before it is committed.

// A Change is a record that the writer is about to append, or the reason that
// it refuses to.
type Change struct {
	Kind    record.Kind
	Data    []byte
	Refusal api.Code
}

// A proposal is a key as its last uncommitted record leaves it.
type proposal struct {
	offset record.Offset
	// live is nil if the record ends the registration.
	live *Registration
}

func (l *Leases) current(key Key) *Registration {
	if p, ok := l.proposed[key]; ok {
		return p.live
	}
	return l.table.Get(key)
}

// A claim keeps a name for the next attempt of a registration that was overtaken.
type claim struct {
	producer uint64
	until    time.Duration
}

// Claimed reports whether the name is kept for another producer.
func (l *Leases) Claimed(in *api.Instance, producer uint64) bool {
	c, ok := l.claims[Key{in.Service, in.Instance}]
	return ok && c.producer != producer
}

// Overtook reports whether registering in would replace an incarnation that began above the offset
// seen, and so perhaps after this was sent. A producer's own writes can't overtake each other.
// If so, the producer claims the name, or others that keep registering it would hold it up for ever.
func (l *Leases) Overtook(in *api.Instance, producer, seen uint64, now time.Duration) bool {
	key := Key{in.Service, in.Instance}
	if reg := l.current(key); reg == nil || reg.Incarnation <= seen || reg.Holder == producer {
		delete(l.claims, key)
		return false
	}
	if _, ok := l.claims[key]; !ok {
		l.claims[key] = claim{producer, now + timing.LongestClaim}
	}
	return true
}

// SaveCursor saves a cursor with the record at offset, or deletes it if data is
// empty. Here and below, token is the serial of the token that writes.
func (l *Leases) SaveCursor(name string, data []byte, token access.Tenant, offset record.Offset) Change {
	replaced, saved := l.currentCursor(name), cursor{data, token}.charge(name)
	saved.token = payer(replaced, saved)
	if !l.reserve(replaced, saved) {
		return Change{Refusal: api.Code_STATE_FULL}
	}
	l.projected.cursors[name] = proposedCursor{offset, saved}
	return Change{Kind: record.CursorSaved, Data: data}
}

// Register starts an incarnation with the record at offset. With ifAbsent it takes only a name that is free or unheard.
func (l *Leases) Register(in *api.Instance, ifAbsent bool, producer uint64, token access.Tenant, offset record.Offset, arrived time.Duration) Change {
	if holder := l.current(Key{in.Service, in.Instance}); ifAbsent && holder != nil && !holder.Unheard {
		return Change{Refusal: api.Code_CONFLICT}
	}
	reg := Registration{Incarnation: uint64(offset) + 1, TTL: time.Duration(in.TtlMs) * time.Millisecond, Holder: producer, OnBehalfOf: in.Holder}
	reg.Lock, reg.linger, reg.statesLinger = ifAbsent, time.Duration(in.GetLingerMs())*time.Millisecond, in.LingerMs != nil
	change := l.set(record.Registered, in, reg, token, offset)
	if change.Refusal == api.Code_OK {
		l.arrived[offset] = arrived
	}
	return change
}

// Update changes what an incarnation says of itself, but not its lease.
func (l *Leases) Update(in *api.Instance, token access.Tenant, offset record.Offset) Change {
	reg := l.current(Key{in.Service, in.Instance})
	if code := Check(reg, in.Incarnation); code != api.Code_OK {
		return Change{Refusal: code}
	}
	return l.set(record.Updated, in, *reg, token, offset)
}

// Deregister ends an incarnation.
func (l *Leases) Deregister(in *api.Instance, offset record.Offset) Change {
	reg := l.current(Key{in.Service, in.Instance})
	if code := Check(reg, in.Incarnation); code != api.Code_OK {
		return Change{Refusal: code}
	}
	return l.end(record.Deregistered, reg, offset)
}

// Check says whether an incarnation is the one that a key's registration, or nil, has.
func Check(live *Registration, incarnation uint64) api.Code {
	switch {
	case live == nil || live.Incarnation < incarnation:
		return api.Code_NO_LEASE
	case live.Incarnation > incarnation:
		return api.Code_REPLACED
	}
	return api.Code_OK
}

// set proposes what in says of itself, with the incarnation, lease and holder of base.
// An update is no renewal, so it keeps a mark.
func (l *Leases) set(kind record.Kind, in *api.Instance, base Registration, token access.Tenant, offset record.Offset) Change {
	stored := api.Instance{
		Service: in.Service, Instance: in.Instance, Incarnation: base.Incarnation, Holder: base.OnBehalfOf,
		Endpoint: in.Endpoint, Meta: in.Meta, Draining: in.Draining, TtlMs: uint32(base.TTL / time.Millisecond),
	}
	base.stamp(&stored)
	data, _ := stored.MarshalVT()             // It can't fail.
	reg, _ := parse(data, base.Holder, token) // Nor can this, on what was just encoded.
	replaced := l.current(reg.Key).charge()
	reg.token = payer(replaced, reg.charge())
	if !l.reserve(replaced, reg.charge()) {
		return Change{Refusal: api.Code_STATE_FULL}
	}
	l.proposed[reg.Key] = proposal{offset, reg}
	return Change{Kind: kind, Data: data}
}

func (l *Leases) end(kind record.Kind, reg *Registration, offset record.Offset) Change {
	l.reserve(reg.charge(), charge{})
	l.proposed[reg.Key] = proposal{offset: offset}
	return Change{Kind: kind, Data: reg.Data}
}
