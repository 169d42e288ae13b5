package client

import (
	"context"
	"encoding/binary"
	"slices"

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

// ConfirmRecovery says that the namespaces are right after the recovery that a node's status shows as unconfirmed, if any.
// Until then no event ages out, or is dropped for a quota or --max-bytes. It fails with ErrConflict if there has been
// another recovery since. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) ConfirmRecovery(ctx context.Context, node *api.NodeStatus) error {
	if node.GetUnconfirmedRecovery() == 0 {
		return nil
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ConfirmRecovery: node.UnconfirmedRecovery}).Err
}
