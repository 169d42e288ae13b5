package overview

import (
	"fmt"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

// spellingProblems names the members whose zone looks like another spelling of an earlier one's.
// Placement takes the two for different zones, and so could keep all of a shard's copies in one.
func spellingProblems(view *api.NodeStatus) (found []string) {
	first := make(map[string]*api.MemberStatus)
	for _, m := range view.Members {
		key := strings.ToLower(strings.Trim(input.Trim(m.Zone), `"'`))
		switch other := first[key]; {
		case other == nil:
			first[key] = m
		case other.Zone != m.Zone:
			found = append(found, fmt.Sprintf("%s is in zone %q and %s in %q, which count as two zones: give their nodes the same --zone, or clearly different ones",
				other.Address, other.Zone, m.Address, m.Zone))
		}
	}
	return found
}
