// Package fences is the state machine of a shard's fences.
//
// The holder of a lock can be paused, and write after the next holder has. So an append or
// a saved cursor may carry the lock's fencing token. Its stream or cursor keeps the latest
// token of each lock, and refuses an earlier one. The shard never asks who holds the lock,
// which may be in another shard or another system: it only compares numbers.
//
// A write that raises a fence has the new token in a field of its own first record, so the
// two are committed together or not at all. The fence then outlives that record.
package fences

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A key names the fence of one lock, on one stream or saved cursor.
type key struct {
	name     string
	ofCursor bool
	lock     string
}

func keyOf(w *api.Write) key {
	return key{w.Name, w.Cursor != nil || w.FenceChange.GetOfCursor(), w.Fence.Lock}
}

func (k key) compare(other key) int {
	return cmp.Or(cmp.Compare(k.name, other.name), cmp.Compare(k.kind(), other.kind()), cmp.Compare(k.lock, other.lock))
}

// kind is the key's first byte in a record.
func (k key) kind() byte {
	if k.ofCursor {
		return 1
	}
	return 0
}

// A fence has the token 0 if it is absent.
type fence struct {
	token  uint64
	tenant access.Tenant
}

func (f fence) charge(k key) machine.Charge {
	if f.token == 0 {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: f.tenant, Bytes: api.FenceBytes + len(k.name) + len(k.lock)}
}

// state is what the committed records have built.
type state struct {
	kept map[key]fence
	used fairshare.Account
}

func (s *state) set(k key, f fence) {
	replaced := s.kept[k].charge(k)
	f.tenant = machine.Payer(replaced, f.charge(k))
	machine.Exchange(&s.used, replaced, f.charge(k))
	if f.token == 0 {
		delete(s.kept, k)
	} else {
		s.kept[k] = f
	}
}

// Definition is fences as a kind of state machine.
var Definition = &machine.Definition{Name: "fences", New: func(machine.Shard) machine.Machine { return New() }}

// CheckChange says what is wrong with a request to raise or remove a fence.
func CheckChange(r *api.Request) error { return api.CheckFence(r.Write.Fence) }

// A Machine has one shard's fences. It implements machine.Machine.
type Machine struct {
	state
	room    *machine.Room
	pending machine.Pending[key, fence]
}

// New returns a machine without fences.
func New() *Machine {
	m := &Machine{state: state{kept: map[key]fence{}}, room: machine.NewRoom(api.MaxShardFenceBytes)}
	m.room.Share(func() *fairshare.Account { return &m.used })
	return m
}

// current returns a fence as it will be once every proposal is committed.
func (m *Machine) current(k key) fence {
	if f, ok := m.pending.Get(k); ok {
		return f
	}
	return m.kept[k]
}

// Check returns OK if a write's fence lets it through, and otherwise FENCED or STATE_FULL. It changes nothing.
func (m *Machine) Check(w machine.Write) api.Code {
	k := keyOf(w.Write)
	switch old := m.current(k); {
	case w.Fence.Token < old.token:
		return api.Code_FENCED
	case old.token == 0 && !w.FenceChange.GetRemove() && !m.room.Fits(fence{w.Fence.Token, w.Tenant}.charge(k)):
		return api.Code_STATE_FULL
	}
	return api.Code_OK
}

// Take moves the fence for a write that Check has let through, and that is about to be
// appended. It returns the fields for the write's first record, or nil if the fence stays.
//
//	of a cursor (1 byte) | token (uvarint; 0 removes the fence) | lock
func (m *Machine) Take(w machine.Write) record.Fields {
	k := keyOf(w.Write)
	old, taken := m.current(k), fence{w.Fence.Token, w.Tenant}
	if taken.token < old.token {
		panic("a write was taken though it is fenced")
	}
	if w.FenceChange.GetRemove() {
		taken.token = 0
	}
	if taken.token == old.token {
		return nil
	}
	taken.tenant = machine.Payer(old.charge(k), taken.charge(k))
	if !m.room.Reserve(old.charge(k), taken.charge(k)) {
		panic("a fence was taken though it has no room")
	}
	m.pending.Set(k, w.Offset, taken)
	value := append(binary.AppendUvarint([]byte{k.kind()}, taken.token), k.lock...)
	return record.Fields{}.With(record.TagFence, value)
}

