package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories an operator runs `tideline recover`, rightly or not. rebuild_test.go has what becomes of the records.

const noQuorum = "the epoch store has no quorum"

// startRecovery runs `tideline recover` a second from now, and doesn't wait for it. See sim.Cluster.Recovery for what is lost.
func (s *story) startRecovery(lost ...*sim.Node) *sim.Call {
	s.Run(time.Second)
	n, recovery := s.Recovery(lost...)
	return s.Repeat(n, recovery, 5*time.Second)
}

// recover is startRecovery for one that must succeed. It then lets a second pass.
func (s *story) recover(lost ...*sim.Node) {
	s.t.Helper()
	call := s.startRecovery(lost...)
	s.Try(6*time.Second, call.IsFinal)
	last := call.Answers[len(call.Answers)-1]
	s.expect(last.Code == api.Code_OK, "the recovery gave %v", last)
	s.Run(time.Second)
}

func (s *story) expectNoRecovery(why string, lost ...*sim.Node) {
	s.t.Helper()
	s.Run(time.Second)
	n, recovery := s.Recovery(lost...)
	s.expectRefused(n, recovery, why)
}

// addNodesTo starts two empty nodes at new addresses, which know only of one member.
func (s *story) addNodesTo(member *sim.Node) (added []*sim.Node) {
	for range 2 {
		n := s.AddNode()
		n.Join = []string{member.Addr}
		n.Restart()
		added = append(added, n)
	}
	return added
}

// keepOnly crashes the other two of three nodes for good, and returns them.
func (s *story) keepOnly(survivor *sim.Node) (lost []*sim.Node) {
	s.Run(2 * time.Second)
	s.WaiveLost()
	lost = s.Others(survivor)
	for _, n := range lost {
		n.Crash()
	}
	return lost
}

func TestALoneSurvivorGoesOnWithNodesAtNewAddresses(t *testing.T) {
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts while it is alone": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 4})
			survivor, w := s.Nodes[2], s.client.Watch(sim.Stream(orders))
			events := s.saveMany(5)
			s.recover(s.keepOnly(survivor)...)
			if restarts {
				survivor.Restart()
			}
			s.untilSaid("the only member", "--join "+survivor.Addr)
			s.expectNoRecovery("most voters are left")

			s.addNodesTo(survivor)
			s.Settle()
			s.save("after")
			s.until(func() bool { return slices.Contains(w.Events(), "after") })
			s.expectList(w.Events(), append(events, "after")...)
			s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
			s.AwaitCleanStatus()

			replaceDisks(survivor)
			survivor.Join = []string{s.Nodes[3].Addr}
			survivor.Restart()
			s.Settle()
		})
	}
}

// If a lone map ran an epoch store, this copy would elect itself, and commit other entries at the same indexes.
func TestACopyOfALoneSurvivorsDiskGoesOnWithNothingByItself(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor := s.Nodes[0]
	s.recover(s.keepOnly(survivor)...)
	lone := survivor.Disk.Clone()
	s.addNodesTo(survivor)
	s.Settle()
	s.save("after")

	survivor.Crash()
	survivor.Disk = lone
	s.Isolate(survivor)
	survivor.Start()
	s.Run(5 * time.Second)
	s.expect(survivor.Status().Leader == "", "it leads by itself")
	s.Heal()
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "after")
}

func TestACopyOfALoneSurvivorsDiskTakesInANodeOnlyAsAnotherHistory(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor := s.Nodes[0]
	s.recover(s.keepOnly(survivor)...)
	lone := survivor.Disk.Clone()
	first := s.addNodesTo(survivor)
	s.Settle()

	survivor.Crash()
	survivor.Disk = lone
	second := s.addNodesTo(survivor)
	s.Isolate(first...)
	survivor.Start()
	s.until(func() bool { return second[0].Map() != nil })
	s.expect(second[0].Map().History() != first[0].Map().History(), "two epoch stores pass for one")
}

// The disk has voted in the new history, and then forgets that there is one.
func TestASurvivorOnADiskFromBeforeTheRecoveryFollowsItAndIsChecked(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor := s.Nodes[0]
	lost := s.keepOnly(survivor)
	old := survivor.Disk.Clone()
	s.recover(lost...)
	added := s.addNodesTo(survivor)
	s.Settle()
	s.save("after")

	survivor.Crash()
	survivor.Disk = old
	added[0].Crash()
	survivor.Start()
	s.Run(5 * time.Second)
	s.expect(survivor.Map().History() == s.Map().History() && s.Leader() == nil, "it has not followed, or has voted unchecked")
	added[0].Start()
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "after")
}

