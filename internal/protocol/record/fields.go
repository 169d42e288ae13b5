package record

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// A Tag says what an extension field holds. Tags are stored, so a number is never reused.
type Tag uint8

const (
	// TagTime is when the shard's writer took the record: Unix milliseconds, as a uvarint.
	TagTime Tag = 1
	// TagHeaders is an event's headers, sorted: each name and each value after its length (uvarint).
	TagHeaders Tag = 2
	// TagFence is the fencing token that the record's stream or cursor takes with it. Package fences has its layout.
	TagFence Tag = 3
)

// Fields is a record's extension fields, end to end:
//
//	tag (1 byte) | length (uvarint) | value
//
// A reader skips tags that it doesn't know. So a field that changes how a record is
// applied must wait for a new cluster version, or replicas would reach different states.
type Fields []byte

// With returns f with one more field. Like append, it may reuse the receiver.
func (f Fields) With(tag Tag, value []byte) Fields { return appendSized(append(f, byte(tag)), value) }

// Get returns the value of the first field with a tag.
func (f Fields) Get(tag Tag) (value []byte, ok bool) {
	for {
		var found byte
		if found, value, f, ok = cutTagged(f); !ok || Tag(found) == tag {
			return value, ok
		}
	}
}

// WithTime adds a time, to the millisecond. One before 1970 is stored as 1970.
func (f Fields) WithTime(t time.Time) Fields {
	var value [binary.MaxVarintLen64]byte
	return f.With(TagTime, binary.AppendUvarint(value[:0], uint64(max(t.UnixMilli(), 0))))
}

// Time returns the record's time, if it has one.
func (f Fields) Time() (t time.Time, ok bool) {
	value, _ := f.Get(TagTime)
	millis, n := binary.Uvarint(value)
	if n <= 0 {
		return time.Time{}, false
	}
	return time.UnixMilli(int64(millis)), true
}

// MaxHeaderBytes bounds the names and values of one event's headers, together.
const MaxHeaderBytes = 4 << 10

// WithHeaders adds headers, unless there are none. The caller holds them to MaxHeaderBytes.
func (f Fields) WithHeaders(headers map[string]string) Fields {
	if len(headers) == 0 {
		return f
	}
	var value []byte
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		value = appendSized(appendSized(value, name), headers[name])
	}
	return f.With(TagHeaders, value)
}

// Headers returns a copy of the record's headers, or nil if it has none.
func (f Fields) Headers() (headers map[string]string) {
	rest, _ := f.Get(TagHeaders)
	for len(rest) > 0 {
		var name, value []byte
		name, rest, _ = cutSized(rest)
		value, rest, _ = cutSized(rest)
		if headers == nil {
			headers = map[string]string{}
		}
		headers[string(name)] = string(value)
	}
	return headers
}

// wellFormed reports whether f is whole fields. It doesn't look inside them.
func (f Fields) wellFormed() bool {
	ok := true
	for ok && len(f) > 0 {
		_, _, f, ok = cutTagged(f)
	}
	return ok
}

func appendSized[T string | []byte](b []byte, value T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

// cutSized takes a length and that many bytes from the front of b.
func cutSized(b []byte) (value, rest []byte, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	end := n + int(size)
	return b[n:end:end], b[end:], true
}

// cutTagged takes one byte, a length and that many bytes from the front of b.
func cutTagged(b []byte) (tag byte, value, rest []byte, ok bool) {
	if len(b) == 0 {
		return 0, nil, nil, false
	}
	value, rest, ok = cutSized(b[1:])
	return b[0], value, rest, ok
}
