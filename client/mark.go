package client

import (
	"context"
	"encoding/binary"

	"github.com/harborline/tideline/internal/clientcore"
)

// A Mark says how far every shard had got at some moment. It dates a write that may be
// sent again much later: see AppendOptions.Mark and Numbering.
type Mark struct {
	cluster uint64
	offsets clientcore.Mark
}

// Mark returns a mark that is at most api.MarkInterval old, or older for a shard that
// doesn't answer promptly.
func (c *Client) Mark(ctx context.Context) (Mark, error) {
	if _, err := c.begin(ctx); err != nil {
		return Mark{}, err
	}
	if err := c.lock(); err != nil {
		return Mark{}, err
	}
	result := make(chan clientcore.Mark, 1)
	c.session.Mark(func(m clientcore.Mark) { result <- m })
	c.unlock()
	select {
	case offsets := <-result:
		return Mark{c.cluster.ID, offsets}, nil
	case <-c.closing:
		return Mark{}, ErrClosed
	case <-ctx.Done():
		return Mark{}, ctx.Err()
	}
}

// Max returns a mark that has the later offset of the two for each shard. The other may be the zero Mark.
func (m Mark) Max(other Mark) Mark {
	if other.cluster != m.cluster {
		return m
	}
	offsets := make(clientcore.Mark, len(m.offsets))
	for i := range offsets {
		offsets[i] = max(m.offsets[i], other.offsets[i])
	}
	return Mark{m.cluster, offsets}
}

// Bytes returns the form of m that Cluster.ParseMark reads.
func (m Mark) Bytes() []byte {
	b := binary.LittleEndian.AppendUint64(nil, m.cluster)
	for _, offset := range m.offsets {
		b = binary.AppendUvarint(b, offset)
	}
	return b
}

// ParseMark returns ErrInvalid unless b is a mark of this cluster.
func (c Cluster) ParseMark(b []byte) (Mark, error) {
	if len(b) < 8 || binary.LittleEndian.Uint64(b) != c.ID {
		return Mark{}, invalid("the mark is not from this cluster")
	}
	b = b[8:]
	m := Mark{c.ID, make(clientcore.Mark, c.Shards)}
	for i := range m.offsets {
		offset, size := binary.Uvarint(b)
		if size <= 0 {
			return Mark{}, invalid("the mark is cut short")
		}
		m.offsets[i], b = offset, b[size:]
	}
	return m, nil
}

// keyMark returns the api.Write.KeyMark of a write to name, or nil if it has no mark.
func (c *Client) keyMark(name, key string, m *Mark) (*uint64, error) {
	switch {
	case m == nil:
		return nil, nil
	case key == "":
		return nil, invalid("a mark makes a call safe to repeat only together with an idempotency key")
	case m.cluster != c.cluster.ID:
		return nil, invalid("the mark is not from this cluster")
	}
	return new(m.offsets[c.cluster.ShardOf(name)]), nil
}
