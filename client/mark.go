package client

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/harborline/tideline/internal/clientcore"
)

// A Mark says how far every shard had got at some moment. It dates a write that may be
// sent again much later: see AppendOptions.Mark and Numbering.
type Mark struct {
	cluster uint64
	offsets clientcore.Mark
	// only is 1 more than the one shard that it is good for, or 0 if it is for all.
	only uint64
	// nonce tells it from every other mark, unless it is 0. See clientcore.Tagged.
	nonce uint64
}

// KeyMark returns a mark for calls with idempotency keys that are first sent in the next 20 s. It is
// good for one stream or service, and waits for that one's shard. For the empty name it is good for
// all of them, and fails unless every shard answers.
func (c *Client) KeyMark(ctx context.Context, name string) (Mark, error) {
	if name != "" {
		if err := checkName("stream or service", name); err != nil {
			return Mark{}, err
		}
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Mark{}, err
	}
	m, first, count := Mark{cluster: c.cluster.ID, offsets: make(clientcore.Mark, c.cluster.Shards)}, uint32(0), c.cluster.Shards
	if name != "" {
		first, count = c.cluster.ShardOf(name), 1
		m.only = uint64(first) + 1
	}
	results, err := c.awaitAll(ctx, count, func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Reached(first+uint32(i), deadline, done)
	})
	for _, r := range results {
		if r.Err != nil {
			return Mark{}, r.Err
		}
		m.offsets[r.Shard] = r.Response.Next
	}
	return m, err
}

// Mark returns a mark for a producer, which is at most api.MarkInterval old, or older for a shard
// that doesn't answer promptly. That may be too old for an idempotency key: use KeyMark.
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
		return Mark{cluster: c.cluster.ID, offsets: offsets}, nil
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
	later := Mark{cluster: m.cluster, offsets: offsets}
	if other.nonce != 0 {
		return later.Unique() // A producer can't go back to sequences without a tag.
	}
	return later
}

// Unique returns m with a random part. A producer's appends under it can't be taken for those of another producer
// of the same name. Every node must know api.ClusterVersion4, or a resent append could be stored twice.
func (m Mark) Unique() Mark {
	m.nonce = max(rand.Uint64(), 1)
	return m
}

// Bytes returns the form of m that Cluster.ParseMark reads.
func (m Mark) Bytes() []byte {
	b := binary.LittleEndian.AppendUint64(nil, m.cluster)
	for _, offset := range m.offsets {
		b = binary.AppendUvarint(b, offset)
	}
	if m.only != 0 || m.nonce != 0 {
		b = binary.AppendUvarint(b, m.only)
	}
	if m.nonce != 0 {
		b = binary.AppendUvarint(b, m.nonce)
	}
	return b
}

// ParseMark returns ErrInvalid unless b is a mark of this cluster.
func (c Cluster) ParseMark(b []byte) (Mark, error) {
	if len(b) < 8 || binary.LittleEndian.Uint64(b) != c.ID {
		return Mark{}, invalid("the mark is not from this cluster")
	}
	b = b[8:]
	m := Mark{cluster: c.ID, offsets: make(clientcore.Mark, c.Shards)}
	for i := range m.offsets {
		offset, size := binary.Uvarint(b)
		if size <= 0 {
			return Mark{}, invalid("the mark is cut short")
		}
		m.offsets[i], b = offset, b[size:]
	}
	only, size := binary.Uvarint(b) // Each is 0 if nothing is left.
	m.only = only
	m.nonce, _ = binary.Uvarint(b[max(size, 0):])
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
	case m.only != 0 && m.only != uint64(c.cluster.ShardOf(name))+1:
		return nil, invalid("the mark was taken for another name than %s: take one for this name, or for all", name)
	}
	return new(m.offsets[c.cluster.ShardOf(name)]), nil
}
