package client

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// An UnsureTrim is a trim or a deletion that a recovery has left out, since it may never have been committed.
type UnsureTrim struct {
	Stream   string
	Deletion bool
	// Before is the cursor with which TrimStream removes the same events, and none that have come since.
	Before Cursor
}

// UnsureTrims returns those that have not been repeated, for as long as their records are retained. It asks every shard.
func (c *Client) UnsureTrims(ctx context.Context) ([]UnsureTrim, error) {
	return listUnsure(ctx, c, api.OpUnsureTrims, func(shard uint32, page *api.Response, e *api.Entry) UnsureTrim {
		before, _ := binary.Uvarint(e.Data) // Only a deletion reaches past its own record.
		return UnsureTrim{e.Name, before > e.Offset, c.logCursor(shard, page.History, before)}
	})
}

// An UnsureChange is a change of a group or a fence that a recovery has left out, since it may never have been committed.
type UnsureChange struct {
	Kind api.UnsureChange
	// Name is that of the group, or of the fence's stream or saved cursor. Lock is set for a fence.
	Name, Lock string
}

// UnsureChanges returns those whose groups have not been reset or deleted since, or whose fences are still there,
// for as long as their records are retained. It asks every shard.
func (c *Client) UnsureChanges(ctx context.Context) ([]UnsureChange, error) {
	return listUnsure(ctx, c, api.OpUnsureChanges, func(_ uint32, _ *api.Response, e *api.Entry) UnsureChange {
		return UnsureChange{api.UnsureChange(e.Data[0]), e.Name, string(e.Data[1:])}
	})
}

func listUnsure[T any](ctx context.Context, c *Client, operation string, convert func(shard uint32, page *api.Response, e *api.Entry) T) ([]T, error) {
	byShard, err := eachShard(ctx, c, func(ctx context.Context, shard uint32) (found []T, err error) {
		for from := uint64(0); ; {
			r := c.lookUpIn(ctx, shard, operation, "", binary.AppendUvarint(nil, from))
			if r.Err != nil {
				return nil, r.Err
			}
			for _, e := range r.Response.Entries {
				found = append(found, convert(shard, r.Response, e))
			}
			if from = r.Response.Revision; from == 0 {
				return found, nil
			}
		}
	})
	return slices.Concat(byShard...), err
}

// ConfirmRecovery says that the namespaces and the state are right, after the recovery and the accepted losses that a node's
// status shows as unconfirmed, if any. Until then, state that may have gone back is answered with ErrLost. After a recovery
// no event ages out either, or is dropped for a quota or --max-bytes. It fails with ErrConflict if there has been
// another recovery since. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) ConfirmRecovery(ctx context.Context, node *api.NodeStatus) error {
	if node.GetUnconfirmedRecovery() != 0 {
		if r := c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmRecovery: node.UnconfirmedRecovery}); r.Err != nil {
			return r.Err
		}
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmState: node.MapVersion}).Err
}

// ConfirmLocks lets shards grant locks again, after the losses that a node's status knows of. It first waits for
// longestTTL, which must be that of any lock or group member, so that the holders of lost ones have stopped.
func (c *Client) ConfirmLocks(ctx context.Context, node *api.NodeStatus, longestTTL time.Duration) error {
	if err := outwaitLocks(ctx, longestTTL); err != nil {
		return err
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmLocks: node.MapVersion}).Err
}

// ConfirmLeftOut ends the problem records_left_out, for each `tideline vouch` that a node's status knows of.
func (c *Client) ConfirmLeftOut(ctx context.Context, node *api.NodeStatus) error {
	return c.askOne(ctx, c.deadline(ctx), node.GetAddress(), &api.Admin{ConfirmLeftOut: node.GetMapVersion()}).Err
}
