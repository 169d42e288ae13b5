package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories one machine is slow, dying, stalled or restarting while votes move.
// The voters must come to rest, and keep a quorum.

// writeToAllShards keeps every disk syncing, so that a slow or stalled one shows.
func (s *story) writeToAllShards() {
	s.Every(20*time.Millisecond, func() {
		s.client.Append(s.NameIn(record.ShardID(s.Rand.IntN(len(s.Map().Shards)))), s.client.Unique())
	})
}

func (s *story) drain(n *sim.Node) {
	s.t.Helper()
	s.insist(&api.Admin{Drain: n.Addr}, func() bool { return s.state(n) == shardmap.Draining })
}

func (s *story) hasVote(n *sim.Node) bool { return slices.Contains(s.Voters(), n) }

// expectVotersAtRest wants a leader and three voters, of which no vote moves for a while.
func (s *story) expectVotersAtRest(without ...*sim.Node) {
	s.t.Helper()
	voters := s.Voters()
	moved := s.Try(3*time.Second, func() bool { return !slices.Equal(s.Voters(), voters) })
	s.expect(!moved, "the voters were %v, and are now %v", voters, s.Voters())
	s.expect(len(voters) == shardmap.Voters && !slices.ContainsFunc(without, s.hasVote), "the voters are %v", voters)
	s.expect(s.Try(time.Second, func() bool { return s.Leader() != nil }), "the epoch store has no leader")
}

// loopCrashes has a node start and die six times a second.
func (s *story) loopCrashes(n *sim.Node) {
	n.Kill()
	s.After(100*time.Millisecond, n.Start)
	s.After(s.Between(130*time.Millisecond, 190*time.Millisecond), func() { s.loopCrashes(n) })
}

func TestASlowSpareTakesTheVoteOfOneThatIsLeaving(t *testing.T) {
	for name, leave := range map[string]func(*story, *sim.Node){
		"dead":    func(_ *story, n *sim.Node) { n.Crash() },
		"drained": (*story).drain,
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4, Shards: 4, Tuning: node.Tuning{AwayAfter: 10 * time.Second}})
			slow := s.Voters()[0]
			slow.SyncTime = 30 * time.Millisecond
			s.writeToAllShards()
			s.until(func() bool { return !s.hasVote(slow) })
			s.Run(2 * time.Second)

			_, _, leaving := s.castVoters()
			leave(s, leaving)
			s.Run(15 * time.Second)
			s.expectVotersAtRest(leaving)
			s.expect(s.homeOf(leaving) == 0, "%v is still a home", leaving)
		})
	}
}

func TestASoundSpareMendsTheZonesThoughASlowOneComesFirst(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 9, Zones: 3, Shards: 4})
	leaving, slow := s.Nodes[1], s.Nodes[4]
	slow.SyncTime = 40 * time.Millisecond
	s.writeToAllShards()
	s.Run(10 * time.Second)
	s.drain(leaving)
	s.Run(10 * time.Second)
	s.expectVotersAtRest(leaving, slow)
	s.expect(s.hasVote(s.Nodes[7]), "the voters are %v", s.Voters())
}

func (s *story) spareIn(zone string) *sim.Node {
	spares := s.Others(s.Voters()...)
	return spares[slices.IndexFunc(spares, func(n *sim.Node) bool { return n.Zone() == zone })]
}

// untilStepOfChange waits for one of the four steps by which a vote moves: each of two
// changes of the voters is sent out, and then committed.
func (s *story) untilStepOfChange(step int) {
	s.t.Helper()
	for i := 0; i <= step; i++ {
		if voters := s.Voters(); i%2 == 0 {
			sent := s.overhear(func(m sim.Message) bool { return promotions(m) || demotions(m) })
			s.until(func() bool { return len(*sent) > 0 })
		} else {
			s.until(func() bool { return !slices.Equal(s.Voters(), voters) })
		}
	}
}

func TestACleanRestartBesideAVoterThatHasJustFrozenNeedsNoOperator(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			stopped, frozen := s.Voters()[i], s.Voters()[(i+1)%3]
			frozen.Pause()
			stopped.Stop()
			stopped.Start()
			s.Run(10 * time.Second)
			s.expectVotersAtRest(frozen)
		})
	}
}