func TestSeveralSurvivorsGoOnWithoutNewNodes(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 8})
	s.Run(2 * time.Second)
	s.WaiveLost()
	lost := s.Voters()[:2]
	for _, n := range lost {
		n.Crash()
	}
	s.recover(lost...)
	s.AwaitCleanStatus()
	for shard := range record.ShardID(8) {
		s.client.Append(s.NameIn(shard), "after").Must()
	}
}

func TestALostDiskFromBeforeTheForkComesBackAsANewMemberIfItIsAsked(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("before")
	lost := s.keepOnly(s.Nodes[0])
	s.recover(lost...)
	for _, n := range lost {
		n.Start()
	}
	s.expectSuperseded(lost...)
	for _, n := range lost {
		n.Disk.RenewIdentity()
		n.Start()
	}
	s.Run(time.Second)
	s.Settle()
	s.save("after")
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "before", "after")
}

func TestRecoveryIsRefusedWhereTheNodeSeesThatItIsAMistake(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	a, b, c := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	c.Crash()
	s.expectNoRecovery("there is a quorum", c)

	b.Reboot() // It now waits for the third, and vouching would end that.
	s.expectNoRecovery("most voters are left", c)
	s.expectNoRecovery(b.Addr+" is running", b, c)

	b.Crash()
	s.Run(3 * time.Second)
	_, late := s.Recovery(b, c)
	a.Restart()
	s.expectRefused(a, late, "has restarted")
	_, mistyped := s.Recovery(b, c)
	mistyped.Recover.Lost[0] = "n9:7400"
	s.expectRefused(a, mistyped, "no member has the address")
	s.end("kept")
}

func TestARecoveryPutsEveryShardAboveTheOperatorsNumber(t *testing.T) {
	const above = 1 << 55
	s := beginApart(t, sim.Config{})
	s.save("before")
	s.WaiveLost()
	replaceDisks(s.Voters()[:2]...)
	s.Run(2 * time.Second)
	n, recovery := s.Recovery()
	recovery.Recover.Above = above
	s.expect(s.repeat(n, recovery).Code == api.Code_OK, "the recovery failed")
	held := s.client.Register(billing, "lock", ttl).Must()
	s.expect(held.Renewal().Incarnation > above, "the fencing token is %d", held.Renewal().Incarnation)
	s.expectNoGap("before")
}

// Both recoveries are from one disk, and the second is by a clock that is a day behind.
func TestACursorFromASiblingHistoryGetsOneResyncWhateverTheClock(t *testing.T) {
	for name, behind := range map[string]int64{"the clock is right": 0, "it is behind": 24 * 3600} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, _, survivor := s.cast()
			beyondTheFork, _ := s.loseTheQuorum()
			s.untilSaid(noQuorum)
			stale := survivor.Disk.Clone()
			s.recover()
			sibling := s.client.Append(orders, "after the first").Must().Response
			s.Settle()

			survivor.Crash()
			survivor.Disk = stale
			replaceDisks(s.Others(survivor)...)
			survivor.Start()
			s.Run(2 * time.Second)
			n, recovery := s.Recovery()
			recovery.UnixSeconds -= behind
			s.expect(s.repeat(n, recovery).Code == api.Code_OK, "the second recovery failed")
			s.Settle()
			s.expectError(s.client.Append(orders, "to a sibling"), clientcore.ErrTimeout)

			s.client = s.NewClient()
			s.save("after the second")
			for _, seen := range []*api.Response{sibling, beyondTheFork} {
				w := s.client.Subscribe(watchFrom(seen))
				s.Run(time.Second)
				s.client.Disconnect()
				s.Run(3 * time.Second)
				s.expectList(w.Events(), "after the second")
				s.expect(w.Resyncs == 1, "the cursor after %v got %d resyncs", seen, w.Resyncs)

				gap := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(seen.Offset + 1), History: &seen.History})
				s.expectError(gap, clientcore.ErrLost)
				rest := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: &gap.Response.Next, History: &gap.Response.History})
				s.expectList(payloads(rest.Must().Response.Entries), "after the second")
			}
		})
	}
}