// Propose is for a write that only changes a fence. Like any other, it has passed Check, and Take follows.
func (m *Machine) Propose(machine.Write) machine.Proposal {
	return machine.Proposal{Kind: record.FenceChanged}
}

// Frees reports whether a write removes a fence that exists.
func (m *Machine) Frees(w machine.Write) bool {
	old := m.current(keyOf(w.Write))
	return w.FenceChange.GetRemove() && old.token != 0 && old.token <= w.Fence.Token
}

var fullReason = fmt.Sprintf("a shard holds %d MiB of fences, and a tenant gets half of what others leave: remove those that no holder can need", api.MaxShardFenceBytes>>20)

// Explain returns the explanation of a refusal that is due to a write's fence.
func (m *Machine) Explain(w *api.Write) machine.Explanation {
	k, token := keyOf(w), w.Fence.Token
	return func(refusal *api.Response, _ bool) {
		switch kept := m.kept[k]; {
		case refusal.Code == api.Code_FENCED:
			refusal.Incarnation = kept.token
			refusal.Message = fmt.Sprintf("%s has taken token %d of lock %s, and this is %d: stop, and take the lock again", k.name, kept.token, k.lock, token)
		case refusal.Code == api.Code_STATE_FULL && kept.token == 0 && !k.ofCursor:
			refusal.Message = fullReason
		case refusal.Code == api.Code_STATE_FULL && kept.token == 0:
			refusal.Message += "; or else " + fullReason
		}
	}
}

// Apply implements machine.Machine.
func (m *Machine) Apply(e record.Entry) {
	if k, token, ok := changeIn(e.Record); ok {
		m.set(k, fence{token, e.Record.Origin().Tenant})
		m.pending.Applied(k, e.Offset)
	}
}

// Spare takes an unsure record in Apply's place if that would remove or lower a fence, and reports whether it did.
func (m *Machine) Spare(e record.Entry) bool {
	k, token, ok := changeIn(e.Record)
	if !ok || token >= m.kept[k].token {
		return false
	}
	m.pending.Applied(k, e.Offset)
	return true
}

// LeftOut says what an unsure record asked, and of which lock, if it removes a fence that is still there. Otherwise it returns 0.
func (m *Machine) LeftOut(e record.Entry) (_ api.UnsureChange, lock string) {
	switch k, token, ok := changeIn(e.Record); {
	case !ok || token != 0 || m.kept[k].token == 0:
		return 0, ""
	case k.ofCursor:
		return api.UnsureCursorFenceRemoval, k.lock
	default:
		return api.UnsureStreamFenceRemoval, k.lock
	}
}

// changeIn returns the fence that a record moves, if any, and its new token.
func changeIn(r record.Record) (_ key, token uint64, ok bool) {
	value, ok := r.Fields().Get(record.TagFence)
	if !ok {
		return key{}, 0, false
	}
	token, size := binary.Uvarint(value[1:]) // A writer encoded it, and a checksum has covered it since.
	return key{string(r.Name()), value[0] != 0, string(value[1+size:])}, token, true
}

// ForgetProposals implements machine.Machine.
func (m *Machine) ForgetProposals() {
	m.pending.Clear()
	m.room.ForgetProposals()
}

// Lookup answers with the fences whose names start with the filter's, in order.
func (m *Machine) Lookup(l *api.Lookup, answer *api.Response) {
	var keys []key
	for k := range m.kept {
		if strings.HasPrefix(k.name, l.Filter.Name) {
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, key.compare)
	for _, k := range keys {
		answer.Fences = append(answer.Fences, &api.KeptFence{Name: k.name, OfCursor: k.ofCursor, Fence: &api.Fence{Lock: k.lock, Token: m.kept[k].token}})
	}
}
