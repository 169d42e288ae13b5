package overview

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// Serves reports whether a load balancer should send a node traffic. A node that is copying
// history serves, since it reads what it lacks from its peers. So does one that outlasts the epoch
// store and still writes a shard, unlike one that is cut off or is rejoining after a restart.
func Serves(n *api.NodeStatus) bool {
	return n.Ready || n.Leader == "" && slices.ContainsFunc(n.Shards, (*api.ShardStatus).GetServing)
}

// Complete reports whether a rolling restart or replacement may go on from a node to the next.
func Complete(n *api.NodeStatus) bool { return n.Ready && n.Incomplete == "" }
