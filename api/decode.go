package api

import "google.golang.org/protobuf/encoding/protowire"

const entriesField protowire.Number = 9

// Clear empties r, and keeps its entries' memory for the next Decode.
func (r *Response) Clear() {
	entries := r.Entries
	for _, e := range entries {
		*e = Entry{}
	}
	*r = Response{Entries: entries[:0]}
}

// Decode fills a new or cleared Response, whose fields will point into b. It is
// UnmarshalVTUnsafe, with at most two allocations for all the entries.
func (r *Response) Decode(b []byte) error {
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
	if count > cap(r.Entries) {
		entries := make([]Entry, count)
		r.Entries = make([]*Entry, count)
		for i := range entries {
			r.Entries[i] = &entries[i]
		}
	}
	r.Entries = r.Entries[:count]
	for _, e := range r.Entries {
		others, encoded, rest := cutEntry(b)
		if err := r.UnmarshalVTUnsafe(others); err != nil { // This adds to what r has.
			return err
		}
		if err := e.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
		b = rest
	}
	return r.UnmarshalVTUnsafe(b)
}

// cutEntry splits well-formed fields around the first entry.
func cutEntry(b []byte) (before, entry, after []byte) {
	for at := 0; at < len(b); {
		number, kind, size := protowire.ConsumeTag(b[at:])
		if number == entriesField && kind == protowire.BytesType {
			entry, n := protowire.ConsumeBytes(b[at+size:])
			return b[:at], entry, b[at+size+n:]
		}
		at += size + protowire.ConsumeFieldValue(number, kind, b[at+size:])
	}
	return b, nil, nil
}
