package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// A Producer appends for a caller that numbers its appends, and that may send those
// without an outcome again, through another Producer of any client. It is for proxies,
// such as a node's gRPC service: a client's own retries need none. The caller must follow
// the rules under PRODUCERS in api/tideline.proto.
type Producer struct {
	client *Client
	writes *clientcore.Producer
	// last is the last sequence that was taken, with any tag. The client's lock guards it, and abandoned.
	last      uint64
	abandoned bool
}

// A Numbering is what a producer's caller says about one append.
type Numbering struct {
	// Sequence must rise from each append of a Producer to the next.
	Sequence uint64
	// Floor is the lowest sequence that the caller may yet send again.
	Floor uint64
	// Mark is one that the caller had before it first sent this append, to anyone.
	Mark Mark
	// Resent says that it was sent before. It is then ErrRefused only if no attempt can take effect.
	Resent bool
}

// Producer returns a producer, which needs no closing. Its name is private to the token.
func (c *Client) Producer(name string) (*Producer, error) {
	if len(name) < api.MinProducerBytes || len(name) > api.MaxNameBytes {
		return nil, invalid("the producer has %d bytes: use %d to %d, such as a UUID", len(name), api.MinProducerBytes, api.MaxNameBytes)
	}
	// Every client must compute the same hash for ever, or a resent append would be stored twice.
	sum := sha256.Sum256([]byte(name))
	c.mu.Lock()
	defer c.mu.Unlock()
	return &Producer{client: c, writes: c.session.Producer(max(binary.LittleEndian.Uint64(sum[:]), 1))}, nil
}

// AppendAsync is Client.AppendAsyncWith for a numbered append, which takes no idempotency key and no ShedAfter.
func (p *Producer) AppendAsync(ctx context.Context, stream string, n Numbering, o AppendOptions, done func(Ack, error), events ...[]byte) error {
	if o.IdempotencyKey != "" {
		return refused(invalid("an append has a sequence or an idempotency key, and not both"))
	}
	if o.ShedAfter > 0 {
		return refused(invalid("a producer's appends always wait for their turn: leave ShedAfter out"))
	}
	if n.Sequence > api.MaxProducerSequence {
		return refused(invalid("a producer's sequences count from 1 to %d: go on under a new name", uint64(api.MaxProducerSequence)))
	}
	a, err := p.client.admit(ctx, stream, o, events)
	if err != nil {
		return request.Unsent(n.Resent, err)
	}
	a.done = done
	n.Sequence = clientcore.Tagged(n.Sequence, n.Mark.mark.Nonce, &a.write)
	if err := p.start(a, n); err != nil {
		p.client.pending.Release(a.weight)
		return request.Unsent(n.Resent, err)
	}
	return nil
}

// Abandon ends the appends under way with ErrClosed, and takes no more. Those that were sent may
// still be stored. It is for a caller that has left, and will send them through another client.
func (p *Producer) Abandon() {
	p.client.mu.Lock()
	defer p.client.unlock()
	p.abandoned = true
	p.writes.Abandon(ErrClosed)
}

var errMisnumbered = errors.New("a producer's sequences must rise from 1, and each needs a mark of this cluster")

func (p *Producer) start(a *admitted, n Numbering) error {
	c := p.client
	if err := c.lock(); err != nil {
		return err
	}
	defer c.unlock()
	if p.abandoned {
		return ErrClosed
	}
	if n.Sequence <= p.last || n.Mark.mark.Cluster != c.cluster.ID {
		return errMisnumbered
	}
	if !n.Resent { // To turn a resent append away would leave its outcome unknown.
		if err := c.session.AdmitWrite(&a.write); err != nil {
			return errors.Unwrap(err)
		}
	}
	p.last = n.Sequence
	numbering := clientcore.Numbering{Sequence: n.Sequence, Floor: n.Floor, Mark: n.Mark.mark.Offsets, Resent: n.Resent}
	p.writes.Write(&a.write, numbering, a.deadline, a.finish)
	return nil
}
