package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const now = 24 * time.Hour

// member returns one of these:
//
//	. well        b restarted a moment ago    p well for a second    B well, and busy
//	d dead        u out of reach from here    f full                 q stopping
//	s slow, and relieved                      k slow to sync
//	z silent here, but heard by the other members                    D dead for a minute
func member(kind rune) (m health.Member) {
	m.Boot, m.Reachable, m.Usable, m.Partner, m.FaultFor, m.StuckFor = 1, true, true, true, time.Minute, time.Minute
	m.Said = peer.Health{Busy: kind == 'B', Leaving: kind == 'q'}
	switch kind {
	case '.', 'B':
		m.WellFor = time.Hour
	case 'b':
		m.Boot = 2
	case 'p':
		m.WellFor = time.Second
	case 'd', 'z', 'D':
		m.Reachable, m.Usable, m.Fault, m.Relieved = false, false, health.Silent, true
	case 'u':
		m.Reachable, m.Usable = false, false
	case 'f':
		m.Usable, m.Fault, m.Relieved = false, health.Full, true
	case 'q':
		m.Usable = false
	case 's':
		m.Fault, m.Relieved = health.Slow, true
	case 'k':
		m.Fault, m.WellFor = health.SlowDisk, time.Hour
	}
	if kind == 'D' {
		m.Silence = time.Minute
	}
	if m.Said.Busy {
		m.Use = 0.85
	}
	if m.IsSlow() {
		m.SlowFor = time.Minute
	}
	return m
}

// A situation is one node's view of a shard whose homes are 1, 2 and 3.
type situation struct {
	self shardmap.NodeID
	// nodes has a letter for each member, numbered from 1, and zones its zone, if it has one.
	nodes, zones string
	// replicas has those of the open epoch, the writer first.
	replicas string
	// idleFor is how long the followers that take no records have not.
	idleFor time.Duration
	// leftBehind is said of the last follower, and struck of a shard that had to leave a moment ago.
	leftBehind, struck bool
	// leftSlowWriter is like struck, with a slow writer for the reason.
	leftSlowWriter bool
	began          shardmap.Reason
}

func (s situation) build() (*Cluster, Shard) {
	c := &Cluster{View: &health.View{Self: s.self}, Now: now}
	for i, kind := range s.nodes {
		m := member(kind)
		m.ID = shardmap.NodeID(i + 1)
		if s.zones != "" {
			m.Zone = s.zones[i : i+1]
		}
		for j, other := range s.nodes {
			if other == 'd' || other == 'D' || other == 'z' && m.ID == s.self {
				m.Unheard = append(m.Unheard, shardmap.NodeID(j+1))
			}
		}
		c.Members = append(c.Members, m)
	}
	open := shardmap.Segment{Epoch: 1, Reason: s.began}
	for _, digit := range s.replicas {
		open.Replicas = append(open.Replicas, shardmap.Replica{Node: shardmap.NodeID(digit - '0'), Boot: 1})
	}
	shard := Shard{Shard: &shardmap.Shard{Homes: []shardmap.NodeID{1, 2, 3}, Epochs: shardmap.Epochs{Segments: []shardmap.Segment{open}}}}
	if s.struck {
		shard.Backoff.Note(shardmap.WriterUnreachable, now)
	}
	if s.leftSlowWriter {
		shard.Backoff.Note(shardmap.WriterSlow, now)
	}
	shard.Writing = open.Writer().Node == s.self
	for i, r := range open.Replicas[1:] {
		m, f := c.Member(r.Node), Follower{Ready: true, LeftBehind: s.leftBehind && i == 1}
		if !m.Reachable || m.Boot != r.Boot || f.LeftBehind {
			f.Idle, f.IdleFor = true, s.idleFor
		}
		if shard.Writing {
			shard.Followers[i] = f
		}
	}
	return c, shard
}

