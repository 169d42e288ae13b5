package overview

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// splitProblems names the nodes that go by another cluster's map, or by another history's.
// Each side may be well by itself, and the rest of the account is of one side only.
func splitProblems(s client.Status) []string {
	others := Apart(s)
	if len(others) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the nodes that were asked are not all of one cluster: %s is apart from %s. Check --addr, and stop any node that was removed."+
		" If the cluster has split, stop the clients, and ask each side for its status", Newest(s).Address, someOf(others))}
}

// Apart returns the nodes that answered, but are not on the side of the newest map.
func Apart(s client.Status) (others []string) {
	newest := Newest(s)
	for _, n := range s.Nodes {
		if hasMap(n) && (!sharesHistory(n, newest) || !IsMember(newest, n.Address)) {
			others = append(others, n.Address)
		}
	}
	// Once a client knows one cluster, the nodes of another refuse it.
	for addr, why := range s.Silent {
		if errors.Is(why, client.ErrInvalid) && !IsMember(newest, addr) || errors.Is(why, clientcore.ErrOtherHistory) {
			others = append(others, addr)
		}
	}
	slices.Sort(others)
	return others
}

func hasMap(n *api.NodeStatus) bool { return len(n.Members) > 0 }

func sharesHistory(a, b *api.NodeStatus) bool {
	return a.Cluster == b.Cluster && a.History == b.History
}
