package stories

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show what the epoch store saves by how it elects, and spreads its map.
// "make heuristics" switches each heuristic off, and wants its story to fail.

func TestVotersStandOneAfterAnother(t *testing.T) {
	s := begin(t, sim.Config{})
	const elections = 5
	campaigns := 0
	for range elections {
		leader := s.Leader()
		clear(s.Reached)
		leader.Kill()
		s.until(func() bool { return s.Leader() != nil })
		campaigns += s.Reached[string(coverage.Campaigned)]
		leader.Start()
		s.SettleAfterProbation() // The leader may be the shard's writer every time.
	}
	atMost(s, "campaigns", campaigns, elections)
}

func TestAnElectionOnSlowDisksIsNotCutShort(t *testing.T) {
	const elections, slowestSync = 10, 2 * time.Second
	s := begin(t, sim.Config{})
	var leaderless time.Duration
	for range elections {
		leader, crashed := s.Leader(), s.Now()
		s.slowDisks(slowestSync)
		leader.Crash()
		s.until(func() bool { return s.Leader() != nil })
		leaderless += s.Now() - crashed
		s.slowDisks(0)
		leader.Start()
		s.SettleAfterProbation()
	}
	atMost(s, "mean time without a leader", leaderless/elections, slowestSync*7/4)
}

func TestAFastCandidateWaitsForASlowVoter(t *testing.T) {
	s := begin(t, sim.Config{})
	leader := s.Leader()
	// The voter with the highest id stands last.
	slow := slices.MaxFunc(s.Others(leader), func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) })
	slow.StallDisk()
	s.Every(900*time.Millisecond, func() {
		slow.ResumeDisk()
		slow.StallDisk()
	})
	crashed := s.Now()
	leader.Crash()
	s.until(func() bool { return s.Leader() != nil })
	atMost(s, "time without a leader", s.Now()-crashed, 10*time.Second)
}

func TestAVoterKeepsItsVoteThroughAShortPause(t *testing.T) {
	s := begin(t, five)
	voters := s.Voters()
	paused := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == s.Leader() })[0]
	paused.Pause()
	s.Run(500 * time.Millisecond)
	paused.Resume()
	s.Run(5 * time.Second)
	s.expect(slices.Equal(s.Voters(), voters), "the voters are %v, and were %v", s.Voters(), voters)
}

func TestANodeThatRestartsAloneHasTheLastMap(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Writer(0).Stop()
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range s.Voters() {
		n.Start()
		atMost(s, "changes of the map that it lacks", s.Map().Version-n.Map().Version, 0)
		n.Crash()
	}
}

func TestANodeDoesNotAskForMapsThatRaftIsBringing(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	distant, leader := s.bystander(), s.Leader()
	var sender peer.Sender
	s.Drop(all(from(leader), to(distant), raft, func(m sim.Message) bool {
		late := m
		late.Envelope = &peer.Envelope{From: m.Envelope.From, MetaMessages: peer.MetaMessages{Raft: m.Raft}}
		s.After(40*time.Millisecond, func() { s.Deliver(late) })
		sender, m.Raft = m.Envelope.From, nil // The heartbeat in the same envelope is on time.
		return false
	}))
	asks := s.overhear(all(from(distant), func(m sim.Message) bool { return m.StatusRequest != nil }))
	for range 20 {
		s.Run(s.Between(200*time.Millisecond, 300*time.Millisecond))
		nothing := []peer.Proposal{{Command: shardmap.Command{Reorders: []shardmap.Reorder{{}}}}} // Even this makes a new version of the map.
		s.Deliver(sim.Message{From: leader, To: leader, Envelope: &peer.Envelope{From: sender, MetaMessages: peer.MetaMessages{Proposals: nothing}}})
	}
	s.expect(s.Map().Version >= 20, "the map has only come to version %d", s.Map().Version)
	atMost(s, "questions", len(*asks), 0)
}

func TestALeaderIsSoonElectedAfterManySpoiltElections(t *testing.T) {
	s := begin(t, sim.Config{})
	spoilt := s.Drop(raftOfType(raftpb.MsgVote))
	s.Leader().Crash()
	s.Run(20 * time.Second)
	spoilt.Discard()
	began := s.Now()
	s.until(func() bool { return s.Leader() != nil })
	atMost(s, "time without a leader", s.Now()-began, time.Second)
}

// Nodes may judge a limping voter differently. Here two give way to a third, which takes one of them
// for well and so leaves it time to win. Those two win in turn, and neither leads.
func TestAVoterStandsBetweenTwoThatWinAndGiveWay(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	leader := s.Leader()
	others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
	well, misjudged := others[0], others[1]
	s.Drop(func(m sim.Message) bool {
		if m.From == misjudged && m.To == well && m.Heartbeat != nil {
			m.Heartbeat = new(*m.Heartbeat)
			m.Heartbeat.Health.Full = false
		}
		return false
	})
	firstTries := s.Drop(all(from(well), raftOfType(raftpb.MsgPreVote)))
	leader.FillDisk()
	misjudged.FillDisk()
	s.Run(2 * time.Second)
	s.expect(s.Leader() == nil, "%v leads", s.Leader())
	firstTries.Discard()
	s.RunUntil(3*time.Second, func() bool { return s.Leader() == well })
}
