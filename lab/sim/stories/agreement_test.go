package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about takeovers that two followers agree on, whose epochs begin before the epoch store has them.

// withoutAgreements is a cluster whose followers replace a silent writer by a recovery, as they do if anything is amiss.
var withoutAgreements = sim.Config{Tuning: node.Tuning{NoTakeovers: true}}

// closing matches what either way to a new epoch needs.
func closing(m sim.Message) bool { return agreements(m) || proposals(m) }

func agreements(m sim.Message) bool { return len(m.Agreements) > 0 }
func grants(m sim.Message) bool     { return len(m.Grants) > 0 }
func claims(m sim.Message) bool     { return len(m.Claims) > 0 }

// succession returns the replicas of shard 0, with the follower that would take over second.
func (s *story) succession() (writer, heir, fellow *sim.Node) {
	writer, heir, fellow = s.cast()
	if fellow == s.successor() {
		return writer, fellow, heir
	}
	return writer, heir, fellow
}

func (s *story) takeoversAgreed() int { return s.Reached[string(coverage.TakeoverAgreed)] }

// takeOverUnrecorded has an event acknowledged in an epoch that only the followers know of, since they are cut off from
// their writer and tell nobody else. The writer has a record at the old epoch's end that they lack.
func (s *story) takeOverUnrecorded() (writer, heir, fellow *sim.Node) {
	s.t.Helper()
	s.save("before")
	writer, heir, fellow = s.succession()
	epoch := s.Epoch(0)
	s.strand("stranded")
	s.Drop(all(from(heir, fellow), func(m sim.Message) bool {
		if m.To != heir && m.To != fellow {
			m.Handovers, m.Proposals, m.RaftStatus = nil, nil, nil
		}
		return false
	}))
	s.Cut(writer, heir)
	s.Cut(writer, fellow)
	writer.Pause() // Or it might be first at the witness.
	s.until(func() bool { return s.takeoversAgreed() > 0 })
	writer.Resume()
	s.expectCode(s.offer(heir, "after"), api.Code_OK)
	s.expect(s.Epoch(0) == epoch, "the takeover was recorded")
	return writer, heir, fellow
}

// liftRules drops what they have held, once the nodes that sent it are down.
func (s *story) liftRules() {
	s.Run(time.Millisecond)
	s.Heal()
}

func TestATakeoverDoesNotWaitForTheEpochStore(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){"frozen": (*sim.Node).Pause, "killed": (*sim.Node).Kill} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			s.save("before")
			epoch, lost := s.Epoch(0), s.dropCloses()
			fault(s.Writer(0))
			s.save("after")
			s.expect(s.Epoch(0) == epoch, "the takeover was recorded")
			lost.Discard()
			s.untilClosed(epoch)
			s.end("before", "after")
		})
	}
}

func TestATakeoverKeepsWhatOnlyOneFollowerHas(t *testing.T) {
	for _, name := range []string{"the heir", "the other", "the heir, whose first try to send it is lost"} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, heir, behind := s.succession()
			if name == "the other" {
				behind = heir
			} else if name != "the heir" {
				tries := 0
				s.Drop(all(from(heir), agreements, func(m sim.Message) bool {
					if tries++; tries == 1 {
						m.Tails = nil
					}
					return false
				}))
			}
			s.Drop(all(from(writer), func(m sim.Message) bool {
				m.Replicates = slices.DeleteFunc(m.Replicates, func(r peer.Replicate) bool { return m.To == behind || len(r.Run.Records) == 0 })
				return false
			}))
			s.expectCode(s.offer(writer, "acknowledged"), api.Code_OK)
			writer.Crash()
			s.save("after")
			s.expectReached(coverage.TakeoverAgreed)
			s.expect(s.Reached[string(coverage.AgreementGivenUp)] == 0, "a recovery was needed")
			s.end("acknowledged", "after")
		})
	}
}

func TestATakeoverWaitsForBothAcceptancesToBeSynced(t *testing.T) {
	for i, name := range []string{"the heir's", "the other's"} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			s.save("before")
			s.Run(time.Second)
			writer, heir, fellow := s.succession()
			epoch := s.Epoch(0)
			writer.Kill()
			[]*sim.Node{heir, fellow}[i].StallDisk()
			s.untilClosed(epoch)
			s.expect(s.takeoversAgreed() == 0, "the followers went on by themselves")
			s.expectReached(coverage.AgreementGivenUp, coverage.ClosedAsAgreed)
			s.end("before")
		})
	}
}

