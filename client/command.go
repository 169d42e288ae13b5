package client

import (
	"bytes"
	"context"

	"github.com/harborline/tideline/api"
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
	return c.ack(c.write(ctx, w, c.now(), deadline), 1)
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
