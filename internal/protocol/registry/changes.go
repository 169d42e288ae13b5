package registry

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file turns a client's write into the record for it. The writer judges
// each against the table as it will be once everything before it is committed.

// A Change is a record that the writer is about to append, or the reason that it refuses to.
type Change = machine.Proposal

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

// mayReplace checks what a registration or an update says that it replaces, so that one which
// its caller has given up can't undo that caller's next.
func (l *Leases) mayReplace(w machine.Write) api.Code {
	bound, bounded := w.Bound()
	if in := w.Register; in != nil {
		switch old := l.current(Key{in.Service, in.Instance}); {
		case old == nil:
		case w.Replaces != nil && *w.Replaces != old.Incarnation:
			return api.Code_CONFLICT
		// Only the registration is known to be the holder's. Anyone may have made an update.
		case bounded && !w.IfAbsent && old.Revision > bound && !(w.Follows(old.Holder) && old.Revision == old.Incarnation):
			return api.Code_OVERTAKEN
		}
		return api.Code_OK
	}
	old := l.current(Key{w.Update.Service, w.Update.Instance})
	switch code := Check(old, w.Update.Incarnation); {
	case code != api.Code_OK:
		return code
	case w.Revision != nil && *w.Revision != old.Revision:
		return api.Code_CONFLICT
	// A gateway looks up the incarnation for a drain, so its caller may not have seen it.
	case bounded && old.Revision > max(bound, old.Incarnation), w.Relayed && old.Incarnation > bound:
		return api.Code_OVERTAKEN
	case w.Revision == nil && !bounded && old.Revision != old.Incarnation:
		return api.Code_CONFLICT
	}
	return api.Code_OK
}

// A Caller is whoever registers an instance, as in machine.Write.
type Caller struct {
	Producer uint64
	Tenant   access.Tenant
	Token    access.TokenID
}

// Register starts an incarnation with the record at offset. With ifAbsent it takes only a name that is free or unheard.
func (l *Leases) Register(in *api.Instance, ifAbsent bool, by Caller, offset record.Offset, arrived time.Duration) Change {
	if holder := l.current(Key{in.Service, in.Instance}); ifAbsent && holder != nil && !holder.Unheard {
		return Change{Refusal: api.Code_CONFLICT}
	}
	reg := Registration{Incarnation: uint64(offset) + 1, TTL: time.Duration(in.TtlMs) * time.Millisecond, Holder: by.Producer, OnBehalfOf: in.Holder}
	reg.Lock, reg.linger, reg.statesLinger = ifAbsent, time.Duration(in.GetLingerMs())*time.Millisecond, in.LingerMs != nil
	if _, isMember := api.GroupOfMembers(in.Service); isMember {
		reg.registrant = by.Token
	}
	change := l.set(record.Registered, in, reg, by.Tenant, offset)
	if change.Refusal == api.Code_OK {
		l.arrived[offset] = arrived
	}
	return change
}

// Update changes what an incarnation says of itself, but not its lease. Here and below, token is the tenant that writes.
func (l *Leases) Update(in *api.Instance, token access.Tenant, offset record.Offset) Change {
	reg := l.current(Key{in.Service, in.Instance})
	if code := Check(reg, in.Incarnation); code != api.Code_OK {
		return Change{Refusal: code}
	}
	return l.set(record.Updated, reg.updatedBy(in), *reg, token, offset)
}

// updatedBy merges an update into the registration. An operator's drain and the holder's updates leave each other as they are.
func (r *Registration) updatedBy(update *api.Instance) *api.Instance {
	in := new(api.Instance)
	_ = in.UnmarshalVT(r.Data) // set encoded it.
	drained, holderDraining := in.GetDrained(), in.HolderDraining || in.Draining && !in.GetDrained()
	if update.Drained != nil {
		drained, in.HolderRevision = *update.Drained, cmp.Or(in.HolderRevision, r.Revision)
	} else {
		in.Endpoint, in.Meta, holderDraining, in.HolderRevision = update.Endpoint, update.Meta, update.Draining, 0
	}
	in.Draining, in.Drained, in.HolderDraining = drained || holderDraining, nil, drained && holderDraining
	if drained {
		in.Drained = &drained
	}
	return in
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
	if kind == record.Updated {
		stored.Revision, stored.Drained, stored.HolderDraining = machine.Revision(offset), in.Drained, in.HolderDraining
		stored.HolderRevision = in.HolderRevision
	}
	base.stamp(&stored)
	data, _ := stored.MarshalVT()             // It can't fail.
	reg, _ := parse(data, base.Holder, token) // Nor can this, on what was just encoded.
	replaced := l.current(reg.Key).charge()
	reg.token = machine.Payer(replaced, reg.charge())
	if !l.room.Reserve(replaced, reg.charge()) {
		return Change{Refusal: api.Code_STATE_FULL}
	}
	l.proposed[reg.Key] = proposal{offset, reg}
	return Change{Kind: kind, Data: data}
}

func (l *Leases) end(kind record.Kind, reg *Registration, offset record.Offset) Change {
	l.room.Reserve(reg.charge(), machine.Charge{})
	l.proposed[reg.Key] = proposal{offset: offset}
	return Change{Kind: kind, Data: reg.Data}
}
