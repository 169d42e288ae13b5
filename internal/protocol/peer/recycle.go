package peer

import (
	"bytes"
	"reflect"
	"unsafe"

	"github.com/harborline/tideline/internal/reuse"
)

// A busy node sends and receives an envelope for every few records. Those of the
// open epochs are therefore used again, with the memory of their lists.

var envelopes reuse.Pool[Envelope]

// maxRecycledItems keeps the lists of a rare, huge envelope out of the pool.
const maxRecycledItems = 1 << 14

// AddReplicate adds a message with a copy of its list of records, so the caller may use that list again.
func (e *Envelope) AddReplicate(m Replicate) {
	if first := len(e.records); len(m.Run.Records) > 0 {
		e.records = append(e.records, m.Run.Records...)
		m.Run.Records = e.records[first:len(e.records):len(e.records)]
	}
	e.Replicates = append(e.Replicates, m)
}

// Sent says that a link has encoded the envelope. Only an Outbox's is recycled, since whoever made any other may send it again.
func (e *Envelope) Sent() {
	if e.fromOutbox {
		e.Recycle()
	}
}

// Recycle says that nothing points to the envelope any more, as when a node has
// received it. Calling it is optional. So a handler of a packed message may keep the message's
// records, but neither the envelope nor a list in it. One with any other message, whose handler
// may have kept it, gives up only the memory of those lists.
func (e *Envelope) Recycle() {
	if cap(e.records)+cap(e.Replicates)+cap(e.Acks) > maxRecycledItems {
		return
	}
	clear(e.records)
	clear(e.Replicates)
	next := e
	if e.hasCodedMessages() {
		next = new(Envelope)
		defer func() { e.records, e.Replicates, e.Acks, e.ReadIndexes, e.ReadIndexAcks = nil, nil, nil, nil, nil }()
	}
	*next = Envelope{records: e.records[:0], ShardMessages: ShardMessages{
		Replicates: e.Replicates[:0], Acks: e.Acks[:0], ReadIndexes: e.ReadIndexes[:0], ReadIndexAcks: e.ReadIndexAcks[:0],
	}}
	envelopes.Put(next)
}

// hasCodedMessages reports whether any field is set that the codec encodes. It
// looks at their bytes, because reflection takes longer than packing a dozen messages.
func (e *Envelope) hasCodedMessages() bool {
	memory := (*[len(zeroEnvelope)]byte)(unsafe.Pointer(e))
	for _, f := range codedFields {
		if !bytes.Equal(memory[f.from:f.to], zeroEnvelope[f.from:f.to]) {
			return true
		}
	}
	return false
}

// A byteRange is where some fields are in an Envelope.
type byteRange struct{ from, to uintptr }

var (
	zeroEnvelope [unsafe.Sizeof(Envelope{})]byte
	codedFields  = appendCodedFields(nil, reflect.TypeFor[Envelope](), 0)
)

func appendCodedFields(ranges []byteRange, t reflect.Type, base uintptr) []byteRange {
	for f := range t.Fields() {
		from, last := base+f.Offset, len(ranges)-1
		switch {
		case !f.IsExported() || f.Tag.Get("cbor") == "-":
		case f.Anonymous:
			ranges = appendCodedFields(ranges, f.Type, from)
		case last >= 0 && ranges[last].to == from:
			ranges[last].to += f.Type.Size()
		default:
			ranges = append(ranges, byteRange{from, from + f.Type.Size()})
		}
	}
	return ranges
}
