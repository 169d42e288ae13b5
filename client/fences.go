package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// A Fence keeps a former holder of a lock from writing. A holder can be paused at any moment, so no
// check of its own is enough. A stream or a saved cursor keeps the latest Token of each Lock that it has
// taken, and refuses a write with an earlier one, with ErrFenced. A write without a fence is not checked.
type Fence struct {
	// Lock is any name that all of the lock's holders use.
	Lock string
	// Token rises from each holder to the next, as Lease.Incarnation does. It is never 0.
	Token uint64
}

// Fence returns the fence of a lease that is held as a lock. Its Lock is "SERVICE/INSTANCE"
// or, if that is too long for a name, its SHA-256 in hexadecimal.
func (l *Lease) Fence() Fence {
	lock := l.instance.Service + "/" + l.instance.Name
	if len(lock) > api.MaxNameBytes {
		lock = fmt.Sprintf("%x", sha256.Sum256([]byte(lock)))
	}
	return Fence{lock, l.instance.Incarnation}
}

// A KeptFence is a fence on one stream or saved cursor.
type KeptFence struct {
	// Name is the stream's or, with OfCursor, the saved cursor's.
	Name     string
	OfCursor bool
	Fence
}

// KeptFenceOf returns the fence in a message of the public service, or of a backup.
func KeptFenceOf(m *api.FenceRequest) KeptFence {
	return KeptFence{m.GetStream() + m.GetCursorName(), m.GetCursorName() != "", Fence{m.GetFence().GetLock(), m.GetFence().GetToken()}}
}

// Message is the inverse of KeptFenceOf.
func (f KeptFence) Message() *api.FenceRequest {
	m := &api.FenceRequest{Guards: &api.FenceRequest_Stream{Stream: f.Name}, Fence: &api.FencingToken{Lock: f.Lock, Token: f.Token}}
	if f.OfCursor {
		m.Guards = &api.FenceRequest_CursorName{CursorName: f.Name}
	}
	return m
}

// RaiseFence has a stream or a saved cursor take a token without a write. Once it returns, no earlier
// holder can write there, so a new holder calls it before it reads what the last one left.
func (c *Client) RaiseFence(ctx context.Context, f KeptFence) (Ack, error) {
	return c.changeFence(ctx, f, false)
}

// RemoveFence gives a fence's room back, after which any token is taken again. Nothing else
// removes one. It is refused with ErrFenced if the fence stands at a later token than f's.
// A call that fails never removes a fence that is raised or used after it has returned.
func (c *Client) RemoveFence(ctx context.Context, f KeptFence) (Ack, error) {
	return c.changeFence(ctx, f, true)
}

func (c *Client) changeFence(ctx context.Context, f KeptFence, remove bool) (Ack, error) {
	w, err := c.origin.FenceChange(f.Name, request.Fence(f.Fence), &api.FenceChange{OfCursor: f.OfCursor, Remove: remove})
	if err != nil {
		return Ack{}, refused(err)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Ack{}, refused(err)
	}
	return c.ack(c.replace(ctx, w, c.now(), deadline), 1)
}

// Fences returns the fences of the streams and saved cursors under a prefix, in order
// of name. It asks every shard, and fails if one doesn't answer.
func (c *Client) Fences(ctx context.Context, prefix string) (fences []KeptFence, _ error) {
	answers, err := c.lookUpEverywhere(ctx, &api.Filter{Kind: api.Filter_FENCES, Name: prefix})
	for _, answer := range answers {
		for _, f := range answer.Fences {
			fences = append(fences, KeptFence{f.Name, f.OfCursor, Fence{f.Fence.GetLock(), f.Fence.GetToken()}})
		}
	}
	slices.SortStableFunc(fences, func(a, b KeptFence) int { return cmp.Compare(a.Name, b.Name) })
	return fences, err
}

// lookUpEverywhere returns every shard's answer to a linearizable look-up, or an error.
func (c *Client) lookUpEverywhere(ctx context.Context, filter *api.Filter) ([]*api.Response, error) {
	return c.askEveryShard(ctx, &api.Lookup{Filter: filter})
}

func (c *Client) askEveryShard(ctx context.Context, lookup *api.Lookup) (answers []*api.Response, _ error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	results, err := c.awaitAll(ctx, c.cluster.Shards, func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(uint32(i), lookup, deadline, done)
	})
	for _, r := range results {
		if r.Err != nil {
			return nil, r.Err
		}
		answers = append(answers, r.Response)
	}
	return answers, err
}
