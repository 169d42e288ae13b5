package stories

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

var five = sim.Config{Nodes: 5, Shards: 20}

// trickle appends to every shard ten times a second, and fails the story if an append
// does. It returns a function that gives the longest wait since it was last called.
func (s *story) trickle() (longestWait func() time.Duration) {
	var longest time.Duration
	for shard := range s.Map().Shards {
		stream := s.NameIn(record.ShardID(shard))
		s.Every(100*time.Millisecond+time.Duration(shard)*time.Millisecond, func() {
			sent := s.Now()
			s.client.Append(stream, s.client.Unique()).Then = func(op *sim.Op) {
				s.expect(op.Err == nil, "an append failed: %v", op.Err)
				longest = max(longest, s.Now()-sent)
			}
		})
	}
	return func() time.Duration {
		defer func() { longest = 0 }()
		return longest
	}
}

// roles counts the shards that a node writes, and those that it is a replica of.
func (s *story) roles(n *sim.Node) (writes, replicates int) {
	for shard := range s.Map().Shards {
		switch slices.Index(s.Replicas(record.ShardID(shard)), n) {
		case 0:
			writes, replicates = writes+1, replicates+1
		case 1, 2:
			replicates++
		}
	}
	return writes, replicates
}

// epochs sums all shards' epochs, and so rises by one with each change.
func (s *story) epochs() (sum record.Epoch) {
	for _, shard := range s.Map().Shards {
		sum += shard.Open().Epoch
	}
	return sum
}

// throttle lets a node run for only the end of each period, until lift is called.
func (s *story) throttle(n *sim.Node, stopped, period time.Duration) (lift func()) {
	var lifted bool
	s.Every(period, func() {
		if !lifted {
			n.Pause()
			s.After(stopped, n.Resume)
		}
	})
	return func() { lifted = true }
}

func TestOfThreeNodesASlowOneStaysAFollowerAndAFullOneDoesNot(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6})
	s.trickle()
	n := s.Nodes[0]
	lift := s.throttle(n, 40*time.Millisecond, 50*time.Millisecond)
	s.Run(5 * time.Second)
	writes, replicates := s.roles(n)
	s.expect(writes == 0 && replicates == 6, "slow, it writes %d shards and serves %d", writes, replicates)

	n.FillDisk()
	s.Run(time.Second)
	_, replicates = s.roles(n)
	s.expect(replicates == 0, "full, it serves %d shards", replicates)
	n.ResumeDisk()
	lift()
	s.Settle()
}

// With one slow disk, the other two replicas commit. With two, every commit waits for one of them.
func TestNoShardKeepsTwoSlowDisks(t *testing.T) {
	s := begin(t, five)
	longestWait := s.trickle()
	s.Nodes[0].SlowDisk(160 * time.Millisecond)
	s.Nodes[1].SlowDisk(160 * time.Millisecond)
	s.Run(10 * time.Second)
	longestWait()
	s.Run(2 * time.Second)
	s.expect(longestWait() < 10*time.Millisecond, "appends still wait for a slow disk")
}

func TestOnlyTheSlowestOfTwoSlowNodesIsRelieved(t *testing.T) {
	expectOnlyTheSlowestRelieved(t, 20*time.Millisecond, 55*time.Millisecond)
}

// A node that is only 20 ms late may pass for well once it is idle, and get its shards back without the budget.
func TestOnlyTheSlowestOfTwoVerySlowNodesIsRelieved(t *testing.T) {
	expectOnlyTheSlowestRelieved(t, 45*time.Millisecond, 120*time.Millisecond)
}

// expectOnlyTheSlowestRelieved delays two nodes. The others have room for one node's work, but not plenty for two.
func expectOnlyTheSlowestRelieved(t *testing.T, delay, longerDelay time.Duration) {
	const busy = 0.3
	s := beginCrowd(t, sim.Config{Nodes: 5, Shards: five.Shards, FiniteCPU: true}, busy*5/sim.AppendCost.Seconds(), 0, direct)
	slow, slowest := s.Nodes[0], s.Nodes[1]
	s.delay(delay, from(slow))
	s.untilRelieved(slow)
	s.delay(longerDelay, from(slowest))
	s.Run(15 * time.Second)
	s.expect(len(s.writtenBy(slowest)) == 0, "the slowest node still writes")
	s.expect(len(s.writtenBy(slow)) > 0, "two nodes are without writers")
}

func TestTwoSlowNodesAreRelievedIfTheOthersHaveRoom(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 7, Shards: 20})
	s.trickle()
	slow := s.Nodes[:2]
	s.delay(55*time.Millisecond, from(slow...))
	s.Run(15 * time.Second)
	s.expect(len(s.writtenBy(slow[0]))+len(s.writtenBy(slow[1])) == 0, "a slow node still writes")
}

// TCP turns packet loss into stalls of one connection at a time, each for a retransmission timeout.
func TestANodeThatLosesPacketsIsRelieved(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	lossy := s.Nodes[0]
	s.Every(400*time.Millisecond, func() {
		connection := all(from(lossy), to(s.Others(lossy)[s.Rand.IntN(len(s.Nodes)-1)]), on(peer.Replication))
		s.After(200*time.Millisecond, s.Hold(connection).Release)
	})
	s.Run(10 * time.Second)
	s.expect(s.mostWrittenIn(10*time.Second, lossy) == 0, "a lossy node still writes")
}

