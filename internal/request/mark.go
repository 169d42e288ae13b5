package request

import (
	"encoding/binary"

	"github.com/harborline/tideline/internal/clientcore"
)

// A Mark says how far every shard had got at some moment. It dates a write that may be sent again much later.
type Mark struct {
	Cluster uint64
	Offsets clientcore.Mark
	// Only is 1 more than the one shard that it is good for, or 0 if it is for all.
	Only uint64
	// Nonce is random, or 0. With one, a producer's appends can't be taken for those of another of the same name: see
	// clientcore.Tagged. Give none until every node knows api.ClusterVersion4, or a resent append could be stored twice.
	Nonce uint64
}

// Max returns a mark that has the later offset of the two for each shard. The other may be the zero Mark.
func (m Mark) Max(other Mark) Mark {
	if other.Cluster != m.Cluster {
		return m
	}
	offsets := make(clientcore.Mark, len(m.Offsets))
	for i := range offsets {
		offsets[i] = max(m.Offsets[i], other.Offsets[i])
	}
	return Mark{Cluster: m.Cluster, Offsets: offsets}
}

// Bytes returns the form of m that Cluster.ParseMark reads.
func (m Mark) Bytes() []byte {
	b := binary.LittleEndian.AppendUint64(nil, m.Cluster)
	for _, offset := range m.Offsets {
		b = binary.AppendUvarint(b, offset)
	}
	if m.Only != 0 || m.Nonce != 0 {
		b = binary.AppendUvarint(b, m.Only)
	}
	if m.Nonce != 0 {
		b = binary.AppendUvarint(b, m.Nonce)
	}
	return b
}

// ParseMark fails with Invalid unless b is a mark of this cluster.
func (c Cluster) ParseMark(b []byte) (Mark, error) {
	if len(b) < 8 || binary.LittleEndian.Uint64(b) != c.ID {
		return Mark{}, Invalid("the mark is not from this cluster")
	}
	b = b[8:]
	m := Mark{Cluster: c.ID, Offsets: make(clientcore.Mark, c.Shards)}
	for i := range m.Offsets {
		offset, size := binary.Uvarint(b)
		if size <= 0 {
			return Mark{}, Invalid("the mark is cut short")
		}
		m.Offsets[i], b = offset, b[size:]
	}
	only, size := binary.Uvarint(b) // Each is 0 if nothing is left.
	m.Only = only
	m.Nonce, _ = binary.Uvarint(b[max(size, 0):])
	return m, nil
}

// KeyMark returns the api.Write.KeyMark of a write to name, or nil if it has no mark.
func (c Cluster) KeyMark(name, key string, m *Mark) (*uint64, error) {
	switch {
	case m == nil:
		return nil, nil
	case key == "":
		return nil, Invalid("a mark makes a call safe to repeat only together with an idempotency key")
	case m.Cluster != c.ID:
		return nil, Invalid("the mark is not from this cluster")
	case m.Only != 0 && m.Only != uint64(c.ShardOf(name))+1:
		return nil, Invalid("the mark was taken for another name than %s: take one for this name, or for all", name)
	}
	return new(m.Offsets[c.ShardOf(name)]), nil
}