func TestReview(t *testing.T) {
	const long = timing.ReplaceAfter
	atOnce := func(reason shardmap.Reason) Change { return Change{Reason: reason, Writer: 1} }
	paced := func(reason shardmap.Reason) Change { return Change{Reason: reason, Writer: 1, Paced: true} }
	handover := Change{Reason: shardmap.WriterMovingHome, Writer: 1, Wait: timing.HandoverAfter, Paced: true}
	for _, test := range []struct {
		name string
		situation
		want Change
	}{
		{"all well", situation{self: 1, nodes: "....", replicas: "123"}, Change{}},
		{"no replica is left", situation{self: 2, nodes: "...", replicas: "78"}, Change{Reason: shardmap.ReplicasLost, Wait: timing.NextHomeAfter}},

		{"a dead writer, to the second home", situation{self: 2, nodes: "d...", replicas: "132"}, Change{Reason: shardmap.WriterUnreachable}},
		{"and to the third", situation{self: 3, nodes: "d...", replicas: "132"}, Change{Reason: shardmap.WriterUnreachable, Wait: timing.Stagger}},
		{"the third goes first if the second is slow", situation{self: 3, nodes: "ds..", replicas: "123"}, Change{Reason: shardmap.WriterUnreachable}},
		{"or has restarted", situation{self: 3, nodes: "db..", replicas: "123"}, Change{Reason: shardmap.WriterUnreachable}},
		{"an escape is never damped", situation{self: 2, nodes: "d...", replicas: "123", struck: true}, Change{Reason: shardmap.WriterUnreachable}},
		{"one broken link is no failure", situation{self: 2, nodes: "u...", replicas: "123"}, Change{}},
		{"nor is a writer that the other follower hears", situation{self: 2, nodes: "z...", replicas: "123"}, Change{}},
		{"unless that one has restarted", situation{self: 2, nodes: "z.b.", replicas: "123"}, Change{Reason: shardmap.WriterUnreachable}},
		{"or there is no other", situation{self: 2, nodes: "z...", replicas: "12"}, Change{Reason: shardmap.WriterUnreachable}},
		{"a slow writer", situation{self: 2, nodes: "s...", replicas: "123"}, Change{Reason: shardmap.WriterSlow}},
		{"is not replaced by another", situation{self: 2, nodes: "ss..", replicas: "123"}, Change{}},
		{"nor in a shard that has just left one", situation{self: 2, nodes: "s...", replicas: "123", leftSlowWriter: true}, Change{}},
		{"but in one that moved for another fault", situation{self: 2, nodes: "s...", replicas: "123", struck: true}, Change{Reason: shardmap.WriterSlow}},
		{"a writer with a slow disk stays", situation{self: 2, nodes: "k...", replicas: "123"}, Change{}},
		{"a full writer", situation{self: 2, nodes: "f...", replicas: "123"}, Change{Reason: shardmap.WriterDiskFull}},
		{"whose followers are full too", situation{self: 1, nodes: "fff..", replicas: "123"}, Change{Reason: shardmap.WriterDiskFull, Wait: 3 * timing.Stagger}},
		{"a writer on probation keeps its shard", situation{self: 2, nodes: "p...", replicas: "123", struck: true}, Change{}},
		{"a stopping writer hands over", situation{self: 1, nodes: "q...", replicas: "123"}, Change{Reason: shardmap.WriterStopping, Writer: 2, Paced: true}},

		{"a dead follower stays for a while", situation{self: 1, nodes: "..d.", replicas: "123"}, Change{}},
		{"and is then replaced", situation{self: 1, nodes: "..d.", replicas: "123", idleFor: long}, paced(shardmap.FollowerFailed)},
		{"later if there is no room", situation{self: 1, nodes: "BBdB", replicas: "123", idleFor: long}, Change{}},
		{"and never if nobody can replace it", situation{self: 1, nodes: "..d", replicas: "123", idleFor: time.Hour}, Change{}},
		{"however long it is silent", situation{self: 1, nodes: "..D", replicas: "123"}, Change{}},
		{"one that has long been silent goes at once", situation{self: 1, nodes: "..D.", replicas: "123"}, atOnce(shardmap.FollowerFailed)},
		{"even if there is no room", situation{self: 1, nodes: "BBDB", replicas: "123"}, atOnce(shardmap.FollowerFailed)},
		{"where no stand-in fills its place", situation{self: 1, nodes: "BBDB", replicas: "12", began: shardmap.FollowerFailed}, Change{}},
		{"until there is room", situation{self: 1, nodes: "..D.", replicas: "12", began: shardmap.FollowerFailed}, paced(shardmap.ReplicaMovingHome)},
		{"but it does itself", situation{self: 1, nodes: "BBpB", replicas: "12", began: shardmap.FollowerFailed, struck: true}, paced(shardmap.FollowerLeftBehind)},
		{"a dead follower that nobody can replace goes if a replica is stopping", situation{self: 1, nodes: ".qd", replicas: "123"}, paced(shardmap.FollowerFailed)},
		{"of two dead followers, one goes at once", situation{self: 1, nodes: ".dd.", replicas: "123"}, atOnce(shardmap.FollowerFailed)},
		{"so does an only one", situation{self: 1, nodes: ".dp", replicas: "12", struck: true}, atOnce(shardmap.FollowerFailed)},
		{"and one whose disk is gone", situation{self: 1, nodes: "...", replicas: "127"}, atOnce(shardmap.FollowerLost)},
		{"or full", situation{self: 1, nodes: "..f.", replicas: "123"}, atOnce(shardmap.FollowerDiskFull)},
		{"or that has restarted", situation{self: 1, nodes: "..b.", replicas: "123"}, atOnce(shardmap.FollowerRestarted)},
		{"a slow one stays", situation{self: 1, nodes: "..s.", replicas: "123"}, Change{}},
		{"unless commits wait for it", situation{self: 1, nodes: "k.k.", replicas: "123"}, paced(shardmap.FollowerSlow)},
		{"and even then if it has the only copy in its zone", situation{self: 1, nodes: "k.k.", zones: "abca", replicas: "123"}, Change{}},
		{"one that fell behind starts again", situation{self: 1, nodes: "...", replicas: "123", leftBehind: true}, paced(shardmap.FollowerLeftBehind)},
		{"but not again and again", situation{self: 1, nodes: "...", replicas: "123", leftBehind: true, began: shardmap.FollowerLeftBehind}, Change{}},

		{"a home returns as a follower", situation{self: 1, nodes: "....", replicas: "124"}, paced(shardmap.ReplicaMovingHome)},
		{"but not on probation", situation{self: 1, nodes: "..p.", replicas: "124", struck: true}, Change{}},
		{"unless the shard is short of a replica", situation{self: 1, nodes: "..p", replicas: "12", struck: true}, paced(shardmap.ReplicaMovingHome)},
		{"or of a zone", situation{self: 1, nodes: "..s.", zones: "abca", replicas: "124", struck: true}, paced(shardmap.ReplicaMovingHome)},
		{"the first home returns as the writer", situation{self: 2, nodes: "....", replicas: "213"}, handover},
		{"but not on probation", situation{self: 2, nodes: "p...", replicas: "213", struck: true}, Change{}},
		{"unless another node needs its place", situation{self: 2, nodes: "p..d", replicas: "213", struck: true}, handover},
		{"or the others need its help", situation{self: 2, nodes: "pBBB", replicas: "213", struck: true}, handover},
	} {
		c, s := test.build()
		if got := c.Review(s); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestSuccessors(t *testing.T) {
	for _, test := range []struct{ name, nodes, zones, replicas, want string }{
		{"the homes", ".....", "", "145", "123"},
		{"a silent writer becomes a follower", "d...", "", "123", "231"},
		{"and so does a slow one", "s...", "", "123", "213"},
		{"a full one does not", "f...", "", "123", "234"},
		{"even if nobody can replace it", "f..", "", "123", "23"},
		{"a stand-in comes from the same zone", "f.....", "abcbca", "123", "236"},
		{"a stand-in stays", "..d..", "", "125", "125"},
		{"a slow writer is better than none", "ssd", "", "123", "123"},
		{"nobody", "ddd", "", "123", ""},
	} {
		c, s := situation{self: 2, nodes: test.nodes, zones: test.zones, replicas: test.replicas}.build()
		var got string
		for _, r := range c.Successors(s, []shardmap.NodeID{1, 2, 3}) {
			got += fmt.Sprint(r.Node)
		}
		if got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestBackoff(t *testing.T) {
	// In a history, l is leaving, s leaving a slow writer and b moving back. A dot is a minute, and _ an hour.
	reasons := map[rune]shardmap.Reason{'l': shardmap.WriterUnreachable, 's': shardmap.WriterSlow, 'b': shardmap.WriterMovingHome}
	waits := map[rune]time.Duration{'.': time.Minute, '_': time.Hour}
	for _, test := range []struct {
		name, history string
		want          time.Duration
	}{
		{"a first fault", "l", timing.Probation},
		{"one that takes two changes", "l.l", timing.Probation},
		{"a second fault", "l.bl", 2 * timing.Probation},
		{"a return that was cut short", "lbl", timing.Probation},
		{"slowness that follows the shard", "s.s.s", 4 * timing.Probation},
		{"it has a limit", strings.Repeat(strings.Repeat(".", 16)+"bl", 9) + strings.Repeat(strings.Repeat(".", 20)+"bl", 9), timing.LongestProbation},
		{"strikes are forgiven", "l.bl.bl.b_l", timing.Probation},
	} {
		var b Backoff
		at := now
		for _, event := range test.history {
			at += waits[event]
			b.Note(reasons[event], at)
		}
		if b.probation() != test.want {
			t.Errorf("%s: the probation is %v, want %v", test.name, b.probation(), test.want)
		}
	}
}

func TestOnlyAFirstMoveFromASlowWriterSkipsAFollowersProbation(t *testing.T) {
	var b Backoff
	for round := range 5 {
		b.Note(shardmap.FollowerSlow, now+time.Duration(round)*timing.Probation)
		if got := b.mayLeaveSlowWriter(b.struckAt); got != (round == 0) {
			t.Errorf("in round %d, may it leave? %v", round, got)
		}
		b.Note(shardmap.WriterSlow, b.struckAt)
		b.Note(shardmap.ReplicaMovingHome, b.struckAt)
	}
}
