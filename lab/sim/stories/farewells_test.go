package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These stories stop a voter in good order, and then attack its farewell with old disks.

func farewells(m sim.Message) bool { return m.StatusRequest != nil && m.StatusRequest.Farewell != nil }

// appendEverywhere appends an event in each shard, and waits for all of them.
func (s *story) appendEverywhere() {
	s.t.Helper()
	for shard := range s.Map().Shards {
		s.client.Append(s.NameIn(record.ShardID(shard)), s.client.Unique()).Must()
	}
}

// castVoters returns the epoch store's leader and its two other voters.
func (s *story) castVoters() (leader, a, b *sim.Node) {
	leader = s.Leader()
	others := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
	return leader, others[0], others[1]
}

// stopWithKeeper stops a voter so that its farewell is not left with the voter called
// third, and returns a copy of the stopped disk.
func (s *story) stopWithKeeper(stopped, keeper, third *sim.Node) *memdisk.Image {
	s.t.Helper()
	kept := s.overhear(all(from(keeper), standings, func(m sim.Message) bool { return m.RaftStatus.HoldsFarewell }))
	s.Cut(stopped, third)
	s.Run(time.Second)
	stopped.Stop()
	s.Mend(stopped, third)
	s.expect(len(*kept) > 0, "%v holds no farewell", keeper)
	return stopped.Disk.Clone()
}

// commitWithout isolates a voter, has the other two change the map, and saves an event.
func (s *story) commitWithout(stale *sim.Node, event string) {
	s.t.Helper()
	s.until(func() bool { return s.Leader() != nil })
	s.closeWithout(stale)
	s.save(event)
	s.expect(stale.Map().Version < s.Map().Version, "the isolated voter has the newest map")
}

// keepStale lets a node hear everything but Raft's messages and newer maps.
func (s *story) keepStale(n *sim.Node) {
	s.Drop(all(to(n), func(m sim.Message) bool {
		m.Raft = nil
		if m.RaftStatus != nil {
			m.RaftStatus.Map = nil
		}
		return false
	}))
}

// expectWaitAfterRollback leaves a stale keeper with a voter that has an old disk.
// Between them they lack a commit, so they must wait for the third voter.
func (s *story) expectWaitAfterRollback(n *sim.Node, old *memdisk.Image, third *sim.Node) {
	s.t.Helper()
	third.Crash()
	n.Crash()
	n.Disk = old
	n.Start()
	s.Heal()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "two voters that lack a commit have gone on")
}

func TestTwoNodesRestartInTurnBesideADeadThird(t *testing.T) {
	for _, deadFor := range []time.Duration{0, 300 * time.Millisecond, 10 * time.Second} {
		for dead := range 3 {
			t.Run(fmt.Sprintf("node %d dead for %v", dead, deadFor), func(t *testing.T) {
				s := begin(t, sim.Config{Shards: 6})
				s.appendEverywhere()
				s.Nodes[dead].Crash()
				s.Run(deadFor)
				for _, n := range s.Others(s.Nodes[dead]) {
					n.Stop()
					s.Run(time.Second)
					n.Start()
					s.appendEverywhere()
					s.until(func() bool { return n.Status().Ready })
				}
				s.expectReached(coverage.FarewellInherited, coverage.TwoReplicas)
			})
		}
	}
}

func TestAFarewellMakesAnOldDiskSafeWhenTheKeeperHasEverything(t *testing.T) {
	s := begin(t, sim.Config{})
	dead, restarted, _ := s.cast()
	old := restarted.Disk.Clone()
	dead.Crash()
	s.save("on two")

	restarted.Stop()
	restarted.Disk = old
	restarted.Start()
	s.save("after")
	s.expectReached(coverage.FarewellShowedOldDisk)
	s.end("on two", "after")
}

func TestAFarewellKeepsAnOldDiskFromElectingAStaleKeeper(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	old := stopped.Disk.Clone()
	s.commitWithout(keeper, "without the keeper")

	// The keeper gets the farewell, and none of the entries or maps that it lacks.
	third.Crash()
	s.Heal()
	s.keepStale(keeper)
	s.Run(time.Second)
	stopped.Stop()
	s.expectWaitAfterRollback(stopped, old, third)
	s.expectReached(coverage.FarewellShowedOldDisk, coverage.VoteWithheld)

	// The node has proof that its disk is old, so it won't take an operator's word either.
	s.untilSaid("entries from "+third.Addr, "nobody can vouch")
	s.expectCode(s.Dial(stopped).Send(&api.Request{Admin: stopped.Vouching()}), api.Code_INVALID)

	// Nor does it leave a new farewell, which would tell only of what the old disk has.
	stopped.Stop()
	s.expectWaitAfterRollback(stopped, old, third)
	s.end("without the keeper")
}

