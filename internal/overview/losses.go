package overview

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// RebuildWarnings names the nodes that say that the epoch store is lost, although another
// node has a newer map. Such a node may have an old disk, whose voters have since been
// retired. If it can't reach the members that have joined since, it can't know that, and
// would rebuild a second store beside the one that works.
func RebuildWarnings(s client.Status) (found []string) {
	for _, n := range s.Nodes {
		newer := slices.IndexFunc(s.Nodes, func(other *api.NodeStatus) bool {
			return other.Cluster == n.Cluster && other.MapVersion > n.MapVersion
		})
		if newer >= 0 && slices.ContainsFunc(n.Losses, (*api.Loss).GetEpochStore) {
			found = append(found, fmt.Sprintf("%s says that the epoch store is lost, but %s has a newer map:"+
				" mend the network between them before you accept any loss", n.Address, s.Nodes[newer].Address))
		}
	}
	return found
}
