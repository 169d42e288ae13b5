package stories

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// In these stories a voter is rolled back while another node is still collecting a
// quorum that has its vote or acknowledgement. The restart check's fence ends that quorum.

// Three voters promote a fourth, d, which is then elected and has a close acknowledged by the
// old leader, x. That one is rolled back, and asks only a and b, which know of no fourth voter
// and lack the close. Its acknowledgement still counts when the close reaches b a little later.
// Only messages are lost, and only one disk is bad.
func TestARolledBackVoterHearsFromAFourthThatMayLead(t *testing.T) {
	t.Parallel()
	var s *story
	for config := (sim.Config{Nodes: 5, Seed: *seed << 32}); ; config.Seed++ {
		if s = newStory(t, config); s.Writer(0) != s.Leader() && slices.Contains(s.Voters(), s.Writer(0)) {
			break
		}
	}
	s.save("before")
	x, a := s.Leader(), s.Writer(0)
	b := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == x || n == a })[0]
	learners, old := s.Others(x, a, b), x.Disk.Clone()

	// b is cut off, so x promotes d. a gets that entry, but never hears of its commit.
	s.Isolate(b)
	offers := s.overhear(all(from(x), to(a), promotions))
	s.until(func() bool { return len(*offers) > 0 })
	for _, n := range s.Others(a) {
		s.CutOneWay(n, a)
	}
	s.deliver(*offers, anything)
	s.until(func() bool { return len(s.Voters()) == 4 })
	s.Run(5 * time.Millisecond)
	s.Isolate(a)
	d := s.Voters()[slices.IndexFunc(s.Voters(), func(n *sim.Node) bool { return slices.Contains(learners, n) })]
	e := s.Others(x, a, b, d)[0]

	// x is stopped. Meanwhile x and b elect d, whose entries and maps don't reach b yet.
	lossy := s.Drop(all(to(b), func(m sim.Message) bool {
		return raftOfType(raftpb.MsgApp)(m) || raftOfType(raftpb.MsgSnap)(m) || maps(m)
	}))
	s.Mend(b, d)
	epoch := s.Epoch(0)
	x.Stop()

	// x starts on an old disk, out of reach of d and e, and passes the restart check.
	x.Disk = old
	s.Isolate(x)
	s.Mend(x, a)
	s.Mend(x, b)
	quiet := s.Drop(all(from(x, a), raft))
	x.Start()
	s.Run(300 * time.Millisecond)
	s.Cut(x, b)
	quiet.Discard()
	s.Run(time.Second) // x and a, two of the three voters that they know of, elect a.

	// d's entries reach b, and d commits them. b doesn't hear of that.
	lossy.Discard()
	taken := s.overhear(all(from(b), to(d), acknowledges))
	noCommit := s.Drop(all(to(b), func(m sim.Message) bool {
		return len(*taken) > 0 || maps(m)
	}))
	s.Try(time.Second, func() bool { return s.Epoch(0) > epoch })
	s.Isolate(d, e)
	noCommit.Discard()
	s.Mend(b, a)
	s.Mend(b, x)

	s.expectOneWriter(epoch, []*sim.Node{d, e}, []*sim.Node{a, b, x})
}

// demoteUnawares has the leader, a, replace the voter d by b. d gets the entry that demotes it, but
// hears nothing of its commit, so it still stands among four voters. a and d are left isolated.
// x is the other voter and e a learner. Restoring old gives x the disk that it began with.
func demoteUnawares(t *testing.T) (s *story, a, x, b, d, e *sim.Node, old *memdisk.Image) {
	t.Parallel()
	for config := (sim.Config{Nodes: 5, Seed: *seed << 32}); ; config.Seed++ {
		if s = newStory(t, config); s.Writer(0) == s.Leader() {
			break
		}
	}
	s.save("before")
	a = s.Leader()
	others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == a })
	x, d, old = others[0], others[1], others[0].Disk.Clone()

	s.Isolate(d)
	offers := s.overhear(all(from(a), to(d), raftOfType(raftpb.MsgApp)))
	s.until(func() bool { return !slices.Contains(s.Voters(), d) })
	s.Run(5 * time.Millisecond)
	s.Isolate(a)
	s.Drop(all(to(d), maps))
	for _, m := range (*offers)[:slices.IndexFunc(*offers, demotions)+1] {
		s.Deliver(m)
		s.Run(2 * time.Millisecond)
	}
	s.expect(len(d.Map().VoterList()) == 4, "d doesn't believe in four voters")
	b = slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == a || n == x })[0]
	return s, a, x, b, d, s.Others(a, x, b, d)[0], old
}

