package client

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// SaveCursor keeps a cursor in the cluster under a name, so that a consumer can go
// on after its own restart. The empty cursor deletes the name.
func (c *Client) SaveCursor(ctx context.Context, name string, cursor Cursor) (Ack, error) {
	if err := checkName("cursor", name); err != nil {
		return Ack{}, refused(err)
	}
	deadline, err := c.begin(ctx)
	if err == nil && cursor != "" {
		_, err = c.cluster.locate(cursor)
	}
	if err != nil {
		return Ack{}, refused(err)
	}
	// The field must not be nil even when it is empty, or it would not be sent.
	return c.ack(c.write(ctx, &api.Write{Name: name, Cursor: append([]byte{}, cursor...)}, deadline), 1)
}

// LoadCursor returns the cursor last saved under a name, or the empty cursor. It is
// linearizable.
func (c *Client) LoadCursor(ctx context.Context, name string) (Cursor, error) {
	if err := checkName("cursor", name); err != nil {
		return "", err
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return "", err
	}
	r := c.lookUp(ctx, deadline, &api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSOR, Name: name}})
	if r.Err != nil {
		return "", r.Err
	}
	return Cursor(r.Response.Cursor), nil
}

// SavedCursors returns every saved cursor, by name. It asks every shard, and fails
// if one doesn't answer.
func (c *Client) SavedCursors(ctx context.Context) (map[string]Cursor, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	lookup := &api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSORS}}
	results, err := c.awaitAll(ctx, c.cluster.Shards, func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(uint32(i), lookup, deadline, done)
	})
	if err != nil {
		return nil, err
	}
	cursors := make(map[string]Cursor)
	for _, r := range results {
		if r.Err != nil {
			return nil, r.Err
		}
		for name, cursor := range r.Response.Cursors {
			cursors[name] = Cursor(cursor)
		}
	}
	return cursors, nil
}
