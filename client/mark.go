package client

import (
	"context"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// A Mark says how far every shard had got at some moment. It dates a write that may be
// sent again much later: see AppendOptions.Mark and Numbering.
type Mark struct{ mark request.Mark }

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
	m := request.Mark{Cluster: c.cluster.ID, Offsets: make(clientcore.Mark, c.cluster.Shards)}
	first, count := uint32(0), c.cluster.Shards
	if name != "" {
		first, count = c.cluster.ShardOf(name), 1
		m.Only = uint64(first) + 1
	}
	results, err := c.awaitAll(ctx, count, func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Reached(first+uint32(i), deadline, done)
	})
	for _, r := range results {
		if r.Err != nil {
			return Mark{}, r.Err
		}
		m.Offsets[r.Shard] = r.Response.Next
	}
	return Mark{m}, err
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
		return Mark{request.Mark{Cluster: c.cluster.ID, Offsets: offsets}}, nil
	case <-c.closing:
		return Mark{}, ErrClosed
	case <-ctx.Done():
		return Mark{}, ctx.Err()
	}
}

// Max returns a mark that has the later offset of the two for each shard. The other may be the zero Mark.
func (m Mark) Max(other Mark) Mark { return Mark{m.mark.Max(other.mark)} }

// Bytes returns the form of m that Cluster.ParseMark reads.
func (m Mark) Bytes() []byte { return m.mark.Bytes() }

// ParseMark returns ErrInvalid unless b is a mark of this cluster.
func (c Cluster) ParseMark(b []byte) (Mark, error) {
	m, err := c.fixed().ParseMark(b)
	return Mark{m}, err
}

// contents returns nil for no mark.
func (m *Mark) contents() *request.Mark {
	if m == nil {
		return nil
	}
	return &m.mark
}