func TestADrainGivesWayOnceANodeHasBeenDownForLong(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Shards: 4, Tuning: node.Tuning{AwayAfter: 5 * time.Second}})
	leaving := s.Nodes[0]
	s.drain(leaving)
	s.Settle()
	s.Nodes[1].Crash()
	s.Run(10 * time.Second)
	s.expectVotersAtRest(s.Nodes[1])
	s.expectCode(s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{Drain: leaving.Addr}}), api.Code_INVALID)

	s.Nodes[2].Crash()
	for shard := range record.ShardID(4) {
		s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
	}
}

// The voter that is cut off comes back, and with it the quorum.
func TestTheStoreOutlivesALostDiskAtEveryStepOfAChange(t *testing.T) {
	for step := range 4 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4})
			s.save("kept")
			_, wiped, cutOff := s.castVoters()
			s.Isolate(cutOff)
			s.untilStepOfChange(step)
			replaceDisks(wiped)
			s.Run(3 * time.Second)
			s.end("kept")
		})
	}
}

// The leader's disk is slow to sync the commit of a promotion, so the map comes from a peer first.
func TestALeaderThatHearsOfAPromotionFromAPeerEndsTheMove(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader, staying, leaving := s.castVoters()
	spare := s.Others(s.Voters()...)[0]
	leaving.Crash()
	s.untilStepOfChange(0)
	answers := s.Hold(all(to(leader), raft))
	s.Run(10 * time.Millisecond)
	leader.StallDisk()
	answers.Release()
	s.until(func() bool { return len(leader.Map().VoterList()) == 4 })
	spare.Crash()
	leader.ResumeDisk()
	s.Run(5 * time.Second)
	s.expectVotersAtRest()
	s.expect(s.hasVote(staying), "the voters are %v", s.Voters())
}

// The demotion has reached only the spare. The other two have yet to hear that there is a
// fourth voter, so they can still elect one of themselves.
func TestTheSpareDoesNotHelpToCommitADemotionEarly(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader, staying, leaving := s.castVoters()
	spare := s.Others(s.Voters()...)[0]
	s.Isolate(leaving)
	s.untilStepOfChange(0)
	s.CutOneWay(spare, staying)
	s.Drop(all(from(leader), to(staying)))
	s.Mend(staying, leaving)
	s.Run(5 * time.Second)
	s.end()
}

// A voter is syncing the commit of a node's joining when it gets a snapshot in which that node votes.
func TestASnapshotDoesNotOvertakeAChangeOfMembers(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{RaftEntries: 2}})
	leader, lagging, leaving := s.castVoters()
	var late []sim.Message
	withhold := func(m sim.Message) bool {
		late = append(late, sim.Message{From: m.From, To: m.To, Envelope: &peer.Envelope{From: m.Envelope.From, MetaMessages: peer.MetaMessages{Raft: m.Raft}}})
		m.Raft = nil
		return false
	}
	lag := s.Drop(all(to(lagging), raft, withhold))
	joined := s.AddNode()
	s.Run(time.Second)
	joining := slices.Clone(late)
	s.drain(leaving)
	s.Run(5 * time.Second)
	lag.Discard()
	late = nil
	s.Drop(all(to(lagging), raftOfType(raftpb.MsgSnap), withhold))
	s.until(func() bool { return len(late) > 0 })

	for _, m := range joining[1:] {
		joining[0].Raft = append(joining[0].Raft, m.Raft...)
	}
	lagging.StallDisk()
	s.Deliver(joining[0])
	s.Run(5 * time.Millisecond)
	s.Deliver(late[0])
	s.Run(5 * time.Millisecond)
	lagging.ResumeDisk()
	s.Heal()
	s.Run(time.Second)

	s.Drop(all(from(joined), raftOfType(raftpb.MsgPreVote)))
	leader.Crash()
	s.expect(s.Try(3*time.Second, func() bool { return s.Leader() == lagging }), "%v doesn't count the vote of %v", lagging, joined)
}

// A node asks to join between the promotion and the demotion, and Raft takes one change at a time.
func TestAJoinDoesNotHoldUpTheEndOfAMove(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader, _, leaving := s.castVoters()
	spare := s.Others(s.Voters()...)[0]
	joins := s.Hold(func(m sim.Message) bool { return m.Join != nil })
	s.AddNode()
	joins.Wait()
	leaving.Crash()
	s.until(func() bool { return len(leader.Map().VoterList()) == 4 })
	spare.Crash()
	joins.Release()
	s.Run(6 * time.Second)
	s.expectVotersAtRest(leaving, spare)
}
