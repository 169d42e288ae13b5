package test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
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
	asked, first := time.Now(), c.start("status", "--check", "--shards")
	if first.wait() == 0 {
		return
	}
	status := first.finish(1)[0]
	for _, found := range status.Findings {
		if !slices.ContainsFunc(ofStalls, func(kind api.ProblemKind) bool { return kind.Name == found.Kind }) || strings.Contains(found.Text, "accept-loss") {
			c.t.Fatalf("no stall explains %+v", found)
		}
	}
	if !onlyShortOfReplicas(status, c.movedHomeAround(asked)) {
		c.expectStall(asked, status.Problems)
	}
	eventually(c.t, fmt.Sprint("status passes, after ", status.Problems), func() bool { return c.start("status", "--check").wait() == 0 })
}

// A shardLine is what `status --shards` says of one.
type shardLine struct {
	Shard           uint32
	Serving, Moving bool
	InSync          []string `json:"in_sync"`
}

// onlyShortOfReplicas reports whether a status lists no problem but that some of these shards are short of replicas.
func onlyShortOfReplicas(status line, excused []string) bool {
	short := 0
	for _, s := range status.ShardList {
		// One that serves in an epoch that has just begun is not yet counted, nor one whose new writer has yet to hear.
		if len(s.InSync) >= shardmap.Copies || s.Moving && (s.Serving || len(s.InSync) == 0) {
			continue
		}
		if short++; !slices.Contains(excused, fmt.Sprint(s.Shard)) {
			return false
		}
	}
	return len(status.Findings) == 1 && status.Findings[0].Kind == api.ProblemShortOfReplicas.Name &&
		strings.HasPrefix(status.Findings[0].Text, fmt.Sprint(short, " of "))
}

// movedHomeAround returns the shards that got new replicas between a time and now, give or take a second. Until those take records, a shard is truly short.
func (c cluster) movedHomeAround(asked time.Time) (shards []string) {
	time.Sleep(time.Second)
	for _, n := range c.Nodes() {
		log, _ := os.ReadFile(n.Log) // One that never started has none.
		shards = append(shards, movedHomeSince(string(log), asked.Add(-time.Second))...)
	}
	return shards
}

var loggedMoveHome = regexp.MustCompile(`time=(\S+) .*reason="\w+ moving home".* shards="?\[([\d ]+)\]`)

func movedHomeSince(log string, since time.Time) (shards []string) {
	for _, move := range loggedMoveHome.FindAllStringSubmatch(log, -1) {
		if at, _ := time.Parse(time.RFC3339, move[1]); at.After(since) {
			shards = append(shards, strings.Fields(move[2])...)
		}
	}
	return shards
}

func TestAMoveHomeExcusesOnlyItsOwnShard(t *testing.T) {
	var status line
	check(t, json.Unmarshal([]byte(`{"findings": [{"kind": "`+api.ProblemShortOfReplicas.Name+`", "text": "1 of 2 shards"}], "shard_list": [
		{"shard": 0, "serving": true, "in_sync": ["a", "b", "c"]}, {"shard": 1, "serving": true, "in_sync": ["a", "b"]}]}`), &status))
	for _, moved := range [][]int{{0}, {1}, {0, 1}, {0, 11}} {
		var log strings.Builder
		before := time.Now().Add(-time.Hour)
		slog.New(slog.NewTextHandler(&log, nil)).Info("ended epochs", "reason", shardmap.ReplicaMovingHome.String(), "shards", moved)
		if got := onlyShortOfReplicas(status, movedHomeSince(log.String(), before)); got != slices.Contains(moved, 1) {
			t.Errorf("a move of %v excuses shard 1: %v", moved, got)
		}
		if onlyShortOfReplicas(status, movedHomeSince(log.String(), time.Now().Add(time.Hour))) {
			t.Errorf("an old move of %v excuses shard 1", moved)
		}
	}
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
