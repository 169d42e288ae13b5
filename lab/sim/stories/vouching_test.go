package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// cutPower crashes every node, starts all but the absent ones, and returns those that run.
func (s *story) cutPower(absent ...*sim.Node) []*sim.Node {
	for _, n := range s.Nodes {
		n.Crash()
	}
	for _, n := range s.Others(absent...) {
		n.Start()
	}
	s.Run(3 * time.Second)
	return s.Others(absent...)
}

func TestVouchingEndsTheWaitAfterAPowerCut(t *testing.T) {
	for _, c := range []struct {
		nodes int
		voter bool
	}{{3, true}, {5, true}, {5, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: c.nodes, Shards: 10})
			s.save("before")
			dead := s.Voters()[0]
			if !c.voter {
				dead = s.Others(s.Voters()...)[0]
			}
			running := s.cutPower(dead)
			waits := func(n *sim.Node) bool { return slices.Contains(n.Status().VouchableWait, dead.Addr) }
			s.expect(slices.ContainsFunc(running, waits), "no node waits for %v", dead)

			s.vouch(running...)
			s.appendEverywhere()
			s.expect(!slices.ContainsFunc(running, advisesVouching), "a node still asks for it")
			s.expect(slices.Contains(s.client.Read(orders), "before"), "an event is gone")
		})
	}
}

func TestTwoNodesOfThreeServeAfterAPowerCut(t *testing.T) {
	if knownbug.Expect(t, "restart-waits-for-an-absent-node", `two nodes of three run, and take no append`) {
		return
	}
	s := begin(t, sim.Config{})
	s.save("before")
	s.cutPower(s.Nodes[0])
	s.expect(s.client.Append(orders, "after").Wait().Err == nil, "two nodes of three run, and take no append")
}

func TestTheStoreOutlivesACrashBesideAStalledVoter(t *testing.T) {
	expectStoreOutlivesBesideAStalledVoter(t, (*sim.Node).Kill)
}

func TestTheStoreOutlivesAPowerCutBesideAStalledVoter(t *testing.T) {
	if knownbug.Expect(t, "restart-waits-for-an-absent-node", `two voters of three work, and end no epoch`) {
		return
	}
	expectStoreOutlivesBesideAStalledVoter(t, (*sim.Node).Crash)
}

func expectStoreOutlivesBesideAStalledVoter(t *testing.T, end func(*sim.Node)) {
	s := begin(t, sim.Config{})
	_, restarted, stalled := s.castVoters()
	stalled.StallDisk()
	end(restarted)
	restarted.Start()
	epoch := s.Epoch(0)
	s.Seal(0)
	s.Run(10 * time.Second)
	s.expect(s.Epoch(0) > epoch, "two voters of three work, and end no epoch")
}

func TestVouchingHoldsForOneBoot(t *testing.T) {
	s := begin(t, sim.Config{})
	dead := s.Nodes[0]
	running := s.cutPower(dead)
	earlier := running[0].Vouching()
	s.vouch(running...)
	s.save("on two")

	s.cutPower(dead)
	s.expectCode(s.Dial(running[0]).Send(&api.Request{Admin: earlier}), api.Code_CONFLICT)
	s.vouch(running[1])
	s.Run(3 * time.Second)
	s.expect(s.Leader() == nil, "the operator's word has outlived a boot")
	s.end("on two")
}

func TestANodeThatFindsDamageIsNotVouchedFor(t *testing.T) {
	for _, when := range []string{"before the command", "after the command"} {
		t.Run(when, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, damaged, stale := s.cast()
			epoch := s.Epoch(0)
			lag := s.Drop(all(to(stale), records))
			s.save("acknowledged")
			writer.Crash()
			damaged.Crash()
			damaged.Disk.DamageRun(0, epoch, 0)
			lag.Discard()

			damaged.Start()
			if when == "after the command" {
				seal := s.Drop(all(to(damaged), seals))
				s.vouch(damaged)
				damaged.Disk.Scrub()
				s.Run(10 * time.Millisecond)
				seal.Discard()
			}
			damaged.Disk.Scrub()
			s.expectCode(s.Dial(damaged).Send(&api.Request{Admin: damaged.Vouching()}), api.Code_INVALID)
			s.expect(!advisesVouching(s.untilSaid("waiting for "+writer.Addr)), "status advises what can't work")
			s.end("acknowledged")
		})
	}
}

