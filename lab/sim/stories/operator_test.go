package stories

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// In these stories an operator asks for something that the nodes can see to be unsafe.

// askAll returns what `tideline status` would collect from these nodes.
func askAll(nodes ...*sim.Node) (status client.Status) {
	for _, n := range nodes {
		if n.Running() && !n.Paused() {
			status.Nodes = append(status.Nodes, n.Status())
		}
	}
	return status
}

// expectRemovalRefused asks every running node to remove one, and wants each to say why not.
func (s *story) expectRemovalRefused(n *sim.Node, why string) {
	s.t.Helper()
	for _, asked := range s.Nodes {
		if asked.Running() {
			err := s.client.Admin(asked, &api.Admin{Remove: n.Addr}).Wait().Err
			s.expect(err != nil && strings.Contains(err.Error(), why), "%v was asked to remove %v, and said: %v", asked, n, err)
		}
	}
}

func TestANodeThatSomeMemberHearsIsNotRemoved(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	n := s.Others(s.Voters()...)[0]
	s.Cut(n, s.Leader())
	s.Run(10 * time.Second)
	s.expectRemovalRefused(n, "is running")
}

func TestTheLastHomeIsNotRemovedBeforeItsHistoryIsCopied(t *testing.T) {
	s := beginApart(t, sim.Config{})
	events := s.saveMany(20)
	first, second, last := s.cast()
	s.Drop(func(m sim.Message) bool {
		return slices.ContainsFunc(m.Fetches, func(f peer.Fetch) bool { return f.Query.WholeWrites }) // Repair is slow.
	})
	for _, n := range []*sim.Node{first, second} {
		n.Stop()
		s.remove(n)
	}
	s.Run(5 * time.Second)
	last.Stop()
	s.Run(time.Second)
	s.expectRemovalRefused(last, "last copy")
	s.end(events...)
}

func TestTheSecondReplicaOfAnOpenEpochIsNotRemoved(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	s.Drop(all(to(b), records))
	s.save("on two")
	writer.Crash()
	a.Crash()
	s.remove(writer)
	s.expectRemovalRefused(a, "last copy")
	s.end("on two")
}

func TestNodesWhoseDisksAreLostCanBeRemovedByForce(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	_, first, second := s.castVoters()
	for _, n := range []*sim.Node{first, second} {
		n.Crash()
		s.Run(10 * time.Second)
	}
	s.expectRemovalRefused(first, "--force")
	s.insist(&api.Admin{Remove: first.Addr, Force: true}, func() bool { return !s.Map().Has(first.ID()) })
	s.remove(second)
	s.Settle()
}

// One voter is down for long, and a second is taken out. If a new machine got that one's address,
// and the third came back on an old disk, the first and the third could go on by themselves.
func TestAVoterIsNotRemovedUnbeknownToAnother(t *testing.T) {
	for name, drained := range map[string]bool{"after a drain": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: 5 * time.Second}})
			restored, absent, leaving := s.castVoters()
			s.save("before")
			old := restored.Disk.Clone()
			absent.Crash()
			s.until(func() bool { return s.state(absent) == shardmap.Away })
			if drained {
				s.drain(leaving)
				s.Run(10 * time.Second)
				remaining := overview.DrainRemaining(askAll(s.Nodes...), leaving.Addr)
				s.expect(strings.Contains(remaining, absent.Addr), "the drain waits for %q", remaining)
			}
			leaving.Stop()
			s.Run(3 * time.Second)
			s.expectRemovalRefused(leaving, absent.Addr)

			absent.Start()
			s.remove(leaving)
			s.save("acknowledged")
			for _, n := range s.Nodes {
				n.Crash()
			}
			restored.Disk = old
			replaceDisks(leaving)
			absent.Start()
			restored.Start()
			s.Run(10 * time.Second) // The other two are slow to boot.
			s.end("before", "acknowledged")
		})
	}
}

// A voter that is cut off from the leader has the new map from a peer, but not on its disk.
func TestADrainWaitsUntilEveryVoterHasItOnItsDisk(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	_, forgetful, leaving := s.castVoters()
	s.Drop(all(to(forgetful), func(m sim.Message) bool {
		m.Raft = nil
		return false
	}))
	s.drain(leaving)
	s.until(func() bool { return !s.hasVote(leaving) })
	s.Run(10 * time.Second)
	remaining := overview.DrainRemaining(askAll(s.Nodes...), leaving.Addr)
	s.expect(forgetful.Map().Version == s.Map().Version && strings.Contains(remaining, forgetful.Addr), "the drain waits for %q", remaining)

	s.Heal()
	s.Await("the drain", func() error {
		if remaining := overview.DrainRemaining(askAll(s.Nodes...), leaving.Addr); remaining != "" {
			return errors.New(remaining)
		}
		return nil
	})
}

// outgrowADisk copies the disk of one of three nodes, and then has new members take the others' places.
func (s *story) outgrowADisk() (kept *sim.Node, retired, newer []*sim.Node, old *memdisk.Image) {
	kept, retired = s.Nodes[0], s.Nodes[1:3]
	old = kept.Disk.Clone()
	for _, n := range retired {
		s.AddNode()
		s.Settle()
		s.retire(n)
		s.Settle()
	}
	s.save("acknowledged")
	return kept, retired, s.Nodes[3:], old
}

