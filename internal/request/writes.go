package request

import (
	"cmp"
	"encoding/binary"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// This file makes the requests of renewals, and of writes other than appends. The session numbers them.

// A Fence is a lock's fencing token. The zero Fence is none.
type Fence struct {
	Lock  string
	Token uint64
}

// Encode checks a fence. It returns nil for the zero Fence.
func (f Fence) Encode() (*api.Fence, error) {
	if f == (Fence{}) {
		return nil, nil
	}
	encoded := &api.Fence{Lock: f.Lock, Token: f.Token}
	if err := api.CheckFence(encoded); err != nil {
		return nil, Invalid("%v", err)
	}
	return encoded, nil
}

// Renewal returns the request that renews an incarnation.
func (o Origin) Renewal(service, instance string, incarnation uint64) (*api.Renew, error) {
	if err := CheckInstanceName(service, instance); err != nil {
		return nil, err
	}
	return &api.Renew{Service: service, Instance: instance, Incarnation: incarnation, Revision: o.Revision, TtlMs: o.TTLMs}, nil
}

// A Value is a change to a value or a saved cursor.
type Value struct {
	Name string
	Data []byte
	// Present is false for a deletion.
	Present bool
	// IfRevision, unless it is nil, is the revision that it replaces. Without one, OnlyForwards keeps a cursor from moving back.
	IfRevision   *uint64
	OnlyForwards bool
	Fence        Fence
}

// ValueChange returns the write for v. what is "key" or "cursor", for errors.
func (o Origin) ValueChange(what string, v Value) (*api.Write, error) {
	if err := CheckName(what, v.Name); err != nil {
		return nil, err
	}
	fence, err := v.Fence.Encode()
	if err != nil {
		return nil, err
	}
	// The field must not be nil even when it is empty, or it would not be sent.
	w := &api.Write{Name: v.Name, Cursor: append([]byte{}, v.Data...), EmptyValue: v.Present && len(v.Data) == 0, Fence: fence, Restoring: o.Restoring}
	if v.IfRevision != nil {
		w.Revision = new(*v.IfRevision)
	}
	if w.GetRevision() == 0 && (v.IfRevision != nil || !v.OnlyForwards) { // Every absence has revision 0, so that names none.
		clientcore.Replacing(w)
	}
	return w, nil
}

// FenceChange returns the write that raises or removes the fence of a stream or a saved cursor.
func (o Origin) FenceChange(name string, f Fence, change *api.FenceChange) (*api.Write, error) {
	w := &api.Write{Name: name, Fence: &api.Fence{Lock: f.Lock, Token: f.Token}, FenceChange: change, Restoring: o.Restoring}
	if err := cmp.Or(api.CheckName("stream or cursor", name), api.CheckFence(w.Fence)); err != nil {
		return nil, Invalid("%v", err)
	}
	if change.Remove {
		clientcore.Replacing(w)
	}
	return w, nil
}

// Trim returns the write, without its name, that removes a stream's events before an offset.
func Trim(before uint64) *api.Write {
	return &api.Write{Command: &api.Command{Operation: api.OpTrimStream, Args: binary.AppendUvarint(nil, before)}}
}

// Deletion returns the write, without its name, that deletes a stream. ifNext, unless it is nil, is the offset after its last event.
func Deletion(ifNext *uint64) *api.Write {
	w := &api.Write{Command: &api.Command{Operation: api.OpDeleteStream}, IfNext: ifNext}
	if w.GetIfNext() == 0 { // That is the head of every absence.
		clientcore.Replacing(w)
	}
	return w
}
