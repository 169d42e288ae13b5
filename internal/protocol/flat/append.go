package flat

import (
	"math/bits"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/reuse"
)

// An Append is a request to append events, in memory that is used again. Its strings
// never change, but nothing else of it may be kept once it has been recycled.
type Append struct {
	Request api.Request
	write   api.Write
	events  [1][]byte
	// encoded is what the events point into. Its capacity is the power of two of its pool.
	encoded []byte
	// names has the streams of this use and earlier ones, so that a dozen share an allocation.
	names strings.Builder
}

const (
	// The pools are for requests of up to 1<<smallestPool bytes, twice that, and so on.
	smallestPool = 7
	largestPool  = 12
	namesBytes   = 256
)

var appends [largestPool + 1]reuse.Pool[Append]

func poolFor(bytes int) int { return max(bits.Len(uint(bytes-1)), smallestPool) }

// DecodeAppend returns nil unless encoded is a well-formed request for this node to append a few
// kilobytes of events, without a fence. Any other is for UnmarshalVT. It keeps nothing of encoded.
func DecodeAppend(encoded []byte) *Append {
	if len(encoded) > 1<<largestPool || !hasWrite(encoded) {
		return nil
	}
	pool := poolFor(len(encoded))
	a := appends[pool].Get()
	if a.encoded == nil {
		a.encoded = make([]byte, 0, 1<<pool)
	}
	a.encoded = append(a.encoded[:0], encoded...)
	r, w := &a.Request, &a.write
	*r, *w = api.Request{Write: w}, api.Write{Events: a.events[:0]}
	if r.UnmarshalVTUnsafe(a.encoded) != nil || !isPlainAppend(r) {
		a.Recycle()
		return nil
	}
	if a.names.Cap()-a.names.Len() < len(w.Name) {
		a.names.Reset()
		a.names.Grow(namesBytes)
	}
	a.names.WriteString(w.Name)
	w.Name = a.names.String()[a.names.Len()-len(w.Name):]
	return a
}

// isPlainAppend rules out every string but the name in a request that a node would number, since those
// would point into memory that is used again. It also rules out what a server must see before the node.
func isPlainAppend(r *api.Request) bool {
	w := r.Write
	return len(w.Events) > 0 && w.Fence == nil && len(w.Name) <= api.MaxNameBytes && r.To == "" && r.Tokens == nil && r.Hello == nil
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

// Recycle says that nothing points to the request any more. Calling it is optional.
func (a *Append) Recycle() { appends[poolFor(cap(a.encoded))].Put(a) }
