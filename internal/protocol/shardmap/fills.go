package shardmap

import "slices"

// A Fill is about how many bytes a namespace with a quota that refuses last had. Nothing
// else says that if every node has restarted, and one of the shards stays down.
type Fill struct {
	// Revision is that of the table by which they were counted.
	Revision uint64 `cbor:"1,keyasint"`
	Prefix   string `cbor:"2,keyasint,omitempty"`
	Bytes    uint64 `cbor:"3,keyasint,omitempty"`
}

// FillOf returns the bytes of a namespace's Fill, or 0 if it has none.
func (m *Map) FillOf(prefix string) uint64 {
	if i := slices.IndexFunc(m.Fills, func(f Fill) bool { return f.Prefix == prefix }); i >= 0 {
		return m.Fills[i].Bytes
	}
	return 0
}

func (m *Map) noteFill(f Fill) {
	if f.Revision == m.TableRevision {
		m.forgetFill(f.Prefix)
		m.Fills = append(m.Fills, f)
	}
}

func (m *Map) forgetFill(prefix string) {
	m.Fills = slices.DeleteFunc(slices.Clone(m.Fills), func(f Fill) bool { return f.Prefix == prefix })
}
