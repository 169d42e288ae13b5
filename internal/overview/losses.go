package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// RebuildWarnings names the nodes that say that the epoch store is lost, although another
// node has a newer map or is silent. Such a node may have an old disk, whose voters have since been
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
	for _, addr := range slices.Sorted(maps.Keys(s.Silent)) {
		unknown := func(n *api.NodeStatus) bool {
			return slices.ContainsFunc(n.Losses, (*api.Loss).GetEpochStore) && !IsMember(n, addr)
		}
		if slices.ContainsFunc(s.Nodes, unknown) {
			found = append(found, addr+" doesn't answer, and may have an epoch store that works: start it, or mend the network, before you accept any loss."+
				" Leave it out of --addr only if it was removed from the cluster")
		}
	}
	return found
}

// RebuildRefusal says why no loss may be accepted for now, or returns "".
func RebuildRefusal(s client.Status) string {
	if warnings := RebuildWarnings(s); len(warnings) > 0 {
		return warnings[0]
	}
	for _, n := range s.Nodes {
		if len(n.RebuildAwaits) > 0 {
			return fmt.Sprintf("%s gets no answer from %s, which may have a newer map: start that, with an empty disk if its own is gone, or mend the network",
				n.Address, strings.Join(n.RebuildAwaits, " or "))
		}
	}
	return ""
}