// The operator is wrong: the two nodes are only cut off, and go on.
func TestNodesThatWereGivenUpWhileTheyRanStopOnceTheyHearOfIt(t *testing.T) {
	s := begin(t, sim.Config{})
	a, b, survivor := s.cast()
	s.save("everywhere")
	s.Run(time.Second)
	s.WaivePromises()
	s.closeWithout(survivor)
	w := s.client.Watch(sim.Stream(orders))
	s.save("in the parent")
	added := s.addNodesTo(survivor)
	s.Heal()
	s.Isolate(append(added, survivor)...)
	s.recover(a, b)
	s.NewClientOf(survivor).Append(orders, "in the child").Must()
	s.save("still in the parent")
	problems := overview.Summarize(askAll(s.Nodes...)).Problems
	s.expect(strings.Contains(problems[0], "not all of one cluster"), "status says %q", problems)

	s.until(func() bool { return len(w.Events()) == 2 })
	s.Heal()
	s.expectSuperseded(a, b)
	s.until(func() bool { return slices.Contains(w.Events(), "in the child") })
	s.expectList(w.Events(), "in the parent", "still in the parent", "in the child")
	s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
}

func TestNodesWithAQuorumStopBesideALoneSurvivorAndLoseNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	a, b, survivor := s.cast()
	s.Run(time.Second)
	s.closeWithout(survivor)
	s.save("while cut off")
	s.Heal()
	s.Isolate(survivor)
	s.recover(a, b)
	s.Heal()
	s.expectSuperseded(a, b)
	s.chooseSuperseded(a, b)
	s.save("afterwards")
	s.expectList(s.client.Read(orders), "while cut off", "afterwards")
}

// The survivor has no shard and no vote, so under most seeds the others' map stays that of the fork.
func TestNodesWithAQuorumNeverFollowARecovery(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.Run(5 * time.Second)
	working := s.Others(slices.DeleteFunc(s.Others(s.Voters()...), func(n *sim.Node) bool { return slices.Contains(s.Replicas(0), n) })[0])
	survivor := s.Others(working...)[0]
	s.Isolate(survivor)
	s.recover(working...)
	s.save("in the parent")
	s.Heal()
	s.expectSuperseded(working...)
	s.chooseSuperseded(working...)
	for _, n := range working {
		s.expect(n.Running() && n.Map().History() == 0, "%v has left a history that works", n)
		n.Stop()
		n.Start()
		s.Run(5 * time.Second)
	}
	s.expectList(s.NewClientOf(working...).Read(orders), "in the parent")
}

// recoverBesideASoundStore has the operator be wrong: the disk is an old copy, and the members that have joined since go on.
// It returns a watch of the parent's client, and a client of the child.
func (s *story) recoverBesideASoundStore() (restored *sim.Node, newer []*sim.Node, w *sim.Watch, other *sim.Client) {
	restored, retired, newer, old := s.outgrowADisk()
	w = s.client.Watch(sim.Stream(orders))
	restored.Crash()
	restored.Disk = old
	s.Isolate(newer...)
	s.Run(time.Second) // No call of theirs is on its way.
	replaceDisks(retired...)
	restored.Start()
	s.WaivePromises()
	s.Run(time.Second)
	s.recover(newer...)
	other = s.NewClientOf(restored)
	other.Append(orders, "in the child").Must()
	return restored, newer, w, other
}

func TestAClientOfASoundStoreStopsItOnceItHasMetARecovery(t *testing.T) {
	s := begin(t, sim.Config{})
	restored, newer, _, _ := s.recoverBesideASoundStore()
	s.client.Admin(restored, &api.Admin{Status: true})
	s.expectSuperseded(newer...)
	s.save("in the child too")
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "in the child", "in the child too")
}

func TestARecoveryBesideASoundStoreNeverPassesForIt(t *testing.T) {
	s := begin(t, sim.Config{WithoutTLS: true})
	restored, newer, w, other := s.recoverBesideASoundStore()
	s.expect(s.client.Admin(restored, &api.Admin{Status: true}).Wait().Err != nil, "a client of the parent uses a node of the child")
	s.save("in the parent")
	s.expectList(s.client.Read(orders), "acknowledged", "in the parent")
	s.until(func() bool { return len(w.Events()) > 0 })
	s.expectList(w.Events(), "in the parent")
	s.expect(w.Resyncs == 0, "a watcher of the sound store had to resync")
	s.Heal()
	s.expectSuperseded(newer...)
	s.client = other
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "in the child")
}