func TestAProbationEndsWhenAnotherNodeFails(t *testing.T) {
	s := begin(t, five)
	flapper, dead := s.Nodes[0], s.Nodes[1]
	lift := s.throttle(flapper, 1200*time.Millisecond, 20*time.Second)
	s.Run(90 * time.Second)
	lift()
	s.expect(len(s.writtenBy(flapper)) == 0, "it is not on probation")
	dead.Crash()
	s.Run(5 * time.Second)
	for id, shard := range s.Map().Shards {
		s.expect(shard.Homes[0] != flapper.ID() || s.Writer(record.ShardID(id)) == flapper, "shard %d is not back", id)
	}
}

// The leader's disk fills, and so does that of the first voter to stand, in the midst of its election.
func TestAnElectionIsNotLeftToAVoterThatGivesWay(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 2 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			leader := s.Leader()
			others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
			first := slices.MinFunc(others, func(a, b *sim.Node) int { return cmp.Compare(a.ID(), b.ID()) })
			leader.FillDisk()
			s.After(delay, first.FillDisk)
			s.RunUntil(100*time.Millisecond, func() bool {
				now := s.Leader()
				return now != nil && now != leader && now != first
			})
		})
	}
}

// Callers without the Go client pass every request through one node, whoever writes the shard.
func TestASlowNodeSendsItsCallersElsewhere(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	slow := s.Nodes[0]
	lift := s.throttle(slow, 40*time.Millisecond, 50*time.Millisecond)
	s.Run(3 * time.Second)
	for _, n := range s.Nodes {
		s.expect(n.InTouch() == (n != slow), "%v is in touch: %t", n, n.InTouch())
	}
	lift()
	s.Settle()
	s.expect(slow.InTouch(), "it still sends its callers away")
}

// The only voter that is well has just restarted, which ends the leader's term, and its log is too old to win.
func TestVotersThatGiveWayStandIfNobodyElseCanWin(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 10})
	leader := s.Leader()
	others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
	well := others[0]
	well.Crash()
	s.Run(timing.DeadAfter / 2) // It must still be a voter when it is back.
	// The closes for the full disks stay uncommitted, so no map brings them to the restarted voter.
	acknowledgements := s.Drop(all(from(others[1]), to(leader), func(m sim.Message) bool { return len(m.Raft) > 0 }))
	leader.FillDisk()
	others[1].FillDisk()
	s.Run(100 * time.Millisecond)
	// Until they hear that it is well, the other two have nobody to give way to.
	s.After(50*time.Millisecond, s.Drop(raftOfType(raftpb.MsgPreVote)).Discard)
	well.Start()
	s.Run(20 * time.Millisecond)
	acknowledgements.Release()
	s.RunUntil(time.Second, func() bool { return s.Leader() == well })
}

func TestANodeThatHasJustReturnedCanTakeAFullOnesWork(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: time.Second}})
	writer, returning, _ := s.cast()
	returning.Crash()
	s.Run(3 * time.Second)
	returning.Start()
	s.Run(500 * time.Millisecond)
	writer.FillDisk()
	s.Run(50 * time.Millisecond)
	s.save("on the other two")
}

// An operator who sees no backlog may replace the next disk.
func TestANodeThatIsStillMarkedAwayHasABacklog(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: time.Second}})
	_, returning, _ := s.cast()
	returning.Crash()
	s.Run(3 * time.Second)
	s.save("on two disks")
	unheard := s.Drop(all(from(returning), heartbeats))
	returning.Start()
	s.Run(time.Second)
	s.expect(returning.Map().Version == s.Map().Version, "it doesn't know that it is away")
	s.expect(returning.Status().RepairShards > 0, "it lacks a record, and has nothing to copy")
	unheard.Discard()
	s.Settle()
}

// The old leader is no longer one once it has voted, and the winner has yet to say that it leads.
func TestALeaderWhoseDiskFillsLeavesTheElectionToItsSuccessor(t *testing.T) {
	for name, c := range map[string]struct{ getsRoom, missesVote bool }{
		"it stays full": {}, "it gets room as it votes": {getsRoom: true}, "it misses the vote": {missesVote: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			for range 5 {
				leader := s.Leader()
				watch := s.Drop(func(m sim.Message) bool {
					if c.getsRoom && raftOfType(raftpb.MsgPreVote)(m) {
						leader.ResumeDisk()
					}
					return c.missesVote && m.To == leader && raftOfType(raftpb.MsgVote)(m)
				})
				clear(s.Reached)
				leader.FillDisk()
				s.Run(100 * time.Millisecond)
				s.expect(s.Leader() != nil, "the epoch store has no leader")
				atMost(s, "campaigns", s.Reached[string(coverage.Campaigned)], 1)
				watch.Discard()
				leader.ResumeDisk()
				s.SettleAfterProbation()
			}
		})
	}
}