// electDemoted has x and b elect d, whose entries don't reach b yet. It returns the rules that
// drop the other candidates' pre-votes, and those entries.
func (s *story) electDemoted(a, x, b, d, e *sim.Node) (rivals, lossy *sim.Rule) {
	rivals = s.Drop(all(from(x, b), raftOfType(raftpb.MsgPreVote)))
	lossy = s.Drop(all(to(b), func(m sim.Message) bool { return raftOfType(raftpb.MsgApp)(m) || raftOfType(raftpb.MsgSnap)(m) }))
	s.Drop(all(from(d, e), to(a, x, b), maps))
	for _, n := range []*sim.Node{x, b, e} {
		s.Mend(d, n)
	}
	early := s.Drop(raftOfType(raftpb.MsgPreVote))
	s.Run(8 * time.Second) // Until d is trusted with work again.
	early.Discard()
	s.Run(1500 * time.Millisecond)
	return rivals, lossy
}

// d is elected, and has a close acknowledged by x. That one is rolled back, and asks only a and b,
// since d no longer votes and no promotion is pending. Its acknowledgement still counts when the
// close reaches b a little later. Only messages are lost, and only one disk is bad.
func TestARolledBackVoterOutlivesADemotedOneThatLeads(t *testing.T) {
	s, a, x, b, d, e, old := demoteUnawares(t)

	epoch := s.Epoch(0)
	rivals, lossy := s.electDemoted(a, x, b, d, e)

	// x starts on an old disk, out of reach of d and e, and passes the restart check.
	x.Crash()
	x.Disk = old
	s.Isolate(x)
	s.Mend(x, a)
	s.Mend(x, b)
	quiet := s.Drop(all(from(x, a), raft))
	x.Start()
	s.Run(300 * time.Millisecond)
	s.Cut(x, b)
	quiet.Discard()
	rivals.Discard()
	s.Run(time.Second) // x and a, two of the three voters, elect one of themselves.

	// d's entries reach b, and d commits them. b doesn't hear of that.
	lossy.Discard()
	taken := s.overhear(all(from(b), to(d), acknowledges))
	noCommit := s.Drop(all(to(b), func(sim.Message) bool { return len(*taken) > 0 }))
	s.Run(300 * time.Millisecond)
	s.Isolate(d, e)
	noCommit.Discard()
	s.Mend(b, a)
	s.Mend(b, x)

	ours, theirs := d.Map(), a.Map()
	s.expectOneWriter(epoch, []*sim.Node{d, e}, []*sim.Node{a, b, x})
	if ours.Term < theirs.Term && ours.Version > theirs.Version {
		t.Fatalf("the map has forked: version %d in term %d, and then version %d in term %d", ours.Version, ours.Term, theirs.Version, theirs.Term)
	}
}

// d's requests for votes are lost, so its term runs ahead. x votes for it once, and is rolled back.
// Neither a nor b has seen that term, so x goes on with a in an earlier one, while b's vote elects d.
func TestARolledBackVoterOutlivesADemotedOneThatStands(t *testing.T) {
	s, a, x, b, d, _, old := demoteUnawares(t)
	rivals := s.Drop(all(from(x, b), raftOfType(raftpb.MsgPreVote)))
	requests := s.Drop(raftOfType(raftpb.MsgVote))
	s.Mend(d, x)
	s.Mend(d, b)
	s.until(func() bool { return len(requests.Caught) >= 15 })
	last := requests.Caught[len(requests.Caught)-3:]
	s.deliver(last, to(x))
	s.Run(20 * time.Millisecond)
	requests.Discard()

	before := a.Map()
	x.Crash()
	x.Disk = old
	s.Isolate(x)
	s.Mend(x, a)
	s.Mend(x, b)
	s.Drop(all(from(x, a), to(b), raft))
	s.Drop(all(to(b), maps)) // With a newer map, b would refuse d's older log.
	x.Start()
	s.Run(150 * time.Millisecond)
	s.Cut(x, b)

	appends := s.overhear(all(from(d), raftOfType(raftpb.MsgApp)))
	s.deliver(last, to(b))
	s.Run(20 * time.Millisecond)
	s.Isolate(d)
	rivals.Discard()
	s.until(func() bool { return a.Map().Term > before.Term })
	usurps := func(r *raftpb.Message) bool { return r.GetTerm() >= a.Map().Term }
	if slices.ContainsFunc(*appends, func(m sim.Message) bool { return anyRaft(m, usurps) }) {
		t.Fatalf("%v leads term %d or a later one, and lacks what %v committed in that term", d, a.Map().Term, a)
	}
}

// d commits a close with the acknowledgement of x's earlier boot, between the two rounds of x's
// check. Only b's second answer shows the close, and its first then arrives once more.
func TestALateAnswerToTheFirstRoundHidesNoCommit(t *testing.T) {
	s, a, x, b, d, e, old := demoteUnawares(t)

	epoch := s.Epoch(0)
	rivals, lossy := s.electDemoted(a, x, b, d, e)

	// x starts on an old disk, and completes the first round.
	x.Crash()
	x.Disk = old
	s.Isolate(x)
	s.Mend(x, a)
	s.Mend(x, b)
	firstAnswers := s.overhear(all(from(b), to(x), standings))
	secondRound, quiet := s.Drop(fences), s.Drop(all(from(x, a), raft))
	x.Start()
	secondRound.Wait()

	// d's entries reach b, and d commits them. b doesn't hear of that.
	lossy.Discard()
	taken := s.overhear(all(from(b), to(d), acknowledges))
	s.Drop(all(from(d, e), to(b), func(sim.Message) bool { return len(*taken) > 0 }))
	s.untilClosed(epoch)
	s.Isolate(d, e)

	secondRound.Discard()
	s.Run(300 * time.Millisecond)
	s.Isolate(b)
	s.Run(10 * time.Millisecond)
	s.Deliver((*firstAnswers)[0])
	quiet.Discard()
	rivals.Discard()
	s.Run(2 * time.Second)
	s.expect(a.Map().Term <= d.Map().Term, "%v and %v have elected a leader that lacks a committed close", a, x)
}

