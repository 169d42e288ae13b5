package overview

import (
	"errors"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// VouchableWait returns the absent nodes that others wait for, and would go on
// without if an operator vouched for their disks.
func VouchableWait(s client.Status) (absent []string) {
	for _, n := range s.Nodes {
		absent = append(absent, n.VouchableWait...)
	}
	slices.Sort(absent)
	return slices.DeleteFunc(slices.Compact(absent), func(addr string) bool { return IsRunningMember(s, addr) || isOutside(s, addr) })
}

// CutOff returns the members that answered, but that some other member can't reach.
// Nobody should vouch then, since a node that is cut off wouldn't learn that the rest go on.
func CutOff(s client.Status) (addrs []string) {
	for _, n := range s.Nodes {
		for _, m := range n.Members {
			if !m.Reachable && IsRunningMember(s, m.Address) {
				addrs = append(addrs, m.Address)
			}
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// IsRunningMember reports whether the node at addr answered, as a member of a cluster.
func IsRunningMember(s client.Status, addr string) bool {
	return slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.Address == addr && len(n.Members) > 0 })
}

// isOutside reports whether the member that the map has at addr is running with its disk, but
// waits to move or is in another history. Nobody should give that disk up.
func isOutside(s client.Status, addr string) bool {
	return errors.Is(s.Silent[addr], clientcore.ErrOtherHistory) ||
		slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.MovedFrom == addr })
}

// HasLeader reports whether any node knows a leader of the epoch store. Without one,
// no member can be removed.
func HasLeader(s client.Status) bool {
	return slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.Leader != "" })
}

// Absent returns the members that didn't answer.
func Absent(s client.Status) (addrs []string) {
	for _, m := range Newest(s).Members {
		if !slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.Address == m.Address }) {
			addrs = append(addrs, m.Address)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// absenceProblems advises on the members that don't answer, with what ends an outage first.
func absenceProblems(s client.Status) (found []*api.Problem) {
	if awaited := VouchableWait(s); len(awaited) > 0 && len(CutOff(s)) == 0 {
		found = append(found, api.ProblemShardsDown.Newf("the cluster is waiting for %s, because nodes that have restarted can't prove that their disks are up to date:"+
			" if it can't be started soon, run `tideline vouch`, which says what that risks", strings.Join(awaited, " and ")))
	}
	absent := Absent(s)
	for _, addr := range absent {
		switch {
		case isOutside(s, addr):
			found = append(found, api.ProblemNodeAbsent.New(addr+" takes no part, but its disk is running, at another address or in another history: keep that disk, which may have last copies"))
		case len(absent) > 1:
			found = append(found, api.ProblemNodeAbsent.New(addr+" doesn't answer: start it again with its own disk, or mend the network"))
		case HasLeader(s):
			found = append(found, api.ProblemNodeAbsent.Newf("%s doesn't answer: start it again or, if it is gone for good, run `tideline node remove %[1]s`", addr))
		default:
			found = append(found, api.ProblemNodeAbsent.New(addr+" doesn't answer: start it again, with an empty disk if its own is gone"))
		}
	}
	if len(absent) > 1 {
		found = append(found, api.ProblemNodeAbsent.Newf("%d nodes are absent, and may be merely cut off. An empty disk or a removal declares a node's disk lost,"+
			" and two lost disks can lose acknowledged writes: give up on one at most, and wait for repair before the next", len(absent)))
	}
	return found
}
