package overview

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// verdicts returns the leader's opinion of each member. The leader hears a majority of the
// voters, whereas a node that is or was cut off blames all the others. If the leader didn't
// answer, a node that follows it stands in.
func verdicts(s client.Status) []*api.MemberStatus {
	newest := Newest(s)
	if newest.Leader == "" {
		return nil
	}
	for _, n := range s.Nodes {
		if n.Address == newest.Leader && n.Leader == n.Address {
			return n.Members
		}
	}
	return newest.Members
}

func wholeSeconds(ms uint64) time.Duration {
	return (time.Duration(ms)*time.Millisecond + time.Second - 1).Truncate(time.Second)
}

// Health describes how a node is doing, in a few words.
func Health(n *api.NodeSummary) string {
	switch {
	case n.Fault != "":
		return fmt.Sprintf("%s for %v", n.Fault, wholeSeconds(n.FaultMs))
	case !n.Up:
		return ""
	case n.ProbationMs > 0:
		return fmt.Sprintf("on probation, %v left", wholeSeconds(n.ProbationMs))
	}
	return "well"
}

// nodeProblems names the running nodes that have a fault, or copies to catch up on.
func nodeProblems(nodes []*api.NodeSummary) (found []*api.Problem) {
	for _, n := range nodes {
		if n.Up && n.Fault != "" {
			found = append(found, api.ProblemNodeFault.New(faultProblem(n)))
		}
		if n.RepairShards > 0 || n.RepairBacklog > 0 {
			found = append(found, api.ProblemRepairing.New(repairProblem(n)))
		}
	}
	return found
}

func faultProblem(n *api.NodeSummary) string {
	outcome := "its shards stay, because moving them wouldn't help or the cluster can't spare the node"
	switch {
	case n.Relieved && n.Writes > 0:
		outcome = fmt.Sprintf("other nodes take over its shards until it is well again, but it still writes %d", n.Writes)
	case n.Relieved:
		outcome = "other nodes write its shards until it is well again"
	}
	return fmt.Sprintf("%s has a fault (%s): %s", n.Address, Health(n), outcome)
}

// repairProblem leaves out a count of 0 records: a node may lack a checkpoint,
// or not yet know how many records it has missed.
func repairProblem(n *api.NodeSummary) string {
	left := fmt.Sprintf("%d shards", n.RepairShards)
	if n.RepairBacklog > 0 {
		left += fmt.Sprintf(", with %d records left to copy", n.RepairBacklog) + repairProgress(n)
	}
	return fmt.Sprintf("%s is catching up on %s: don't wipe or remove another node until it is done", n.Address, left)
}

var repairLimits = map[string]string{
	api.RepairLimitPeers:   "limited by its peers or the links to them",
	api.RepairLimitDisk:    "limited by its disk",
	api.RepairLimitAppends: "giving way to appends",
	api.RepairLimitRate:    "limited by --repair-rate",
	api.RepairLimitRoom:    "waiting for room",
}

// repairProgress says in brackets how fast a node copies, and why no faster. It is empty for a node of release 0.4.0.
func repairProgress(n *api.NodeSummary) string {
	limit := cmp.Or(repairLimits[n.RepairLimitedBy], n.RepairLimitedBy)
	switch {
	case limit == "":
		return ""
	case n.RepairLeftMs == 0:
		return fmt.Sprintf(" (%s)", limit)
	}
	return fmt.Sprintf(" (%.2f MiB/s, %s, about %v left)", float64(n.RepairBytesPerSecond)/(1<<20), limit, wholeSeconds(n.RepairLeftMs))
}

// overloadProblems takes the word of two nodes, because one whose own network
// is slow finds all the others late.
func overloadProblems(s client.Status) []string {
	var witnesses []string
	for _, n := range s.Nodes {
		if n.Overloaded {
			witnesses = append(witnesses, n.Address)
		}
	}
	if len(witnesses) < 2 {
		return nil
	}
	return []string{fmt.Sprintf("the cluster is overloaded: %s find most of their peers short of CPU, network or disk time, so requests wait longer."+
		" Moving shards wouldn't help: lower the load, or add cores, faster disks or nodes", someOf(witnesses))}
}