// The copy is of a cleanly stopped disk, and is restored after a later boot has voted.
func TestAFarewellIsGoodForOneBootOnly(t *testing.T) {
	for _, replayed := range []bool{false, true} {
		t.Run(fmt.Sprint("replayed ", replayed), func(t *testing.T) {
			s := begin(t, sim.Config{})
			third, stopped, keeper := s.castVoters()
			sent := s.overhear(farewells)
			old := s.stopWithKeeper(stopped, keeper, third)
			stopped.Start()
			s.Settle()
			s.expectReached(coverage.FarewellInherited)

			s.commitWithout(keeper, "without the keeper")
			if replayed {
				s.deliver(*sent, anything)
				s.Run(time.Millisecond)
			}
			s.expectWaitAfterRollback(stopped, old, third)
			s.end("without the keeper")
		})
	}
}

// The next boot goes on with the keeper, unseen by the third voter. A copy of the farewell there would be stale.
func TestAFarewellHasOneKeeper(t *testing.T) {
	s := begin(t, sim.Config{})
	_, stopped, _ := s.castVoters()
	kept := s.overhear(func(m sim.Message) bool { return standings(m) && m.RaftStatus.HoldsFarewell })
	stopped.Stop()
	s.expect(len(*kept) > 0, "nobody holds a farewell")
	keeper, old := (*kept)[0].From, stopped.Disk.Clone()
	third := s.Others(stopped, keeper)[0]

	s.Isolate(third)
	stopped.Start()
	s.until(func() bool { return slices.Contains(s.Replicas(0), stopped) })
	s.commitWithout(third, "without the third")
	s.expectWaitAfterRollback(stopped, old, keeper)
	s.end("without the third")
}

// If this boot could go on with the third voter, the keeper's farewell would be stale.
func TestABootThatTheKeeperNeverSawTakesNoPart(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	third, stopped, keeper := s.castVoters()
	old := s.stopWithKeeper(stopped, keeper, third)
	s.Isolate(keeper)
	stopped.Start()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == nil, "the store went on behind the keeper's back")
	clear(s.Reached)

	// So the farewell is still true for the boot after that, on the copy too.
	third.Crash()
	stopped.Crash()
	stopped.Disk = old
	stopped.Start()
	s.Heal()
	s.until(func() bool { return s.Leader() != nil })
	s.expectReached(coverage.FarewellInherited)
	s.end("before")
}

// The stopped voter loses its vote, restarts as a learner, which needn't ask the keeper,
// and is promoted again. The voters are then the same three, and the farewell is stale.
func TestAKeeperForgetsAFarewellWhenTheVotersChange(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	third, stopped, keeper := s.castVoters()
	spare := s.Others(s.Voters()...)[0]
	s.Drop(all(from(keeper), raftOfType(raftpb.MsgPreVote)))
	old := s.stopWithKeeper(stopped, keeper, third)
	s.until(func() bool { return !slices.Contains(s.Voters(), stopped) })

	s.Cut(stopped, keeper)
	stopped.Start()
	s.until(func() bool { return stopped.Status().Ready })
	spare.Crash()
	s.until(func() bool { return !slices.Contains(s.Voters(), spare) })
	s.Run(time.Second)
	s.Isolate(keeper)
	s.client.Admin(third, &api.Admin{Remove: spare.Addr, Force: true}).Must()
	s.until(func() bool { return !s.Map().Has(spare.ID()) })

	s.expectWaitAfterRollback(stopped, old, third)
	s.end()
}

// The keeper runs, and has not heard of the new boot, so it would give the farewell to a later one.
func TestVouchingPassesNoKeeperThatIsStillHeard(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	old := s.stopWithKeeper(stopped, keeper, third)
	s.CutOneWay(stopped, keeper)
	s.CutOneWay(third, keeper)
	stopped.Start()
	s.Run(500 * time.Millisecond)
	s.client.Admin(stopped, stopped.Vouching())
	s.client.Append(orders, "first")
	s.Run(3 * time.Second)

	stopped.Crash()
	stopped.Disk = old
	s.Cut(stopped, third)
	s.Cut(keeper, third)
	s.Mend(stopped, keeper)
	stopped.Start()
	s.Run(3 * time.Second)
	s.end("first")
}

