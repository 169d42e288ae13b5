// Package flat has the session protocol's three most frequent messages in forms that need no
// allocation of their own: an append, its acknowledgement, and a delivery. On the wire they are an
// api.Request and an api.Response like any other. Those structs take several hundred bytes each.
package flat

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An Answer stands for an api.Response. It shares its memory with other answers, so one that
// can't be sent soon must be encoded or converted, or it keeps them all alive.
type Answer interface {
	// Encode appends the Response's bytes. Any goroutine may call it.
	Encode(dst []byte) []byte
	// Size returns exactly how many bytes that is. It is for the node's turns.
	Size() int
	// Response converts the answer. It is for the node's turns.
	Response() *api.Response
	// SetHistory sets the field of that name, before the answer is sent.
	SetHistory(uint64)
	// RequestID returns the Response's id.
	RequestID() uint64
}

// A Conn is a connection that takes Answers as well as Responses.
type Conn interface {
	// SendFlat queues an answer of about so many bytes, and never blocks.
	SendFlat(a Answer, bytes int)
}

// An Ack says where a write is committed. See api.Response for its fields.
type Ack struct {
	ID, Offset, Epoch, WriterBoot, Next, History uint64
	Writer                                       string
}

// AckBytes is about the size of an encoded Ack.
const AckBytes = 48

// RequestID implements Answer.
func (a *Ack) RequestID() uint64 { return a.ID }

// SetHistory implements Answer.
func (a *Ack) SetHistory(history uint64) { a.History = history }

// Encode implements Answer. The numbers here and below are those of session.proto.
func (a *Ack) Encode(b []byte) []byte {
	b = appendVarint(b, 1, a.ID)
	b = appendVarint(b, 4, a.Offset)
	b = appendVarint(b, 5, a.Epoch)
	b = appendBytes(b, 6, a.Writer)
	b = appendFixed(b, 7, a.WriterBoot)
	b = appendVarint(b, 8, a.Next)
	return appendFixed(b, 200, a.History)
}

// Response implements Answer.
func (a *Ack) Response() *api.Response {
	return &api.Response{Id: a.ID, Offset: a.Offset, Epoch: a.Epoch, Writer: a.Writer, WriterBoot: a.WriterBoot, Next: a.Next, History: a.History}
}

// A Delivery is some of a subscription's records. See api.Response for its fields.
type Delivery struct {
	ID, Next, History uint64
	Part              uint32
	Entries           []*Entry
}

// An Entry is a record that any number of deliveries share.
type Entry struct {
	record.Entry
	// described is made for the first of them that is converted.
	described *api.Entry
	// size is that of its field in a Response, or 0 until one of them is measured.
	size int
}

// RequestID implements Answer.
func (d *Delivery) RequestID() uint64 { return d.ID }

// SetHistory implements Answer.
func (d *Delivery) SetHistory(history uint64) { d.History = history }

// SharesMemory implements poller.Sharing.
func (d *Delivery) SharesMemory() {}

// Encode implements Answer.
func (d *Delivery) Encode(b []byte) []byte {
	b = appendVarint(b, 1, d.ID)
	b = appendVarint(b, 8, d.Next)
	for _, e := range d.Entries {
		b = e.encode(appendTag(b, 9, protowire.BytesType))
	}
	b = appendVarint(b, 110, uint64(d.Part))
	return appendFixed(b, 200, d.History)
}

// encode appends an api.Entry, after its length.
func (e *Entry) encode(b []byte) []byte {
	var described api.Entry
	size := Describe(&described, e.Entry, borrowString(e.Record.Name())).SizeVT()
	b = grow(binary.AppendUvarint(b, uint64(size)), size)
	_, _ = described.MarshalToSizedBufferVT(b) // It fills b from its end, and fails only for want of room.
	return b
}

// Response implements Answer. Its entries point into copies of the records, since its reader may keep them for long.
func (d *Delivery) Response() *api.Response {
	entries := make([]*api.Entry, len(d.Entries))
	for i, e := range d.Entries {
		if e.described == nil {
			copied := e.Entry
			copied.Record = bytes.Clone(e.Record)
			e.described = Describe(new(api.Entry), copied, borrowString(copied.Record.Name()))
		}
		entries[i] = e.described
	}
	return &api.Response{Id: d.ID, Next: d.Next, History: d.History, Part: d.Part, Entries: entries}
}

// Describe fills in a record as clients see it. Its data and headers point into the record.
func Describe(out *api.Entry, e record.Entry, name string) *api.Entry {
	out.Kind, out.Name, out.Data = api.Entry_Kind(e.Record.Kind()), name, e.Record.Data()
	if fields := e.Record.Fields(); len(fields) > 0 {
		out.TimeMs = fields.Time()
		out.Headers, _ = fields.Get(record.TagHeaders)
	}
	if out.Kind != api.Entry_EVENT && e.Record.IsCommandOf(api.ValuesMachine) {
		if out.Kind = api.Entry_VALUE_PUT; e.Record.Kind() == record.CursorSaved && len(out.Data) == 0 {
			out.Kind = api.Entry_VALUE_DELETED
		}
	}
	if out.Kind == api.Entry_DELETED {
		out.Data = nil
	}
	out.Epoch, out.Offset = uint64(e.Epoch), uint64(e.Offset)
	return out
}

// Cost returns the api.Entry's Cost.
func (e *Entry) Cost() int {
	described := api.Entry{Name: borrowString(e.Record.Name()), Data: e.Record.Data()}
	if e.Record.Kind() == record.Deleted {
		described.Data = nil
	}
	described.Headers, _ = e.Record.Fields().Get(record.TagHeaders)
	return described.Cost()
}
