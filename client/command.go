package client

import (
	"bytes"
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// Command makes a write that the nodes' table of operations has, and this package has no method for.
// name decides its shard and the right that it needs, and args are for the operation's state machine.
// Like any write, it takes effect at most once.
func (c *Client) Command(ctx context.Context, operation, name string, args []byte) (Ack, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return Ack{}, refused(err)
	}
	w := &api.Write{Name: name, Command: &api.Command{Operation: operation, Args: bytes.Clone(args)}}
	return c.ack(c.replace(ctx, clientcore.Replacing(w), c.now(), deadline), 1)
}

// Query is Command for a look-up. It is linearizable.
func (c *Client) Query(ctx context.Context, operation, name string, args []byte) ([]byte, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	r := c.lookUp(ctx, deadline, &api.Lookup{Filter: &api.Filter{Name: name}, Command: &api.Command{Operation: operation, Args: bytes.Clone(args)}})
	return r.Response.GetResult(), r.Err
}

// WatchState watches a name in a state machine that this package has no method for, or with byPrefix
// every name that starts with it. Each Snapshot and Resync has State, and each change is a Changed.
func (c *Client) WatchState(ctx context.Context, machine, name string, byPrefix bool, o WatchOptions) (*Watcher, error) {
	filter := &api.Filter{Kind: api.Filter_STATE, Machine: machine, Name: name}
	if byPrefix {
		filter.Kind = api.Filter_STATE_PREFIX
	}
	return c.watch(ctx, filter, 0, o)
}

// queryShard is Query for a shard that the name doesn't decide.
func (c *Client) queryShard(ctx context.Context, shard uint32, operation, name string, args []byte) ([]byte, error) {
	r := c.lookUpIn(ctx, shard, operation, name, args)
	return r.Response.GetResult(), r.Err
}

func (c *Client) lookUpIn(ctx context.Context, shard uint32, operation, name string, args []byte) clientcore.Result {
	lookup := &api.Lookup{Filter: &api.Filter{Name: name}, Command: &api.Command{Operation: operation, Args: args}, IncludeUnsure: c.origin.Mending}
	return c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(shard, lookup, deadline, done)
	})
}

// commandShard is the same for Command.
func (c *Client) commandShard(ctx context.Context, shard uint32, operation, name string, args []byte) error {
	w := &api.Write{Name: name, Command: &api.Command{Operation: operation, Args: args}}
	if operation == api.OpDiscardParked || operation == api.OpRetryParked {
		c.origin.Relay(clientcore.Replacing(w))
	}
	relayed := w.Relayed
	r := c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return c.session.WriteTo(shard, w, deadline, done)
	})
	if relayed {
		return withSeenAdvice(r)
	}
	return r.Err
}

func (c *Client) callShard(ctx context.Context, shard uint32, start func(time.Duration, func(clientcore.Result)) clientcore.Op) clientcore.Result {
	deadline, err := c.begin(ctx)
	if err == nil {
		err = c.checkShard(shard)
	}
	if err != nil {
		return clientcore.Result{Err: err}
	}
	return c.await(ctx, func(done func(clientcore.Result)) clientcore.Op { return start(deadline, done) })
}

func marshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := m.MarshalVT() // It can't fail.
	return encoded
}