func TestALostAgreementCostsOneRetry(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, epoch := s.Writer(0), s.Epoch(0)
	s.Drop(agreements)
	writer.Kill()
	s.RunUntil(timing.RecoveryRetry+2*timing.Tick, func() bool { return s.Epoch(0) > epoch })
	s.end("before")
}

func TestALateAnswerStillSparesTheEpochStore(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, heir, _ := s.succession()
	late := s.Hold(all(to(heir), func(m sim.Message) bool { return agreements(m) || sealAnswers(m) }))
	writer.Kill()
	s.until(func() bool { return s.Reached[string(coverage.AgreementGivenUp)] > 0 })
	s.Run(5 * time.Millisecond)
	s.dropCloses()
	late.Release()
	s.RunUntil(timing.Tick, func() bool { return s.takeoversAgreed() > 0 })
}

func TestAFollowerThatCannotAgreeSaysSoAtOnce(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, heir, _ := s.succession()
	epoch := s.Epoch(0)
	s.Drop(all(to(heir), grants))
	s.Drop(proposals)
	asked := s.overhear(all(to(writer), grants))
	writer.Terminate()
	s.until(func() bool { return len(*asked) > 0 })
	writer.Kill()
	s.liftRules()
	s.RunUntil(timing.RecoveryRetry/2, func() bool { return s.Epoch(0) > epoch })
	s.expectReached(coverage.AgreementGivenUp)
}

func TestARecoveryFindsATakeoverThatEveryNodeHasForgotten(t *testing.T) {
	for i, name := range []string{"the writer's disk is old", "the heir's disk is old", "the other's disk is old"} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, heir, fellow := s.succession()
			victim := []*sim.Node{writer, heir, fellow}[i]
			old := victim.Disk.Clone()
			s.takeOverUnrecorded()
			for _, n := range s.Nodes {
				n.Crash()
			}
			victim.Disk = old
			s.liftRules()
			s.end("before", "after")
			s.expectReached(coverage.ClosedAsAgreed)
		})
	}
}

func TestAWriterWhoseFollowersHaveTheWitnessWaitsForOne(t *testing.T) {
	for i, name := range []string{"the heir returns", "the other returns"} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			epoch := s.Epoch(0)
			_, heir, fellow := s.takeOverUnrecorded()
			heir.Crash()
			fellow.Crash()
			s.liftRules()
			s.untilSaid("1 shards are down", heir.Addr, fellow.Addr)
			s.expect(s.Epoch(0) == epoch, "the writer went on")
			[]*sim.Node{heir, fellow}[i].Start()
			s.untilClosed(epoch)
			s.end("before", "after")
		})
	}
}

func TestAWriterThatHasLostItsFollowersAndItsWitnessLeaps(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	_, a, b := s.cast()
	s.Drop(claims)
	replaceDisks(a, b)
	s.save("after")
	s.expect(len(s.Map().Shards[0].Leaps) == 1, "the shard has the leaps %v", s.Map().Shards[0].Leaps)
	s.end("before", "after")
}

func TestFollowersDoNotTakeOverOnceTheWriterHasTheWitness(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, heir, fellow := s.succession()
	epoch := s.Epoch(0)
	late := s.Hold(all(from(heir), claims))
	s.Drop(all(from(heir, fellow), proposals))
	s.keepMapsFrom(heir, fellow)
	s.Cut(writer, heir)
	s.Cut(writer, fellow)
	s.untilClosed(epoch)
	s.expect(s.Writer(0) == writer && len(late.Caught) > 0, "the writer's recovery was not the first, or had no rival")
	s.expectReached(coverage.WriterWitnessed)
	late.Release()
	s.Run(50 * time.Millisecond)
	s.expect(s.takeoversAgreed() == 0, "the followers went on in an epoch of their own")
	s.end("before")
}

// keepMapsFrom leaves nodes with the map that they have.
func (s *story) keepMapsFrom(nodes ...*sim.Node) {
	s.Drop(all(to(nodes...), func(m sim.Message) bool {
		m.Raft, m.RaftStatus, m.Map = nil, nil, nil
		return false
	}))
}

// replaceWitness restarts the witness of shard 0, and returns once a follower has confirmed the next grant.
func (s *story) replaceWitness() {
	s.t.Helper()
	confirmed := s.overhear(all(to(s.Writer(0)), grants))
	for _, n := range s.Voters() {
		if len(*confirmed) == 0 {
			n.Kill()
			n.Start()
			s.Settle()
		}
	}
	s.expect(len(*confirmed) > 0, "no voter was the witness")
}

