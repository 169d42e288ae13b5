package flat

import (
	"bytes"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/reuse"
)

// An Append is a request to append events, as it came from the client. It goes from the thread that read it to the
// turn in this form, because decoding it again there costs less than fetching an api.Request from another core's cache.
// The node then makes the last event's record in these very bytes, so that the turn never touches that event.
type Append struct {
	// Encoded is nil in the zero Append.
	Encoded []byte
	// These are the request's, for prefetching.
	Producer uint64
	Shard    uint32
}

// Prefetch asks for the bytes that come before the event, as a rule.
func (a Append) Prefetch() { prefetch.Slice(a.Encoded[:min(len(a.Encoded), 96)]) }

const (
	// maxAppendBytes is the largest request that a Decoder takes.
	maxAppendBytes = reuse.SlabBytes / 4
	namesBytes     = 256
	maxAddrs       = 256
)

// A Decoder decodes one append after another into the same memory. The zero Decoder is ready.
type Decoder struct {
	last *decoded
	// names has the streams of the last few appends, so that a dozen share an allocation.
	names strings.Builder
	// addrs has the members that appends have named in To.
	addrs map[string]string
	// copies is where Appends are kept.
	copies reuse.Slab[byte]
}

type decoded struct {
	request api.Request
	write   api.Write
	events  [1][]byte
	// toBytes is the size of the field To, if decodeSimple has found it.
	toBytes int
}

// Decode returns nil unless encoded is a well-formed request to append a few kilobytes of events,
// without a fence. Any other is for UnmarshalVT. The request points into encoded, and is good until the next
// call. Only its stream's name and To may be kept.
func (d *Decoder) Decode(encoded []byte) *api.Request {
	if len(encoded) > maxAppendBytes {
		return nil
	}
	if d.last == nil {
		d.last = new(decoded)
	}
	r, w := &d.last.request, &d.last.write
	if !d.last.decode(encoded) || !isPlainAppend(r) {
		return nil
	}
	if d.names.Cap()-d.names.Len() < len(w.Name) {
		d.names.Reset()
		d.names.Grow(namesBytes)
	}
	d.names.WriteString(w.Name)
	w.Name = d.names.String()[d.names.Len()-len(w.Name):]
	if r.To != "" {
		r.To = d.addr(r.To)
	}
	return r
}

// addr returns a lasting copy of a borrowed address. Clients choose these, so only so many are remembered.
func (d *Decoder) addr(borrowed string) string {
	kept, ok := d.addrs[borrowed]
	if !ok {
		if d.addrs == nil || len(d.addrs) >= maxAddrs {
			d.addrs = map[string]string{}
		}
		kept = strings.Clone(borrowed)
		d.addrs[kept] = kept
	}
	return kept
}

// UpToEvents returns the append that Decode has just taken, without a To at its end. As a rule it then ends with its last event.
func (d *Decoder) UpToEvents(encoded []byte) []byte { return encoded[:len(encoded)-d.last.toBytes] }

func (d *decoded) decode(encoded []byte) bool {
	if *d = (decoded{}); d.decodeSimple(encoded) {
		return true
	}
	if !hasWrite(encoded) {
		return false
	}
	*d = decoded{}
	d.request.Write, d.write.Events = &d.write, d.events[:0]
	return d.request.UnmarshalVTUnsafe(encoded) == nil
}

// Copy returns a copy of the append that Decode has just taken. It shares its memory with those before and after it.
func (d *Decoder) Copy(encoded []byte) Append {
	return Append{append(d.copies.Take(len(encoded))[:0], encoded...), d.last.write.Producer, d.last.request.Shard}
}

// Keep makes the last request good for ever. It gets memory of its own, so that it keeps no other appends alive.
func (d *Decoder) Keep() {
	w := &d.last.write
	for i, event := range w.Events {
		w.Events[i] = bytes.Clone(event)
	}
	w.IdempotencyKey, w.Headers = bytes.Clone(w.IdempotencyKey), bytes.Clone(w.Headers)
	d.last.events[0], d.last = w.Events[0], nil
}

// isPlainAppend rules out every string but the name and To in a request that a node would number, since those
// would point into memory that is used again. It also rules out what a server must see before the node.
func isPlainAppend(r *api.Request) bool {
	w := r.Write
	return len(w.Events) > 0 && w.Fence == nil && len(w.Name) <= api.MaxNameBytes && r.Tokens == nil && r.Hello == nil
}

// hasWrite reports whether the first field of a request that is not a number is its write.
func hasWrite(b []byte) bool {
	const writeField = 5
	for {
		field, kind, tagBytes := protowire.ConsumeTag(b)
		if tagBytes < 0 || kind != protowire.VarintType {
			return field == writeField
		}
		_, valueBytes := protowire.ConsumeVarint(b[tagBytes:])
		if valueBytes < 0 {
			return false
		}
		b = b[tagBytes+valueBytes:]
	}
}
