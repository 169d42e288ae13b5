package operator

import (
	"context"

	"github.com/harborline/tideline/api"
)

// SwapHomes has two shards exchange the homes that a node's status lists for them. It returns when the cluster has
// agreed to that, not when the new homes have copied the history. It fails with ErrConflict if the homes have changed.
func (op *Operator) SwapHomes(ctx context.Context, node *api.NodeStatus, a, b uint32) error {
	var swap []*api.ShardStatus
	for _, shard := range []uint32{a, b} {
		if int(shard) >= len(node.GetShards()) {
			return invalid("the status of %q has no shard %d", node.GetAddress(), shard)
		}
		swap = append(swap, &api.ShardStatus{Shard: shard, Homes: node.Shards[shard].Homes})
	}
	return op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.Address, &api.Admin{SwapHomes: swap}).Err
}