func TestAWitnessThatRestartsIsReplacedWithoutAnEpoch(t *testing.T) {
	s := beginApart(t, sim.Config{})
	epoch := s.Epoch(0)
	s.replaceWitness()
	s.expect(s.Epoch(0) == epoch, "the epoch has changed")
	s.Writer(0).Kill()
	s.save("after")
	s.expectReached(coverage.TakeoverAgreed)
}

func TestAFollowerRefusesAGrantThatHasBeenReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, heir, fellow := s.succession()
	epoch := s.Epoch(0)
	s.Drop(all(to(heir), grants))
	confirmed := s.overhear(all(from(fellow), grants))
	for _, n := range s.Voters() { // One is the witness, which stays in the heir's reach.
		if len(*confirmed) == 0 {
			s.Cut(writer, n)
			s.Run(time.Second)
			s.Mend(writer, n)
			s.Run(time.Second)
		}
	}
	asked := s.overhear(agreements)
	writer.Kill()
	s.untilClosed(epoch)
	s.expect(len(*confirmed) > 0 && len(*asked) > 0, "the grant was not replaced, or the heir never asked")
	s.expect(s.takeoversAgreed() == 0, "the followers took over with a witness that the writer would no longer ask")
}

func TestAFollowerThatHasAnsweredASealAcceptsNothing(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, heir, fellow := s.succession()
	epoch := s.Epoch(0)
	answers := s.Hold(all(from(fellow), to(heir), agreements))
	s.Drop(all(from(fellow), sealAnswers))
	s.Drop(all(from(heir), proposals))
	s.keepMapsFrom(heir, fellow)
	writer.Pause()
	answers.Wait()
	writer.Resume()
	s.Drop(all(from(heir), to(writer), func(m sim.Message) bool { return len(m.Handovers) > 0 }))
	s.untilClosed(epoch)
	s.expect(s.Writer(0) == writer && heir.Map().Shards[0].Open().Epoch == epoch, "the writer's recovery was not the first, or the heir knows of it")
	answers.Release()
	s.Run(50 * time.Millisecond)
	s.expect(s.takeoversAgreed() == 0, "the followers went on in an epoch of their own")
	s.end("before")
}

func TestAWriterHandsOverOnlyOnceAFollowerHasConfirmedTheRevocation(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("before")
	writer, heir, fellow := s.succession()
	s.Drop(grants)
	s.keepMapsFrom(heir, fellow)
	writer.Terminate()
	s.untilPlanned()
	s.Run(5 * time.Millisecond)
	s.expect(s.Reached[string(coverage.HandedOver)] == 0, "the writer handed over")
	writer.Kill()
	s.until(func() bool { return s.takeoversAgreed() > 0 })
	s.expectCode(s.offer(heir, "after"), api.Code_OK)
	s.end("before", "after")
}

func TestARebuildKeepsATakeoverThatTheLostStoreNeverRecorded(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, heir, _ := s.takeOverUnrecorded()
	voters := s.Voters()
	for _, n := range append(voters, writer) {
		n.Crash()
	}
	s.liftRules()
	writer.Start()
	s.Run(3 * time.Second)
	s.expectCode(s.offer(heir, "without a store"), api.Code_OK)
	s.recover(voters...)
	s.Run(3 * time.Second)
	s.save("last")
	s.expect(len(s.Map().Shards[0].Lost) == 0, "the map has lost %v", s.Map().Shards[0].Lost)
	s.expectList(s.client.Read(orders), "before", "after", "without a store", "last")
}

func TestFollowersAgreeOnlyAfterTheUpgrade(t *testing.T) {
	s := beginAtLastRelease(t, sim.Config{})
	heard := s.overhear(func(m sim.Message) bool { return agreements(m) || grants(m) })
	failOver := func(event string) {
		writer := s.Writer(0)
		writer.Kill()
		s.save(event)
		writer.Start()
		s.Settle()
	}
	failOver("old")
	s.upgrade(s.Nodes[0], s.Nodes[1])
	failOver("mixed")
	s.upgrade(s.Nodes...)
	s.expect(len(*heard) == 0, "a cluster of the old version had agreements or grants")
	s.expect(s.finishUpgrade(s.Nodes[0]).Code == api.Code_OK, "the upgrade was refused")
	s.Run(time.Second)
	failOver("new")
	s.expectReached(coverage.TakeoverAgreed)
	s.end("old", "mixed", "new")
}

