package test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A busy machine stalls nodes, and status rightly reports that. This file says what a stall excuses.

// ofStalls are the problems that a stall can cause.
var ofStalls = []api.ProblemKind{
	api.ProblemNodeAbsent, api.ProblemNotReady, api.ProblemNodeFault, api.ProblemLinkBroken, api.ProblemOverloaded, api.ProblemExpiryHeld,
	api.ProblemNoQuorum, api.ProblemShardsDown, api.ProblemShortOfReplicas, api.ProblemRepairing, api.ProblemMapBehind,
}

// expectCheckToPass wants `status --check` to pass at once, unless a stall or a shard's move home explains all that it lists.
func (c cluster) expectCheckToPass() {
	c.t.Helper()
	asked, first := time.Now(), c.start("status", "--check")
	if first.wait() == 0 {
		return
	}
	status := first.finish(1)[0]
	for _, found := range status.Findings {
		if !slices.ContainsFunc(ofStalls, func(kind api.ProblemKind) bool { return kind.Name == found.Kind }) || strings.Contains(found.Text, "accept-loss") {
			c.t.Fatalf("no stall explains %+v", found)
		}
	}
	if len(status.Findings) != 1 || status.Findings[0].Kind != api.ProblemShortOfReplicas.Name || !c.movedHomeAround(asked) {
		c.expectStall(asked, status.Problems)
	}
	eventually(c.t, fmt.Sprint("status passes, after ", status.Problems), func() bool { return c.start("status", "--check").wait() == 0 })
}

var loggedMoveHome = regexp.MustCompile(`time=(\S+) .*reason="\w+ moving home"`)

// movedHomeAround reports whether a shard got new replicas between a time and now, give or take a second. Until they take records, it is truly short.
func (c cluster) movedHomeAround(asked time.Time) bool {
	time.Sleep(time.Second)
	return slices.ContainsFunc(c.Nodes(), func(n *localcluster.Node) bool {
		log, _ := os.ReadFile(n.Log) // One that never started has none.
		return slices.ContainsFunc(loggedMoveHome.FindAllStringSubmatch(string(log), -1), func(move []string) bool {
			at, _ := time.Parse(time.RFC3339, move[1])
			return asked.Sub(at) < time.Second
		})
	})
}

var loggedStall = regexp.MustCompile(`time=(\S+) .*msg=stalled .*\bfor=(\S+)`)

// expectStall fails unless a stall explains the answer to what was asked at a time. It must have begun by
// now, and be long enough for a suspicion. After one that is half as long, a node logs no such stall for 10 s.
func (c cluster) expectStall(asked time.Time, symptom any) {
	c.t.Helper()
	answered := time.Now()
	c.t.Log("only a stall excuses this:", symptom)
	eventually(c.t, fmt.Sprint("a stall explains ", symptom), func() bool {
		for _, n := range c.Nodes() {
			log, _ := os.ReadFile(n.Log) // One that never started has none.
			for _, stall := range loggedStall.FindAllStringSubmatch(string(log), -1) {
				ended, _ := time.Parse(time.RFC3339, stall[1])
				length, _ := time.ParseDuration(stall[2])
				if length >= timing.Suspicion/2 && ended.Add(-length).Before(answered) && asked.Sub(ended) < 10*time.Second+timing.Probation {
					return true
				}
			}
		}
		return false
	})
}
