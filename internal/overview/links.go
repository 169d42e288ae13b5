package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/client"
)

// linkProblems names the running members that can't reach each other. Each broken link
// is listed once, under the end that has more of them, since the fault is likelier there.
func linkProblems(s client.Status) (found []string) {
	newest := Newest(s)
	running := make(map[string]bool)
	for _, n := range s.Nodes {
		running[n.Address] = len(n.Members) > 0 && IsMember(newest, n.Address)
	}
	broken := make(map[string]map[string]bool)
	add := func(from, to string) {
		if broken[from] == nil {
			broken[from] = make(map[string]bool)
		}
		broken[from][to] = true
	}
	for _, n := range s.Nodes {
		for _, m := range n.Members {
			if !m.Reachable && m.Address != n.Address && running[n.Address] && running[m.Address] {
				add(n.Address, m.Address)
				add(m.Address, n.Address)
			}
		}
	}

	worstFirst := func(a, b string) int { return cmp.Or(cmp.Compare(len(broken[b]), len(broken[a])), cmp.Compare(a, b)) }
	for _, addr := range slices.SortedFunc(maps.Keys(broken), worstFirst) {
		others := slices.Sorted(maps.Keys(broken[addr]))
		if len(others) == 0 {
			continue
		}
		found = append(found, fmt.Sprintf("%s is running, but has no working link to %s: check the network between them", addr, someOf(others)))
		for _, other := range others {
			delete(broken[other], addr)
		}
	}
	return found
}

// someOf lists a few addresses, and counts the rest.
func someOf(addrs []string) string {
	const listed = 3
	if len(addrs) <= listed {
		return strings.Join(addrs, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(addrs[:listed], ", "), len(addrs)-listed)
}