// A trim, a group's progress, a backup's cut and the archive all name offsets of an epoch that the map lacks.
func TestWhatIsDoneInAnUnrecordedTakeoverOutlastsAPowerCut(t *testing.T) {
	s := beginApart(t, archiving(0))
	s.archiveMany(1)
	group := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "workers", Streams: orders})
	s.NewClient().NewConsumer(group).Start()
	writer, heir, _ := s.takeOverUnrecorded()
	writer.Crash()
	kept := s.client.Append(orders, "kept").Must().Response.Offset
	s.AwaitConsumed(group)
	s.client.Trim(orders, kept).Must()
	cut := s.askForCut(heir, api.OpBeginCut, api.BackupFormat)
	s.expect(cut.Offset > kept && s.askForCut(heir, api.OpEndCut, api.BackupFormat).Revision == 1, "the cut is %v", cut)
	s.Run(2 * time.Second)
	s.expect(heir.Map().IsAhead(0) && s.archived() <= heir.Map().Shards[0].Open().Start, "the archive has records of an epoch that the map lacks")
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.liftRules()
	s.end("kept")
	s.expectReached(coverage.ClosedAsAgreed)
	s.AwaitConsumed(group)
	s.until(func() bool { return uint64(s.archived()) > kept })
	s.CheckSalvage()
}

func TestFaultsThatStrikeInsideATakeover(t *testing.T) { strikeInside(t, (*story).beginTakeover) }

func TestARecoveryInsideATakeoverHidesNoLoss(t *testing.T) { recoverInside(t, (*story).beginTakeover) }

// beginTakeover silences a writer, which may be handing over, and returns at some step of its followers' agreement.
func (s *story) beginTakeover() {
	writer, followers := s.Writer(0), s.Replicas(0)[1:]
	if s.Chance(0.25) {
		writer.Terminate()
		s.Run(s.Between(0, 3*time.Millisecond))
	}
	cutFromFollowers := func() {
		for _, n := range followers {
			s.Cut(writer, n)
		}
	}
	faults := []func(){writer.Kill, writer.Crash, writer.Pause, func() { s.Isolate(writer) }, cutFromFollowers, cutFromFollowers}
	faults[s.Rand.IntN(len(faults))]()
	heard, agreed, steps := s.overhear(agreements), s.takeoversAgreed(), 1+s.Rand.IntN(6)
	s.Try(3*time.Second, func() bool { return len(*heard) >= steps || s.takeoversAgreed() > agreed })
}

// hopsToTakeOver kills a writer while every message takes as long as one between busy nodes. It
// returns how many hops it took until the last of its shards had a new writer, and had committed an event.
func (s *story) hopsToTakeOver(victim *sim.Node) (entered, committed float64) {
	const hop = 5 * time.Millisecond
	s.Drop(func(m sim.Message) bool {
		s.After(hop, func() { s.Deliver(m) })
		return true
	})
	s.Run(time.Second)
	orphans, began := s.writtenBy(victim), s.Now()
	victim.Kill()
	var calls []*sim.Call
	for _, shard := range orphans {
		request := hedge(write(s.Rand.Uint64()|1, s.client.Unique()))
		request.Shard, request.Write.Name = uint32(shard), s.NameIn(shard)
		calls = append(calls, s.Dial(s.NodeOf(s.Map().Successor(shard))).Send(request))
	}
	s.until(func() bool {
		return !slices.ContainsFunc(orphans, func(shard record.ShardID) bool { return !s.servesWithout(victim, shard) })
	})
	entered = float64(s.Now()-began) / float64(hop)
	for _, call := range calls {
		s.expectCode(call, api.Code_OK)
	}
	return entered, float64(s.Now()-began) / float64(hop)
}

// servesWithout reports whether another node than a dead one takes itself for a shard's writer, and has caught up.
func (s *story) servesWithout(dead *sim.Node, shard record.ShardID) bool {
	return slices.ContainsFunc(s.Others(dead), func(n *sim.Node) bool {
		open := n.Map().Shards[shard].Open()
		return open.Writer().Node == n.ID() && n.Applied(shard) >= open.Start
	})
}

func TestATakeoverTakesThreeHops(t *testing.T) {
	for name, victim := range map[string]func(*story) *sim.Node{"a bystander": (*story).bystander, "the leader": (*story).Leader} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Shards: 40})
			entered, committed := s.hopsToTakeOver(victim(s))
			control := newStory(t, sim.Config{Nodes: 5, Shards: 40, Seed: *seed, Tuning: withoutAgreements.Tuning})
			slowEntered, slowCommitted := control.hopsToTakeOver(victim(control))
			t.Logf("hops to the epoch, and to its first commit: %.1f and %.1f, or by a recovery %.1f and %.1f", entered, committed, slowEntered, slowCommitted)
			s.expect(entered < 4 && committed < 6.5, "it took %.1f hops to the epoch, and %.1f to its first commit", entered, committed)
		})
	}
}
