package operator

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// An UnsureTrim is a trim or a deletion that a recovery has left out, since it may never have been committed.
type UnsureTrim struct {
	Stream   string
	Deletion bool
	// Before is the cursor with which TrimStream removes the same events, and none that have come since.
	Before client.Cursor
}

// UnsureTrims returns those that have not been repeated, for as long as their records are retained. It asks every shard.
func (op *Operator) UnsureTrims(ctx context.Context) ([]UnsureTrim, error) {
	return listUnsure(ctx, op, api.OpUnsureTrims, func(shard uint32, page *api.Response, e *api.Entry) UnsureTrim {
		before, _ := binary.Uvarint(e.Data) // Only a deletion reaches past its own record.
		return UnsureTrim{e.Name, before > e.Offset, op.calls.LogCursor(shard, page.CursorHistory(), before)}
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
func (op *Operator) UnsureChanges(ctx context.Context) ([]UnsureChange, error) {
	return listUnsure(ctx, op, api.OpUnsureChanges, func(_ uint32, _ *api.Response, e *api.Entry) UnsureChange {
		return UnsureChange{api.UnsureChange(e.Data[0]), e.Name, string(e.Data[1:])}
	})
}

func listUnsure[T any](ctx context.Context, op *Operator, operation string, convert func(shard uint32, page *api.Response, e *api.Entry) T) ([]T, error) {
	ctx, cancel := op.calls.Bound(ctx)
	defer cancel()
	byShard, err := eachShard(ctx, op, func(ctx context.Context, shard uint32) (found []T, err error) {
		for from := uint64(0); ; {
			r := op.calls.LookUpIn(ctx, shard, operation, "", binary.AppendUvarint(nil, from))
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
func (op *Operator) ConfirmRecovery(ctx context.Context, node *api.NodeStatus) error {
	if node.GetUnconfirmedRecovery() != 0 {
		if r := op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.Address, &api.Admin{ConfirmRecovery: node.UnconfirmedRecovery}); r.Err != nil {
			return r.Err
		}
	}
	return op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.Address, &api.Admin{ConfirmState: node.MapVersion}).Err
}

// ConfirmLocks lets shards grant locks again, after the losses that a node's status knows of. It first waits for
// longestTTL, which must be that of any lock or group member, so that the holders of lost ones have stopped.
func (op *Operator) ConfirmLocks(ctx context.Context, node *api.NodeStatus, longestTTL time.Duration) error {
	if err := outwaitLocks(ctx, longestTTL); err != nil {
		return err
	}
	return op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.Address, &api.Admin{ConfirmLocks: node.MapVersion}).Err
}

// ConfirmLeftOut ends the problem records_left_out, for each `tideline vouch` that a node's status knows of.
func (op *Operator) ConfirmLeftOut(ctx context.Context, node *api.NodeStatus) error {
	return op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.GetAddress(), &api.Admin{ConfirmLeftOut: node.GetMapVersion()}).Err
}
