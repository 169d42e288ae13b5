package client

import (
	"context"

	"github.com/harborline/tideline/api"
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
