package record

import "encoding/binary"

// A Tag says what an extension field holds. Tags are stored, so a number is never reused.
type Tag uint8

const (
	// TagTime is when the shard's writer took the record: Unix milliseconds, as a uvarint.
	TagTime Tag = 1
	// TagHeaders is an event's headers, as api.EncodeHeaders returns them.
	TagHeaders Tag = 2
	// TagFence is the fencing token that the record's stream or cursor takes with it. Package fences has its layout.
	TagFence Tag = 3
	// TagConditional is empty, and marks the events of a conditional append. Replicas keep such a stream's head at hand.
	TagConditional Tag = 12
	// TagInherited is empty, and marks a Deleted that stands for the events which a stream had lost before a restore.
	// It keeps the stream's head, and no reader gets it.
	TagInherited Tag = 157
	// TagTimer is the id of the timer that an event ends. Such an event has no origin, and is a write by itself.
	TagTimer Tag = 30
	// TagMachine is the name of a Command's state machine.
	TagMachine Tag = 20
)

// Fields is a record's extension fields, end to end:
//
//	tag (1 byte) | length (uvarint) | value
//
// A reader skips tags that it doesn't know. So a field that changes how a record is
// applied must wait for a new cluster version, or replicas would reach different states.
type Fields []byte

// With returns f with one more field. Like append, it may reuse the receiver.
func (f Fields) With(tag Tag, value []byte) Fields {
	return append(binary.AppendUvarint(append(f, byte(tag)), uint64(len(value))), value...)
}

// Get returns the value of the first field with a tag.
func (f Fields) Get(tag Tag) (value []byte, ok bool) {
	for {
		var found byte
		if found, value, f, ok = cutTagged(f); !ok || Tag(found) == tag {
			return value, ok
		}
	}
}

// WithTime adds a time, in Unix milliseconds. It must be positive.
func (f Fields) WithTime(unixMs int64) Fields {
	var value [binary.MaxVarintLen64]byte
	return f.With(TagTime, binary.AppendUvarint(value[:0], uint64(unixMs)))
}

// Time returns the record's time in Unix milliseconds, or 0 if it has none.
func (f Fields) Time() int64 {
	value, _ := f.Get(TagTime)
	unixMs, _ := binary.Uvarint(value)
	return int64(unixMs)
}

// wellFormed reports whether f is whole fields. It doesn't look inside them.
func (f Fields) wellFormed() bool {
	ok := true
	for ok && len(f) > 0 {
		_, _, f, ok = cutTagged(f)
	}
	return ok
}

// cutTagged takes one byte, a length and that many bytes from the front of b.
func cutTagged(b []byte) (tag byte, value, rest []byte, ok bool) {
	if len(b) < 2 {
		return 0, nil, nil, false
	}
	size, n := uint64(b[1]), 1
	if size >= 0x80 { // Nearly every length is one byte.
		size, n = binary.Uvarint(b[1:])
	}
	if n <= 0 || size > uint64(len(b)-1-n) {
		return 0, nil, nil, false
	}
	end := 1 + n + int(size)
	return b[0], b[1+n : end : end], b[end:], true
}