// An operator wrongly vouches while the keeper is only cut off. That boot has no more
// questions when the link returns, but its heartbeats void the farewell.
func TestAHeartbeatFromALaterBootVoidsAFarewell(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	old := s.stopWithKeeper(stopped, keeper, third)
	s.Isolate(keeper)
	stopped.Start()
	s.vouch(stopped)
	s.Run(3 * time.Second)
	s.Drop(all(from(stopped), func(m sim.Message) bool { return m.StatusRequest != nil }))
	s.Mend(keeper, stopped)
	s.Mend(keeper, third)
	s.Settle()

	s.commitWithout(keeper, "without the keeper")
	s.expectWaitAfterRollback(stopped, old, third)
	s.end("without the keeper")
}

// The old disk and the keeper both missed some terms, in which the voter may have voted.
func TestAVoterResumesInALaterTermThanItsFarewells(t *testing.T) {
	s := begin(t, sim.Config{})
	third, stopped, keeper := s.castVoters()
	old, term := stopped.Disk.Clone(), s.Map().Term
	s.keepStale(keeper)
	for range 3 {
		third.Reboot() // Each restart check begins a new term.
		s.Run(time.Second)
	}
	third.Crash()
	s.Run(time.Second)
	sent := s.overhear(farewells)
	stopped.Stop()
	last := (*sent)[0].StatusRequest.Farewell.Term
	s.expect(last >= term+3, "the terms have not moved on")

	beats := s.overhear(all(from(stopped), func(m sim.Message) bool { return m.Heartbeat != nil && m.Heartbeat.Health.Term != 0 }))
	stopped.Disk = old
	stopped.Start()
	s.until(func() bool { return len(*beats) > 0 })
	s.expect((*beats)[0].Heartbeat.Health.Term > last, "it is back in a term that it has voted in")
}

func TestAVoterSendsNoRaftMessageAfterItsFarewell(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Leader()
	unanswered := s.Drop(farewells)
	n.Terminate()
	unanswered.Wait()
	sent := s.overhear(all(from(n), raft))
	s.until(func() bool { return !n.Running() })
	s.expect(len(*sent) == 0, "it sent %d", len(*sent))
}

// The entry would be missing after a restart, and the disk be taken for an old one.
func TestAVoterLeavesNoFarewellWhileAnEntryIsUnsynced(t *testing.T) {
	s := begin(t, sim.Config{})
	_, stopped, _ := s.castVoters()
	sent := s.overhear(farewells)
	stopped.StallDisk()
	stopped.Stop()
	s.expect(len(*sent) == 0, "it left a farewell")
}

func TestAVoterLeavesNoFarewellWhileTheVotersAreChanging(t *testing.T) {
	s := beginApart(t, sim.Config{})
	leader, stopped, drained := s.castVoters()
	offers := s.overhear(all(to(stopped), promotions))
	s.client.Admin(leader, &api.Admin{Drain: drained.Addr})
	s.until(func() bool { return len(*offers) > 0 })
	s.Drop(all(to(leader), raft))
	s.Run(100 * time.Millisecond)

	sent := s.overhear(farewells)
	stopped.Stop()
	s.expect(len(*sent) == 0, "it left a farewell")
}

func TestAVoterStopsThoughItsKeeperNeverAnswers(t *testing.T) {
	s := begin(t, sim.Config{})
	unanswered := s.Drop(farewells)
	n := s.Nodes[0]
	n.Terminate()
	unanswered.Wait()
	s.RunUntil(timing.FarewellTimeout+500*time.Millisecond, func() bool { return !n.Running() })
}

func TestAStoppingVoterWaitsUntilADeadOneIsReplaced(t *testing.T) {
	t.Run("today's leader", func(t *testing.T) { stopBesideADeadVoter(t, 0) })
	// Under this one, a voter doesn't wait for its own vote to move.
	t.Run("an older leader", func(t *testing.T) { stopBesideADeadVoter(t, api.ClusterVersionCertain) })
}

func stopBesideADeadVoter(t *testing.T, newest api.ClusterVersion) {
	s := beginApart(t, sim.Config{Tuning: node.Tuning{NewestVersion: newest}})
	_, dead, stopped := s.castVoters()
	dead.Crash()
	s.Run(500 * time.Millisecond)
	stopped.Stop()

	// Two of the first three voters are down, and a shard can still fail over.
	epoch := s.Epoch(0)
	s.Replicas(0)[slices.IndexFunc(s.Replicas(0), func(n *sim.Node) bool { return !slices.Contains(s.Voters(), n) })].Crash()
	s.untilClosed(epoch)
}
