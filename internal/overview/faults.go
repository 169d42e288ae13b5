package overview

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
)

// noteVerdict adds one node's verdict on a member to its summary. The longest fault is kept.
func noteVerdict(n *api.NodeSummary, m *api.MemberStatus) {
	if m.Fault != "" && (n.Fault == "" || m.FaultMs > n.FaultMs) {
		n.Fault, n.FaultMs, n.Relieved = m.Fault, m.FaultMs, m.Relieved
	}
	n.ProbationMs = max(n.ProbationMs, m.ProbationMs)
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

func faultProblem(n *api.NodeSummary) string {
	outcome := "it keeps its shards, because too few other nodes could take them"
	if n.Relieved {
		outcome = "other nodes take its shards until it is well again"
	}
	return fmt.Sprintf("%s has a fault (%s): %s", n.Address, Health(n), outcome)
}
