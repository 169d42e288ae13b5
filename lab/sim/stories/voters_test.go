package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim"
)

// forgetACommit has two voters close an epoch without the third, which is
// stale. One of them then crashes, and forget is done to the other.
func (s *story) forgetACommit(forget func(*sim.Node)) (absent, forgetful, stale *sim.Node) {
	absent, forgetful, stale = s.cast()
	epoch := s.Epoch(0)
	s.closeWithout(stale)
	s.save("in the new epoch")

	absent.Crash()
	forget(forgetful)
	forgetful.Start()
	s.Heal()
	s.Run(10 * time.Second)
	s.expect(s.Leader() == nil && stale.Map().Shards[0].Open().Epoch == epoch, "two voters that lack a commit have gone on")
	return absent, forgetful, stale
}

func TestARolledBackVoterElectsNoStaleLeader(t *testing.T) {
	s := begin(t, sim.Config{})
	_, a, _ := s.cast()
	old := a.Disk.Clone()
	absent, _, _ := s.forgetACommit(func(n *sim.Node) {
		n.Crash()
		n.Disk = old
	})
	s.untilSaid("waiting to hear from " + absent.Addr)

	// It hears how long the absent voter's log is, and votes for no shorter one.
	s.Drop(all(from(absent), raft))
	absent.Start()
	s.Run(2 * time.Second)
	s.expect(s.Leader() == nil, "the stale voter was elected")
	s.expectReached(coverage.VoteWithheld)
	s.end("in the new epoch")
}

func TestAWipedVoterDoesNotVote(t *testing.T) {
	s := begin(t, sim.Config{})
	_, wiped, _ := s.forgetACommit((*sim.Node).Wipe)
	s.expect(wiped.Map() == nil, "the empty disk is a member")
	s.untilSaid("to add this node")
	s.end("in the new epoch")
}

// Raft panics if a leader tells a follower to commit entries that it once acknowledged and now lacks.
func TestALeaderThatRemembersARolledBackVoterIsReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{})
	follower := s.Voters()[0]
	if follower == s.Leader() {
		follower = s.Voters()[1]
	}
	old, term := follower.Disk.Clone(), s.Map().Term
	s.Writer(0).Restart()
	s.Settle()

	follower.Crash()
	follower.Disk = old
	follower.Start()
	s.Settle()
	s.expect(s.Map().Term > term, "the old leader went on")
}

// Spoilt elections have made every voter patient. Only one can still stand, and
// it learns of a term that the others began by restarting.
func TestAVoterDoesNotWaitOutATermInWhichNobodyStands(t *testing.T) {
	s := begin(t, sim.Config{})
	spoilt := s.Drop(raftOfType(raftpb.MsgVote))
	s.Leader().Restart()
	s.Run(20 * time.Second)

	last, others := s.Nodes[0], s.Nodes[1:]
	s.Drop(all(from(others...), raftOfType(raftpb.MsgPreVote)))
	for _, n := range others {
		n.Restart()
		s.Run(200 * time.Millisecond)
	}
	spoilt.Discard()
	stood := s.overhear(all(from(last), raftOfType(raftpb.MsgPreVote)))
	s.until(func() bool { return len(*stood) > 0 })
	s.expect(s.Try(time.Second, func() bool { return s.Leader() == last }), "it is waiting for a vote that nobody asked for")
}

func TestANodeDoesNotAskForTheMapWhereItIsNotHeard(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader := s.Leader()
	unheard := s.Others(leader)[0]
	sent := s.overhear(all(from(unheard), to(leader), func(m sim.Message) bool { return m.StatusRequest != nil }))
	s.CutOneWay(unheard, leader)
	s.Drop(all(to(unheard), func(m sim.Message) bool {
		m.Raft = nil // The heartbeat in the same envelope must arrive.
		return false
	}))
	s.Run(2 * time.Second)

	// The leader's heartbeat is the first to tell of a new map.
	*sent = nil
	others := s.Others(leader, unheard)
	late := s.Hold(all(from(others...), to(unheard)))
	s.client.Admin(leader, &api.Admin{Drain: others[0].Addr})
	s.Run(100 * time.Millisecond)
	late.Release()
	s.Run(time.Second)
	s.expect(len(*sent) == 0, "it asked the leader %d times", len(*sent))
	s.until(func() bool { return unheard.Map().Version == s.Map().Version })
}

func raftOfType(kind raftpb.MessageType) match {
	return func(m sim.Message) bool {
		return slices.ContainsFunc(m.Raft, func(encoded []byte) bool {
			decoded := new(raftpb.Message)
			return proto.Unmarshal(encoded, decoded) == nil && decoded.GetType() == kind
		})
	}
}

func TestAnOperatorVouchesForAVoter(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	absent, restarted, _ := s.cast()
	absent.Crash()
	s.save("on two")
	restarted.Reboot()
	s.expect(s.untilSaid("waiting to hear from "+absent.Addr, "tideline vouch") == restarted, "another node complains")

	s.vouch(restarted)
	s.save("after")
	s.end("before", "on two", "after")
}

func TestADeadVoterIsReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{})
	for range 2 {
		dead := s.Leader()
		dead.Crash()
		s.until(func() bool { return len(s.Voters()) == 3 && !slices.Contains(s.Voters(), dead) })
		s.Run(time.Second)
	}
	s.expectReached(coverage.VoterReplaced)

	// Two of the first three voters are down, and there is still a quorum.
	epoch := s.Epoch(0)
	s.Writer(0).Crash()
	s.untilClosed(epoch)
}

func TestEmptyDisksFoundNothingWhileAMemberIsAbsent(t *testing.T) {
	s := begin(t, sim.Config{})
	for _, n := range s.Nodes[:2] {
		n.Wipe()
		n.Start()
	}
	s.Nodes[2].Crash()
	s.Run(10 * time.Second)
	s.Nodes[2].Start()
	s.Run(10 * time.Second)
	s.expect(s.Nodes[0].Map() == nil && s.Nodes[1].Map() == nil, "the empty disks are in a cluster")
}

func TestAnotherNodesDirectoryIsRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Nodes[1]
	n.Crash()
	n.Disk = s.Nodes[2].Disk.Clone()
	n.Start()
	s.until(func() bool { return !n.Running() })
	s.expect(strings.Contains(n.Err.Error(), "belongs to the node at "+s.Nodes[2].Addr), "it stopped with %v", n.Err)
}

// Two voters promote a third. One of them has the entry, but never hears that it is
// committed, and the other goes on with the new voter. After a rollback that other one
// believes in two voters again, and the only one that it would ask knows nothing.
func TestARolledBackVoterHearsFromOneThatMayHaveBeenPromoted(t *testing.T) {
	s := begin(t, sim.Config{})
	leader := s.Leader()
	stale, promoted := s.Others(leader)[0], s.Others(leader)[1]
	old, lost := leader.Disk.Clone(), promoted.ID()
	offers := s.overhear(all(from(leader), to(stale), promotions))
	promoted.Wipe()
	s.Run(time.Second)
	promoted.Start()
	s.until(func() bool { return !s.Map().Has(lost) && len(*offers) > 0 })
	s.CutOneWay(leader, stale)
	s.deliver(*offers, anything)
	s.Run(10 * time.Millisecond)
	s.closeWithout(stale)
	s.save("without the stale voter")
	s.expect(len(s.Voters()) == 3 && len(stale.Map().VoterList()) == 2, "the stale voter knows of the promotion")

	promoted.Crash()
	leader.Crash()
	leader.Disk = old
	leader.Start()
	s.Heal()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "two voters that lack a commit have gone on")
	s.untilSaid("waiting to hear from " + promoted.Addr)
	s.end("without the stale voter")
}

// If the learner had acknowledged a later entry, the leader would commit that as soon as
// the promotion took effect, with neither of the others knowing that the learner votes.
func TestTwoVotersCommitNothingBehindAPromotion(t *testing.T) {
	s := begin(t, sim.Config{})
	leader := s.Leader()
	stale, promoted := s.Others(leader)[0], s.Others(leader)[1]
	old, lost := leader.Disk.Clone(), promoted.ID()
	promoted.Wipe()
	s.Run(time.Second)
	offers := s.Drop(all(to(stale), promotions))
	promoted.Start()
	s.until(func() bool { return !s.Map().Has(lost) && len(offers.Caught) > 0 })
	held := s.Drop(all(to(stale), raft))
	s.Run(500 * time.Millisecond) // The writer wants a third replica, and proposes that.

	// Only the promotion reaches the other voter, and nobody hears of its commit.
	s.CutOneWay(leader, stale)
	s.CutOneWay(leader, promoted)
	s.Deliver(offers.Caught[0])
	s.until(func() bool { return len(s.Voters()) == 3 })
	s.Run(10 * time.Millisecond)
	offers.Discard()
	held.Discard()
	leader.Crash()
	leader.Disk = old
	leader.Start()
	s.end()
}

// An old disk names two voters that have since been removed, and empty disks answer at both of
// their addresses. That proves nothing about the present voters, so the check must go on.
func TestEmptyDisksAtFormerVotersAddressesDoNotEndTheCheck(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	forgetful, first, second := s.castVoters()
	old := forgetful.Disk.Clone()
	for _, former := range []*sim.Node{first, second} {
		former.Crash()
		s.remove(former)
		s.Run(5 * time.Second)
		s.Await("the repair", s.Exposed)
	}
	others := s.Others(forgetful, first, second)
	stale, absent := others[0], others[1]
	if !slices.Contains(s.Replicas(0), stale) {
		stale, absent = absent, stale
	}
	s.commitWithout(stale, "without the stale voter")

	absent.Crash()
	forgetful.Crash()
	forgetful.Disk = old
	for _, former := range []*sim.Node{first, second} {
		former.Wipe()
		former.Start()
	}
	forgetful.Start()
	s.Run(time.Second)
	s.Mend(forgetful, stale)
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "two voters that lack a commit have gone on")
	s.end("without the stale voter")
}

func TestARestartedNodeThatWaitsOnlyForItsOwnDiskSaysSo(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Nodes[0]
	n.Crash()
	s.Run(time.Second)
	n.Start()
	n.StallDisk()
	s.expect(s.untilSaid("waiting for a write to its own disk") == n, "another node complains")
}
