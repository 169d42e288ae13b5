package stories

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show what is saved by who changes an epoch, and when.
// "make heuristics" switches each heuristic off, and wants its story to fail.

// atMost fails the story if a figure is over its limit. With -v it prints the figure.
func atMost[T cmp.Ordered](s *story, what string, got, limit T) {
	s.t.Helper()
	fmt.Fprintf(s.t.Output(), "%s: %v\n", what, got)
	s.expect(got <= limit, "%s: %v, want at most %v", what, got, limit)
}

// bystander returns a node that has no vote, so that its loss needs no election.
func (s *story) bystander() *sim.Node { return s.Others(s.Voters()...)[0] }

func (s *story) slowDisks(d time.Duration) {
	for _, n := range s.Nodes {
		n.SlowDisk(d)
	}
}

// writtenBy returns the shards that a node writes.
func (s *story) writtenBy(n *sim.Node) (shards []record.ShardID) {
	for id, shard := range s.Map().Shards {
		if shard.Open().Writer().Node == n.ID() {
			shards = append(shards, record.ShardID(id))
		}
	}
	return shards
}

// untilRelieved waits until a node writes no shard.
func (s *story) untilRelieved(n *sim.Node) {
	s.t.Helper()
	s.until(func() bool { return len(s.writtenBy(n)) == 0 })
}

func TestOnlyOneFollowerTakesOver(t *testing.T) {
	s := begin(t, five)
	s.slowDisks(5 * time.Millisecond)
	dead := s.bystander()
	orphans, _ := s.roles(dead)
	dead.Crash()
	s.untilRelieved(dead)
	atMost(s, "recoveries", s.Reached[string(coverage.Takeover)], orphans)
}

func TestSealedFollowersLeaveASlowHandoverToTheWriter(t *testing.T) {
	withAndWithoutHandovers(t, begin, five, func(s *story) {
		s.slowDisks(60 * time.Millisecond)
		s.trickle()
		s.bystander().Stop()
		s.expectReached(coverage.Handover)
		atMost(s, "recoveries that competed with the writer's", s.Reached[string(coverage.SealedByRival)], 0)
	})
}

func TestShardsGetWritersBeforeAnyFollowerIsReplaced(t *testing.T) {
	withAndWithoutHandovers(t, begin, five, func(s *story) {
		s.slowDisks(60 * time.Millisecond)
		dead := s.bystander()
		orphans := s.writtenBy(dead)
		sent := s.overhear(seals)
		dead.Crash()
		s.untilRelieved(dead)
		stopped := map[record.ShardID]bool{}
		for _, m := range *sent {
			for _, at := range m.Seals {
				if !slices.Contains(orphans, at.Shard) {
					stopped[at.Shard] = true
				}
			}
		}
		atMost(s, "working shards that were sealed during the failover", len(stopped), 0)
	})
}

func TestClientsAreConnectedToAReturningNodeBeforeItWrites(t *testing.T) {
	const clients = 20
	s := beginApart(t, sim.Config{})
	for range clients - 1 {
		s.NewClient().Append(orders, s.client.Unique()).Must()
	}
	s.save("first")
	home := s.Writer(0)
	home.Stop()
	s.Run(5 * time.Second)
	home.Start()
	s.until(func() bool { return s.Writer(0) == home })
	atMost(s, "clients that have yet to connect", clients-int(home.Status().Sessions), 0)
}

func TestAStoppingNodeSealsAFewShardsAtATime(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 60})
	leaving := s.bystander()
	_, shards := s.roles(leaving)
	sealed, most := map[record.ShardID]record.Epoch{}, 0
	s.overhear(func(m sim.Message) bool {
		for _, at := range m.Seals {
			sealed[at.Shard] = at.Epoch
		}
		for _, h := range m.Handovers {
			sealed[h.Shard] = h.Next.Epoch - 1
		}
		down := 0
		for shard, epoch := range sealed {
			if s.Epoch(shard) == epoch {
				down++
			}
		}
		most = max(most, down)
		return false
	})
	leaving.Stop()
	s.expect(len(sealed) == shards, "it left %d of its %d shards", len(sealed), shards)
	atMost(s, "shards that were down at once", most, shards*2/5)
}