// The voters that an old disk knows have been retired, and new machines wait at their addresses.
// The two members that have joined since are out of reach, but one --join list names them.
func TestAnOldDiskRebuildsNothingWhileAListedNodeIsSilent(t *testing.T) {
	for name, lister := range map[string]int{"its own list": 0, "an empty disk's list": 1} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			restored, retired, newer, old := s.outgrowADisk()
			s.Nodes[lister].Join = []string{restored.Addr, newer[0].Addr, newer[1].Addr}

			restored.Crash()
			restored.Disk = old
			s.Isolate(newer...)
			replaceDisks(retired...)
			restored.Start()
			s.Run(5 * time.Second)
			s.expect(len(s.Losses()) == 0, "status lists a loss")
			s.untilSaid("that map is old")
			s.acceptLoss(&api.Loss{EpochStore: true})
			s.end("acknowledged")
		})
	}
}

// No list names the members that have joined since, but they call.
func TestAnOldDiskHeedsTheCallsOfMembersThatItDoesNotKnow(t *testing.T) {
	for name, answered := range map[string]bool{"and finds them": true, "and can't answer": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			restored, retired, newer, old := s.outgrowADisk()
			restored.Crash()
			s.Run(time.Second)
			restored.Disk = old
			if !answered {
				s.Drop(all(from(restored), to(newer...)))
			}
			for _, n := range s.Nodes[:3] {
				n.Join = []string{restored.Addr, retired[0].Addr, retired[1].Addr}
			}
			replaceDisks(retired...)
			restored.Start()
			s.Run(5 * time.Second)
			s.expect(len(s.Losses()) == 0, "status lists a loss")
			s.expect(restored.Map().Has(newer[0].ID()) == answered, "%v has map %d", restored, restored.Map().Version)
			if !answered {
				_, recovery := s.Recovery(append(newer, retired...)...)
				s.expectRefused(restored, recovery, "with a newer map")
			}
			s.end("acknowledged")
		})
	}
}

// No list names the members that have joined since, and none of them is heard.
func TestAnOldDiskThatIsCutOffFromAllNewerMembersRebuildsNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	restored, retired, newer, old := s.outgrowADisk()
	restored.Crash()
	restored.Disk = old
	s.Isolate(newer...)
	for _, n := range s.Nodes[:3] {
		n.Join = []string{restored.Addr, retired[0].Addr, retired[1].Addr}
	}
	replaceDisks(retired...)
	restored.Start()
	s.Run(5 * time.Second)
	s.expect(len(s.Losses()) == 0, "a store that works is said to be lost")
	s.end("acknowledged")
}

func TestStatusSaysWhatItSeesOfALostQuorumAndAdvisesNoRecovery(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseTheQuorum()
	s.Run(10 * time.Second)
	s.untilSaid(noQuorum, "map of n1:7400, n2:7400, n3:7400", "other disks answer at", "that map is old")
	problems := strings.Join(overview.Summarize(askAll(s.Nodes...)).Problems, "\n")
	for _, command := range []string{"tideline recover", "accept-loss", "tideline init"} {
		s.expect(!strings.Contains(problems, command), "status advises %s: %s", command, problems)
	}
}

// Each node is asked before it has heard of the other removal.
func TestTwoRemovalsAtOnceDoNotTakeTwoReplicasOfAnOpenEpoch(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	_, first, second := s.castVoters()
	s.Drop(all(to(b), records))
	s.save("on two")
	writer.Crash()
	a.Crash()
	s.Run(6 * time.Second)
	late := s.Hold(all(from(second), func(m sim.Message) bool {
		return slices.ContainsFunc(m.Proposals, func(p peer.Proposal) bool { return p.Command.Member != nil })
	}))
	s.client.Admin(second, &api.Admin{Remove: a.Addr}).Must()
	s.client.Admin(first, &api.Admin{Remove: writer.Addr}).Must()
	s.until(func() bool { return !s.Map().Has(writer.ID()) })
	s.Run(100 * time.Millisecond) // Raft would drop a change that came before the leader had applied the last.
	late.Release()
	s.Run(time.Second)
	s.expect(s.Map().Has(a.ID()), "both copies of a write are removed")
	s.end("on two")
}

// A planned move has just opened the epoch, and its writer's address is a member's again.
func TestAMoveHidesNoEpochWhoseWriterWasWiped(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.save("before")
	first := s.Writer(0)
	first.Stop()
	first.Start()
	s.until(func() bool { return s.Writer(0) != first })
	s.until(func() bool { return s.Writer(0) == first })
	s.Run(10 * time.Millisecond)
	s.Drop(func(m sim.Message) bool { return seals(m) || agreements(m) })
	epoch, wiped := s.Epoch(0), first.ID()
	replaceDisks(first)
	s.until(func() bool { return !s.Map().Has(wiped) && s.Map().Has(first.ID()) })
	for range 100 {
		s.Run(10 * time.Millisecond)
		summary := overview.Summarize(askAll(s.Nodes...))
		s.expect(s.Epoch(0) == epoch, "the epoch has ended")
		s.expect(summary.ShardsMoving == 0 && len(summary.Problems) > 0, "the shard counts as moving, or as well: %q", summary.Problems)
	}
}
