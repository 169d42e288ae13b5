package client

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// ClaimArchive says that no other copy of the cluster needs its archive, and so ends the hold that a node's status
// shows, if any. The cluster then deletes what has expired or been removed, unless the archive has another history's
// objects. It fails with ErrConflict if another hold has begun since. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) ClaimArchive(ctx context.Context, node *api.NodeStatus) error {
	hold := node.GetArchive().GetHold()
	if hold == 0 {
		return nil
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{ClaimArchive: hold}).Err
}

// FinishArchive stops all writes but the registry's, which then fail with ErrReadOnly, and has the cluster upload the rest
// of its records. It returns once writes are being stopped. When a later status has that finish and says Finished, a
// restore from the archive has every acknowledged write and ends in no loss. It takes the status of a node that has an archive, and
// fails with ErrConflict if writes have been stopped and resumed since. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) FinishArchive(ctx context.Context, node *api.NodeStatus) (finish uint64, _ error) {
	r := c.askOne(ctx, c.deadline(ctx), node.GetAddress(), &api.Admin{FinishArchive: new(node.GetArchive().GetFinish())})
	return r.Response.GetRevision(), r.Err
}

// ResumeWrites undoes the FinishArchive that a node's status shows, if any. Writes are taken again once the archive
// says that it is no longer finished, which clears WritesStopped in the status. It fails with ErrConflict if
// writes have been stopped again since. After ErrOutcomeUnknown it is safe to repeat.
func (c *Client) ResumeWrites(ctx context.Context, node *api.NodeStatus) error {
	return c.askOne(ctx, c.deadline(ctx), node.GetAddress(), &api.Admin{ResumeWrites: new(node.GetArchive().GetFinish())}).Err
}

// ErrReadOnly means that FinishArchive has stopped the writes. It also matches ErrFull.
var ErrReadOnly = clientcore.ErrReadOnly