func TestEachNodeProposesItsClosesTogether(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 60, Tuning: withoutAgreements.Tuning})
	dead := s.bystander()
	orphans := s.writtenBy(dead)

	// Every other shard gets a record that one follower lacks, so its recovery takes longer.
	s.loseSharedTails()
	s.Drop(all(to(dead), acks))
	s.Drop(all(from(dead), func(m sim.Message) bool {
		m.Replicates = slices.DeleteFunc(m.Replicates, func(r peer.Replicate) bool { return m.To == s.Replicas(r.Run.Shard)[2] })
		return false
	}))
	for i := 0; i < len(orphans); i += 2 {
		request := write(uint64(i+1), s.client.Unique())
		request.Shard, request.Write.Name = uint32(orphans[i]), s.NameIn(orphans[i])
		s.Dial(dead).Send(request)
	}
	s.Run(5 * time.Millisecond)

	version := s.Map().Version
	proposed := s.overhear(func(m sim.Message) bool { return proposals(m) && len(m.Proposals[0].Command.Closes) > 0 })
	dead.Crash()
	s.untilRelieved(dead)
	s.expectReached(coverage.TailCopied)
	heirs := map[*sim.Node]bool{}
	for _, shard := range orphans {
		heirs[s.Writer(shard)] = true
	}
	atMost(s, "new maps", int(s.Map().Version-version), len(heirs))
	atMost(s, "proposals", len(*proposed), len(heirs))
}

func TestFollowersKeepRecordsThatComeBeforeTheirEpoch(t *testing.T) {
	s := beginApart(t, withoutAgreements)
	writer, heir, follower := s.cast()
	late := s.Hold(all(to(follower), raft))
	s.Drop(all(to(s.Voters()...), records)) // The stand-in can't help to commit.
	writer.Kill()
	s.until(func() bool { return heir.Status().Shards[0].Serving })
	call := s.offer(heir, "first")
	s.Run(5 * time.Millisecond)
	s.expectReached(coverage.RunBeforeMap)

	late.Release()
	released := s.Now()
	s.expectCode(call, api.Code_OK)
	atMost(s, "wait once the follower has the map", s.Now()-released, 10*time.Millisecond)
}

func TestAKilledWriterIsReplacedWithoutWaitingForTicks(t *testing.T) {
	s := begin(t, five)
	var longest time.Duration
	for _, n := range s.Others(s.Voters()...) {
		killed := s.Now()
		n.Kill()
		s.untilRelieved(n)
		longest = max(longest, s.Now()-killed)
		n.Start()
		s.Settle()
	}
	atMost(s, "failover", longest, 9*time.Millisecond)
}

func TestEachShardsFirstEpochIsOpenedOnceByItsFirstHome(t *testing.T) {
	s := begin(t, five)
	atMost(s, "epochs", int(s.epochs()), five.Shards)
}

func TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 20, Unfounded: true})
	late := s.Nodes[4]
	s.Drop(all(to(late), func(sim.Message) bool { return s.Map() != nil && s.Now() < 800*time.Millisecond }))
	s.startAndInit()
	s.Settle()
	atMost(s, "epochs", int(s.epochs()), 20)
}

func TestARecoveryStartsAgainWhenTheOnlyCopyOfItsTailDies(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	_, held := s.strand("only on the writer")

	// Each follower hears only the writer, chooses its tail, and can't fetch that.
	unheard := s.Drop(all(from(a, b), to(a, b), seals))
	s.Drop(all(from(writer), fetched))
	writer.FillDisk()
	s.until(func() bool { return s.Reached[string(coverage.TailCopied)] >= 2 })
	writer.Crash()
	held.Discard()
	unheard.Discard()
	s.untilClosed(epoch)
	s.expectReached(coverage.RecoveryRepeated)
}
