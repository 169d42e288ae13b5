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
	byShard, err := eachShard(ctx, c, c.unsureTrimsIn)
	return slices.Concat(byShard...), err
}

func (c *Client) unsureTrimsIn(ctx context.Context, shard uint32) (trims []UnsureTrim, err error) {
	for from := uint64(0); ; {
		r := c.lookUpIn(ctx, shard, api.OpUnsureTrims, "", binary.AppendUvarint(nil, from))
		if r.Err != nil {
			return nil, r.Err
		}
		for _, e := range r.Response.Entries {
			before, _ := binary.Uvarint(e.Data) // Only a deletion reaches past its own record.
			trims = append(trims, UnsureTrim{e.Name, before > e.Offset, c.logCursor(shard, r.Response.History, before)})
		}
		if from = r.Response.Revision; from == 0 {
			return trims, nil
		}
	}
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
	if node.GetClusterVersion() < uint32(api.ClusterVersionCertain) {
		return nil
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmState: node.MapVersion}).Err
}

// ConfirmLocks lets shards grant locks again, after the losses that a node's status knows of. It first waits for
// longestTTL, which must be that of any lock or group member, so that the holders of lost ones have stopped.
func (c *Client) ConfirmLocks(ctx context.Context, node *api.NodeStatus, longestTTL time.Duration) error {
	if node.GetClusterVersion() < uint32(api.ClusterVersionCertain) {
		return nil
	}
	if err := outwaitLocks(ctx, longestTTL); err != nil {
		return err
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmLocks: node.MapVersion}).Err
}

// ConfirmLeftOut ends the problem records_left_out, for each `tideline vouch` that a node's status knows of.
func (c *Client) ConfirmLeftOut(ctx context.Context, node *api.NodeStatus) error {
	return c.askOne(ctx, c.deadline(ctx), node.GetAddress(), &api.Admin{ConfirmLeftOut: node.GetMapVersion()}).Err
}
