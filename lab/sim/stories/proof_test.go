package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These stories kill a process whose machine stays up, and then test the note that proves its disk.

// moveAway kills a node and starts it on another machine, with a copy of its disk. It returns
// the original, whose note still matches it.
func (s *story) moveAway(n *sim.Node) (original *memdisk.Image) {
	n.Kill()
	original, n.Disk = n.Disk, n.Disk.Clone()
	n.Start()
	s.Run(3 * time.Second)
	return original
}

func TestACrashBesideADeadNodeNeedsNoOperator(t *testing.T) {
	for _, deadFor := range []time.Duration{time.Second, 10 * time.Second} {
		for dead := range 3 {
			t.Run(fmt.Sprintf("node %d dead for %v", dead, deadFor), func(t *testing.T) {
				s := begin(t, sim.Config{Shards: 6})
				s.save("before")
				s.Nodes[dead].Crash()
				s.Run(deadFor)
				two := s.Others(s.Nodes[dead])
				for _, killed := range [][]*sim.Node{two[:1], two[1:], two, two[:1], two[:1]} {
					for _, n := range killed {
						n.Restart()
					}
					began := s.Now()
					s.appendEverywhere()
					s.expect(s.Now()-began < 3*time.Second, "it took %v to serve again", s.Now()-began)
				}
				s.expectReached(coverage.VoterProved, coverage.ReplicaProved)
				s.expect(slices.Contains(s.client.Read(orders), "before"), "an event is gone")
			})
		}
	}
}

func TestACrashLoopKeepsTheProof(t *testing.T) {
	s := begin(t, sim.Config{})
	dead, killed, _ := s.cast()
	dead.Crash()
	s.save("before")
	for range 20 {
		killed.Restart()
		s.Run(s.Between(0, 30*time.Millisecond))
	}
	s.save("after")
	s.end("before", "after")
}

// The killed replica alone has the last event, and its epoch has three replicas.
func TestAReplicaThatWasKilledEndsAnEpochWithoutItsWriter(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, killed, stale := s.cast()
	lag := s.Drop(all(to(stale), records))
	s.save("before")
	writer.Crash()
	killed.Restart()
	lag.Discard()
	s.save("after")
	s.expectReached(coverage.ReplicaProved)
	s.end("before", "after")
}

func TestOnlyACrashOfTheProcessLeavesAProof(t *testing.T) {
	for name, end := range map[string]func(*sim.Node){
		"a power cut":        (*sim.Node).Crash,
		"a later power cut":  func(n *sim.Node) { n.Kill(); n.Crash() },
		"a failed sync":      (*sim.Node).FailSync,
		"a copy of the disk": func(n *sim.Node) { n.Kill(); n.Disk = n.Disk.Clone() },
		"a shorter Raft log": func(n *sim.Node) { n.Kill(); n.Disk.DamageRaftLog(1) },
		"damage":             func(n *sim.Node) { n.Disk.DamageRun(0, 1, 0); n.Disk.Scrub(); n.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.save("first")
			dead, restarted, _ := s.cast()
			dead.Crash()
			s.save("on two")
			end(restarted)
			// The first boot afterwards has a note of its own, which must prove nothing of the boots before.
			for range 2 {
				restarted.Restart()
				s.Run(3 * time.Second)
				s.expect(s.Leader() == nil, "the node went on without a proof")
			}
			s.end("first", "on two")
		})
	}
}

func TestAVoterThatRanElsewhereIsNotProvedByItsOldMachine(t *testing.T) {
	s := begin(t, sim.Config{})
	_, moved, stale := s.castVoters()
	original := s.moveAway(moved)
	s.commitWithout(stale, "without the stale voter")
	s.expectWaitAfterRollback(moved, original, s.Others(moved, stale)[0])
	s.end("without the stale voter")
}

func TestAReplicaThatRanElsewhereIsNotProvedByItsOldMachine(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, moved, _ := s.cast()
	original := s.moveAway(moved)
	s.until(func() bool { return slices.Contains(s.Replicas(0)[1:], moved) })
	writer, epoch := s.Writer(0), s.Epoch(0)
	stale := slices.DeleteFunc(s.Replicas(0), func(n *sim.Node) bool { return n == writer || n == moved })[0]
	s.Drop(all(to(stale), records))
	s.save("acknowledged")

	writer.Pause()
	moved.Crash()
	moved.Disk = original
	moved.Start()
	s.Run(10 * time.Second)
	s.expect(s.Epoch(0) == epoch, "the epoch was closed without the writer")
	s.end("acknowledged")
}

// A boot that took part unseen by the keeper would make its farewell stale.
func TestAVoterThatIsKilledAfterItsFarewellHasNoProof(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	s.Cut(stopped, third)
	s.Run(time.Second)
	answer := s.Hold(all(from(keeper), standings, func(m sim.Message) bool { return m.RaftStatus.HoldsFarewell }))
	kept := s.overhear(all(from(stopped), farewells, func(m sim.Message) bool { return m.StatusRequest.Farewell.Ticket != 0 }))
	stopped.Terminate()
	s.until(func() bool { return len(*kept) > 0 })
	s.Run(5 * time.Millisecond)
	s.expect(stopped.Running(), "the node has exited")
	stopped.Kill()
	answer.Discard()

	s.Mend(stopped, third)
	s.Isolate(keeper)
	stopped.Start()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "the node took part, and its keeper never heard of that")
	s.end()
}

func TestAnOldDiskGetsNoProofBeforeItHasCaughtUp(t *testing.T) {
	s := begin(t, sim.Config{})
	_, restored, other := s.castVoters()
	old := restored.Disk.Clone()
	s.closeWithout(other)
	s.Heal()
	s.Run(time.Second)

	// It passes its check and hears of a leader, but gets no entries.
	lag := s.Drop(all(to(restored), func(m sim.Message) bool {
		m.Raft = slices.DeleteFunc(slices.Clone(m.Raft), func(encoded []byte) bool {
			raft := new(raftpb.Message)
			return proto.Unmarshal(encoded, raft) != nil || raft.GetType() != raftpb.MsgHeartbeat
		})
		if m.RaftStatus != nil {
			m.RaftStatus.Map = nil
		}
		return false
	}))
	restored.Crash()
	restored.Disk = old
	restored.Start()
	s.Run(3 * time.Second)
	s.expect(s.Leader() != nil, "the others have no leader")

	lag.Discard()
	restored.Restart()
	s.Run(3 * time.Second)
	s.expect(s.Reached[string(coverage.VoterProved)] == 0, "an old disk was proved")
	s.end()
}

func TestAVoterThatMissedAnElectionKeepsItsProof(t *testing.T) {
	s := begin(t, sim.Config{})
	killed, dead, _ := s.castVoters()
	killed.Kill()
	s.until(func() bool { return s.Leader() != nil && s.Leader() != killed })
	s.save("before")
	dead.Crash()
	killed.Start()
	s.until(func() bool { return s.Leader() != nil && s.Leader() != dead })
	s.expectReached(coverage.VoterProved)
	s.end("before")
}
