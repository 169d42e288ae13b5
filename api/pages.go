package api

// A PageBuffer puts together the snapshots that one request is sent in pages. See Response.More.
type PageBuffer struct {
	part   uint32
	pieces [][]byte
}

// Add takes a page. A node sends one snapshot at a time, so a page of another part means that the last one's was given up.
func (b *PageBuffer) Add(page *Response) {
	if page.Part != b.part {
		*b = PageBuffer{part: page.Part}
	}
	b.pieces = append(b.pieces, page.Snapshot...)
}

// Complete returns the whole snapshot of an answer that is not a page.
func (b *PageBuffer) Complete(r *Response) [][]byte {
	if r.Part != b.part || b.pieces == nil {
		return r.Snapshot
	}
	pieces := b.pieces
	b.pieces = nil
	return append(pieces, r.Snapshot...)
}
