package api

import "google.golang.org/protobuf/encoding/protowire"

const (
	entriesField protowire.Number = 9
	// manyEntriesBytes is the size from which an answer is worth a second pass.
	manyEntriesBytes = 4 << 10
)

// Decode fills an empty Response, whose fields will point into b. It is
// UnmarshalVTUnsafe, with one allocation for all the entries of a large answer.
func (r *Response) Decode(b []byte) error {
	if len(b) < manyEntriesBytes {
		return r.UnmarshalVTUnsafe(b)
	}
	count := 0
	for rest := b; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if rest = rest[size:]; number == entriesField {
			count++
		}
	}
	entries := make([]Entry, count)
	r.Entries = make([]*Entry, 0, count)
	for len(b) > 0 {
		var err error
		number, kind, size := protowire.ConsumeTag(b)
		if number == entriesField && kind == protowire.BytesType {
			encoded, n := protowire.ConsumeBytes(b[size:])
			e := &entries[len(r.Entries)]
			r.Entries, size, err = append(r.Entries, e), size+n, e.UnmarshalVTUnsafe(encoded)
		} else {
			size += protowire.ConsumeFieldValue(number, kind, b[size:])
			err = r.UnmarshalVTUnsafe(b[:size]) // This adds to what r has.
		}
		if err != nil {
			return err
		}
		b = b[size:]
	}
	return nil
}
