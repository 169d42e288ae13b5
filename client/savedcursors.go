package client

import (
	"context"

	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// SaveCursor keeps a cursor in the cluster under a name, so that a consumer can go
// on after its own restart. It replaces whatever is saved there, and the empty cursor
// deletes the name. A call that fails never undoes one that is made after it has returned.
func (c *Client) SaveCursor(ctx context.Context, name string, cursor Cursor) (Ack, error) {
	return c.SaveCursorWith(ctx, name, cursor, SaveOptions{})
}

// SaveOptions adjusts SaveCursorWith. The zero value is fine.
//
// Each keeps consumers that share a name from overwriting each other, and is off because all but
// one are then refused (journal/writes-say-what-they-replace.md, journal/fences.md).
type SaveOptions struct {
	// IfRevision, unless it is nil, refuses with ErrConflict unless the saved
	// cursor has this revision. That of an absent one is 0.
	IfRevision *uint64
	// OnlyForwards refuses with ErrConflict to move the cursor back or to another
	// shard, or to delete it. It is ignored with IfRevision.
	OnlyForwards bool
	// Fence, unless it is zero, refuses with ErrFenced once a later holder of its lock has saved the cursor.
	Fence Fence
}

// SaveCursorWith is SaveCursor with options.
func (c *Client) SaveCursorWith(ctx context.Context, name string, cursor Cursor, o SaveOptions) (Ack, error) {
	return c.store(ctx, "cursor", name, []byte(cursor), cursor != "", o)
}

// store gives a name a value, or deletes it if present is false. what is "key", or "cursor" for a value that must be one.
func (c *Client) store(ctx context.Context, what, name string, data []byte, present bool, o SaveOptions) (Ack, error) {
	w, err := c.origin.ValueChange(what, request.Value{
		Name: name, Data: data, Present: present, IfRevision: o.IfRevision, OnlyForwards: o.OnlyForwards, Fence: request.Fence(o.Fence),
	})
	if err != nil {
		return Ack{}, refused(err)
	}
	deadline, err := c.begin(ctx)
	if err == nil && present && what == "cursor" {
		_, err = c.cluster.locate(Cursor(data))
	}
	if err != nil {
		return Ack{}, refused(err)
	}
	return c.replaceAck(c.replace(ctx, w, c.now(), deadline), present)
}

// LoadCursor returns the cursor last saved under a name, or the empty cursor. It is linearizable.
// If a recovery has left it unsure, a watch from it begins with a Resync, and a read fails with a GapError. Both go on at the saved place.
func (c *Client) LoadCursor(ctx context.Context, name string) (Cursor, error) {
	cursor, _, err := c.LoadCursorRevision(ctx, name)
	return cursor, err
}

// LoadCursorRevision is LoadCursor, and also returns the revision for SaveOptions.IfRevision.
func (c *Client) LoadCursorRevision(ctx context.Context, name string) (Cursor, uint64, error) {
	v, err := c.LoadCursorValue(ctx, name)
	return v.cursor(), v.Revision, err
}

// cursor returns the value as a cursor, which asks for a resync if it is unsure.
func (v Value) cursor() Cursor {
	if p, bad := place.Parse(string(v.Data)); v.Unsure && bad == nil {
		p.Source, p.Missed = place.AnySource, place.MissedEvents // As a RestoredCursor has them.
		return Cursor(p.String())
	}
	return Cursor(v.Data)
}

// LoadCursorValue is LoadCursor, but returns the cursor exactly as it was saved, in a Value that says if it is unsure.
func (c *Client) LoadCursorValue(ctx context.Context, name string) (Value, error) {
	if err := checkName("cursor", name); err != nil {
		return Value{}, err
	}
	return c.load(ctx, name)
}

// SavedCursors returns every saved cursor, and every other value, by name. It asks every shard, and fails
// if one doesn't answer. An unsure cursor is as LoadCursor returns it.
func (c *Client) SavedCursors(ctx context.Context) (map[string]Cursor, error) {
	values, err := c.Values(ctx, "")
	if err != nil {
		return nil, err
	}
	cursors := make(map[string]Cursor, len(values))
	for _, v := range values {
		cursors[v.Key] = v.cursor()
	}
	return cursors, nil
}