// The check's fence is above every forgotten vote only if no candidate gets two terms ahead of its
// quorum. Here the other voter hears one request for a pre-vote, and its answer is repeated.
func TestARepeatedPreVoteCountsForOneTermOnly(t *testing.T) {
	s := begin(t, sim.Config{})
	leader, candidate, voter := s.castVoters()
	s.Drop(all(from(voter), raftOfType(raftpb.MsgPreVote)))
	grants := s.overhear(all(from(voter), raftOfType(raftpb.MsgPreVoteResp)))
	requests := s.Drop(raftOfType(raftpb.MsgVote))
	leader.Crash()
	requests.Wait()
	s.Drop(all(to(voter), raft))
	s.Run(10 * time.Millisecond)

	stood := len(requests.Caught)
	retries := s.overhear(all(from(candidate), raftOfType(raftpb.MsgPreVote)))
	s.until(func() bool { return len(*retries) > 0 })
	s.deliver(*grants, anything)
	s.Run(100 * time.Millisecond)
	s.expect(len(requests.Caught) == stood, "%v stands two terms ahead of %v", candidate, voter)
}

// A term that is only in memory is no promise, since a power cut would undo it.
func TestAFenceCountsOnlyOnceItIsSynced(t *testing.T) {
	s := begin(t, sim.Config{})
	_, restarted, stalled := s.castVoters()
	stalled.StallDisk()
	restarted.Reboot()
	sent := s.overhear(all(from(restarted), raft))
	s.Run(2 * time.Second)
	s.expect(len(*sent) == 0, "%v takes part in Raft, though %v has not synced the fence", restarted, stalled)
	stalled.ResumeDisk()
	s.until(func() bool { return len(*sent) > 0 })
}

// expectOneWriter offers an append to each side of a partition, in an epoch of shard 0
// after the given one, and wants them not to be acknowledged at one offset.
func (s *story) expectOneWriter(after record.Epoch, side, otherSide []*sim.Node) {
	s.t.Helper()
	first, second := s.appendAtAny(after, side), s.appendAtAny(after, otherSide)
	if first != nil && second != nil && first.Offset == second.Offset {
		s.t.Fatalf("two appends were acknowledged at offset %d: in epoch %d by %s, and in epoch %d by %s",
			first.Offset, first.Epoch, first.Writer, second.Epoch, second.Writer)
	}
}

// appendAtAny returns the acknowledgement of an append by whichever of the nodes serves
// shard 0 in an epoch after the given one, or nil if there is none within ten seconds.
func (s *story) appendAtAny(after record.Epoch, nodes []*sim.Node) *api.Response {
	request := write(s.Rand.Uint64()|1, "on "+nodes[0].String())
	for deadline := s.Now() + 10*time.Second; s.Now() < deadline; s.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			if !n.Status().Shards[0].Serving || n.Map().Shards[0].Open().Epoch <= after {
				continue
			}
			call := s.Dial(n).Send(request)
			answered := s.Try(time.Second, func() bool { return len(call.Answers) > 0 })
			if answered && call.Wait().Code == api.Code_OK {
				return call.Wait()
			}
		}
	}
	return nil
}

func maps(m sim.Message) bool { return m.RaftStatus != nil && m.RaftStatus.Map != nil }

func fences(m sim.Message) bool { return m.StatusRequest != nil && m.StatusRequest.Fence != 0 }

func anyRaft(m sim.Message, ok func(*raftpb.Message) bool) bool {
	return slices.ContainsFunc(m.Raft, func(encoded []byte) bool {
		decoded := new(raftpb.Message)
		return proto.Unmarshal(encoded, decoded) == nil && ok(decoded)
	})
}

func acknowledges(m sim.Message) bool {
	return anyRaft(m, func(r *raftpb.Message) bool { return r.GetType() == raftpb.MsgAppResp && !r.GetReject() })
}

func promotions(m sim.Message) bool { return changesVoters(m, raftpb.ConfChangeAddNode) }
func demotions(m sim.Message) bool  { return changesVoters(m, raftpb.ConfChangeAddLearnerNode) }

func changesVoters(m sim.Message, kind raftpb.ConfChangeType) bool {
	return anyRaft(m, func(r *raftpb.Message) bool {
		return slices.ContainsFunc(r.Entries, func(entry *raftpb.Entry) bool {
			change := new(raftpb.ConfChange)
			return entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, change) == nil && change.GetType() == kind
		})
	})
}
