package placement

import (
	"fmt"
	"testing"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

var (
	excluded = health.Verdict{Excluded: true, Relieved: true}
	kinds    = map[rune]Node{
		'.': {Verdict: health.Verdict{Share: 1}},
		'b': {Verdict: health.Verdict{}, Boot: 2},                          // It has restarted.
		'd': {Verdict: excluded, Fault: health.Silent},                     // Dead.
		'u': {Verdict: excluded},                                           // Unreachable, but only from here.
		'f': {Verdict: excluded, Fault: health.Full},                       // Full.
		'q': {Verdict: excluded, Stopping: true},                           // Quitting.
		's': {Verdict: health.Verdict{Relieved: true}, Fault: health.Slow}, // Slow.
		'k': {Fault: health.Slow},                                          // Slow, but it can't be spared.
		'p': {},                                                            // On probation.
		'P': {Verdict: health.Verdict{Flapping: true}},                     // On probation again.
	}
)

// cluster returns self's view of nodes numbered from 1, one for each letter.
func cluster(self shardmap.NodeID, nodes string) *Cluster {
	c := &Cluster{Self: self, Linked: func(_, _ shardmap.NodeID) bool { return true }}
	for i, kind := range nodes {
		n := kinds[kind]
		n.ID, n.Boot = shardmap.NodeID(i+1), max(n.Boot, 1)
		c.Nodes = append(c.Nodes, n)
	}
	return c
}

// shard returns self's view of a shard whose homes are 1, 2 and 3, with these replicas.
func shard(self shardmap.NodeID, replicas string) Shard {
	open := shardmap.Segment{Epoch: 1}
	for _, digit := range replicas {
		open.Replicas = append(open.Replicas, shardmap.Replica{Node: shardmap.NodeID(digit - '0'), Boot: 1})
	}
	return Shard{
		Shard:   &shardmap.Shard{Homes: []shardmap.NodeID{1, 2, 3}, Segments: []shardmap.Segment{open}},
		Writing: open.Writer().Node == self, Followers: [2]Follower{{Ready: true}, {Ready: true}},
	}
}

func TestReview(t *testing.T) {
	later := func(reason shardmap.Reason, writer shardmap.NodeID) Change {
		return Change{Reason: reason, Writer: writer, Wait: timing.ReplaceAfter, Paced: true}
	}
	for _, test := range []struct {
		name            string
		self            shardmap.NodeID
		nodes, replicas string
		leftBehind      bool
		want            Change
	}{
		{name: "all well", self: 1, nodes: "....", replicas: "123"},
		{name: "a dead writer, to the second home", self: 2, nodes: "d...", replicas: "132", want: Change{Reason: shardmap.WriterUnreachable}},
		{name: "and to the third", self: 3, nodes: "d...", replicas: "132", want: Change{Reason: shardmap.WriterUnreachable, Wait: timing.Stagger}},
		{name: "the third goes first if the second is on probation", self: 3, nodes: "dp..", replicas: "123", want: Change{Reason: shardmap.WriterUnreachable}},
		{name: "or has restarted", self: 3, nodes: "db..", replicas: "123", want: Change{Reason: shardmap.WriterUnreachable}},
		{name: "one broken link is no failure", self: 2, nodes: "u...", replicas: "123"},
		{name: "a slow writer", self: 2, nodes: "s...", replicas: "123", want: Change{Reason: shardmap.WriterSlow}},
		{name: "is not replaced by another", self: 2, nodes: "ss..", replicas: "123"},
		{name: "even one that is not relieved", self: 2, nodes: "sk..", replicas: "123"},
		{name: "a full writer", self: 2, nodes: "f...", replicas: "123", want: Change{Reason: shardmap.WriterDiskFull}},
		{name: "whose followers are full too", self: 1, nodes: "fff..", replicas: "123", want: Change{Reason: shardmap.WriterDiskFull, Wait: timing.ReplaceAfter}},
		{name: "a writer on probation keeps its shard", self: 2, nodes: "p...", replicas: "123"},
		{name: "a stopping writer hands over", self: 1, nodes: "q...", replicas: "123", want: Change{Reason: shardmap.WriterStopping, Writer: 2, Paced: true}},
		{name: "a dead follower", self: 1, nodes: "..d.", replicas: "123", want: later(shardmap.FollowerFailed, 1)},
		{name: "one whose disk is gone for good", self: 1, nodes: "...", replicas: "127", want: Change{Reason: shardmap.FollowerFailed, Writer: 1, Paced: true}},
		{name: "a full one can't wait", self: 1, nodes: "..f.", replicas: "123", want: Change{Reason: shardmap.FollowerDiskFull, Writer: 1}},
		{name: "nor can one that restarted", self: 1, nodes: "..b.", replicas: "123", want: Change{Reason: shardmap.FollowerRestarted, Writer: 1}},
		{name: "a slow one", self: 1, nodes: "..s.", replicas: "123", want: later(shardmap.FollowerSlow, 1)},
		{name: "stays if there is no other", self: 1, nodes: "..s", replicas: "123"},
		{name: "even when it falls behind", self: 1, nodes: "..s", replicas: "123", leftBehind: true},
		{name: "and so does one that can't be spared", self: 1, nodes: "..kd", replicas: "123", leftBehind: true},
		{name: "a healthy one that fell behind", self: 1, nodes: "...", replicas: "123", leftBehind: true, want: later(shardmap.FollowerLeftBehind, 1)},
		{name: "a home on probation waits", self: 1, nodes: "..p.", replicas: "124"},
		{name: "unless the shard is short of replicas", self: 1, nodes: "..p", replicas: "12", want: Change{Reason: shardmap.ReplicaMovingHome, Writer: 1, Paced: true}},
		{name: "a flapping one waits even then", self: 1, nodes: "..P", replicas: "12"},
		{name: "unless the shard can't go on", self: 1, nodes: ".dP", replicas: "12", want: later(shardmap.FollowerFailed, 1)},
		{name: "a home returns as a follower", self: 2, nodes: "....", replicas: "234", want: Change{Reason: shardmap.ReplicaMovingHome, Writer: 2, Paced: true}},
		{name: "and then as the writer", self: 2, nodes: "....", replicas: "213", want: Change{Reason: shardmap.WriterMovingHome, Writer: 1, Wait: timing.HandoverAfter, Paced: true}},
		{name: "but not on probation", self: 2, nodes: "p..", replicas: "213"},
		{name: "no replica is left", self: 2, nodes: "...", replicas: "78", want: Change{Reason: shardmap.ReplicasLost, Wait: timing.NextHomeAfter}},
	} {
		s := shard(test.self, test.replicas)
		s.Followers[1].LeftBehind = test.leftBehind
		if got := cluster(test.self, test.nodes).Review(s); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestSuccessors(t *testing.T) {
	for _, test := range []struct{ name, nodes, replicas, want string }{
		{"the homes", ".....", "145", "123"},
		{"a stand-in for a dead writer", "d...", "123", "234"},
		{"and for a slow one", "s...", "123", "234"},
		{"a slow node is better than none", "s..", "123", "231"},
		{"a full one is not", "f..", "123", "23"},
		{"a stand-in stays", "..d..", "125", "125"},
		{"a slow writer is better than none", "ssd", "123", "12"},
		{"nobody", "ddd", "123", ""},
	} {
		var got string
		for _, r := range cluster(2, test.nodes).Successors(shard(2, test.replicas), []shardmap.NodeID{1, 2, 3}) {
			got += fmt.Sprint(r.Node)
		}
		if got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}