func TestDamageIsRememberedUntilItIsMended(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, damaged, stale := s.cast()
	epoch := s.Epoch(0)
	lag := s.Drop(all(to(stale), records))
	s.save("acknowledged")
	writer.Crash()
	damaged.Crash()
	damaged.Disk.DamageRun(0, epoch, 0)
	damaged.Disk.Scrub()
	lag.Discard()

	// The node catches up with the epoch store each time, and sees nothing to repair in an epoch that is still open.
	for range 2 {
		damaged.Restart()
		s.Run(3 * time.Second)
		s.expectCode(s.Dial(damaged).Send(&api.Request{Admin: damaged.Vouching()}), api.Code_INVALID)
	}
	writer.Start()
	s.until(func() bool { return !damaged.Status().DiskDamaged })
	damaged.Restart()
	s.vouch(damaged)
	s.end("acknowledged")
}

func TestDamageToAClosedEpochIsRememberedUntilItIsRepaired(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, damaged, _ := s.cast()
	epoch := s.Epoch(0)
	s.save("old")
	writer.Restart()
	s.save("new")
	s.Run(3 * time.Second)
	repair := s.Drop(func(m sim.Message) bool { return m.To == damaged && len(m.Fetched) > 0 })
	damaged.Disk.DamageRun(0, epoch, 0)
	damaged.Disk.Scrub()
	s.Run(time.Second)
	s.expect(damaged.Status().DiskDamaged, "the damage was forgotten before it was repaired")
	repair.Discard()
	s.until(func() bool { return !damaged.Status().DiskDamaged })
}

// Nothing on the disk shows the loss once the node has saved a Raft item.
func TestALostRaftLogIsRememberedUntilItIsMended(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, damaged, _ := s.castVoters()
	damaged.Crash()
	damaged.Disk.DamageRaftLog(1 << 20)
	damaged.Start()
	s.until(func() bool { return damaged.Status().MapVersion > 0 })
	s.Run(20 * time.Millisecond)
	s.cutPower(s.Others(damaged)...)
	s.expect(damaged.Status().DiskDamaged, "a restart has hidden the damage")
	for _, n := range s.Others(damaged) {
		n.Start()
	}
	s.until(func() bool { return !damaged.Status().DiskDamaged })
}

func TestVouchingIsNotAdvisedWhereItWouldLeaveNoQuorum(t *testing.T) {
	t.Run("two voters are absent", func(t *testing.T) {
		s := begin(t, sim.Config{Nodes: 5})
		running := s.cutPower(s.Voters()[:2]...)
		s.expect(!slices.ContainsFunc(running, advisesVouching), "status advises what can't work")
	})
	t.Run("one is absent and one has lost its Raft log", func(t *testing.T) {
		s := begin(t, sim.Config{})
		s.Nodes[1].Crash()
		s.Nodes[1].Disk.DamageRaftLog(1 << 20)
		running := s.cutPower(s.Nodes[0])
		s.untilSaid("nobody can vouch")
		s.expect(!slices.ContainsFunc(running, advisesVouching), "status advises what can't work")
	})
}

// The leader answers the restart check with an entry that only it has, and then dies.
func TestVouchingEndsTheWaitForADeadVotersEntries(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader, restarted, _ := s.castVoters()
	spare := s.Others(s.Voters()...)[0]
	s.Drop(all(from(leader), func(m sim.Message) bool {
		m.Raft = nil
		return false
	}))
	s.client.Admin(leader, &api.Admin{Drain: spare.Addr}).Must()
	restarted.Reboot()
	s.Run(200 * time.Millisecond)
	leader.Crash()
	s.untilSaid("entries from "+leader.Addr, "tideline vouch")
	s.expect(s.Leader() == nil, "there was no wait")

	s.vouch(restarted)
	s.until(func() bool { return s.Leader() != nil })
}

func TestASecondVoterMayCrashAFewSecondsAfterTheFirst(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 5})
	dead, restarted, _ := s.castVoters()
	dead.Crash()
	s.Run(3 * time.Second)
	restarted.Restart()
	s.appendEverywhere()
}
