package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// loseTheQuorum has two of three nodes go on without the third, whose map still
// has the epoch open that they closed. Then both lose their disks.
func (s *story) loseTheQuorum() (last *api.Response, disks map[*sim.Node]*memdisk.Image) {
	writer, a, stale := s.cast()
	s.save("everywhere")
	s.Run(50 * time.Millisecond)
	s.closeWithout(stale)
	last = s.client.Append(orders, "lost").Must().Response

	s.WaiveLost()
	disks = map[*sim.Node]*memdisk.Image{writer: writer.Disk, a: a.Disk}
	replaceDisks(writer, a)
	s.Heal()
	return last, disks
}

func TestTwoVotersDisksAreLost(t *testing.T) {
	for name, restarted := range map[string]bool{"the third runs on": false, "the third restarts": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			_, _, survivor := s.cast()
			w := s.client.Watch(sim.Stream(orders))
			last, _ := s.loseTheQuorum()
			if restarted {
				survivor.Restart()
			}
			s.expectStopped()
			s.untilSaid(noQuorum)

			s.recover()
			next := s.client.Append(orders, "after").Must().Response
			s.expect(next.Epoch > last.Epoch && next.Offset > last.Offset, "%v came after %v", next, last)
			s.until(func() bool { return slices.Contains(w.Events(), "after") })
			s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
			s.Settle()
			entries, gaps := s.surviving(orders)
			s.expectList(payloads(entries), "everywhere", "after")
			s.expect(gaps == 1, "a reader met %d losses", gaps)
		})
	}
}

// The survivor can't tell a record that a forgotten close dropped from one that
// was acknowledged, so it keeps it. Whoever saw the write at that offset is told.
func TestARebuildKeepsWhatAForgottenCloseDroppedAndTellsItsReaders(t *testing.T) {
	s := begin(t, sim.Config{})
	survivor, a, b := s.cast()
	epoch := s.Epoch(0)
	s.save("everywhere")
	s.strand("dropped")
	s.Isolate(survivor)
	s.untilClosed(epoch)
	w := s.client.Watch(sim.Stream(orders))
	lost := s.client.Append(orders, "lost").Must().Response
	s.until(func() bool { return len(w.Entries) > 0 })

	s.WaiveLost()
	replaceDisks(a, b)
	s.Heal()
	s.untilSaid(noQuorum)
	s.recover()
	s.until(func() bool { return w.Resyncs > 0 })
	s.save("after")
	s.Settle()
	entries, gaps := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "everywhere", "dropped", "after")
	kept := entries[1]
	s.expect(gaps == 1 && kept.Offset == lost.Offset%shardmap.EpochSkip && kept.Epoch < lost.Epoch, "%v is kept, %v is lost, and %d losses follow", kept, lost, gaps)
	s.expectList(w.Events(), "lost", "after")
	sure, _ := s.readPastLosses(orders, false)
	s.expectList(payloads(sure), "everywhere", "after")
}

// A close that was meant for the old store is late, and reaches the new one.
func TestAStaleCloseCannotReuseAForgottenEpoch(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, survivor := s.cast()
	last, _ := s.loseTheQuorum()
	s.untilSaid(noQuorum)
	m := survivor.Map()
	open := m.Shards[0].Open()

	rebuilt := m.Recover(shardmap.Recovery{History: 1})
	stale := shardmap.Close{Epoch: open.Epoch, End: 1, Replicas: open.Replicas}
	next := rebuilt.Apply(rebuilt.Version+1, rebuilt.Term, shardmap.Command{Closes: []shardmap.Close{stale}}).Shards[0].Open()
	s.expect(uint64(next.Epoch) > last.Epoch && uint64(next.Start) > last.Offset, "epoch %d opens at %d", next.Epoch, next.Start)
}

func TestASecondRebuildFromTheSameMapReusesNoPosition(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, survivor := s.cast()
	s.loseTheQuorum()
	s.untilSaid(noQuorum)
	stale := survivor.Disk.Clone()
	s.recover()
	first := s.client.Append(orders, "after the first").Must().Response
	s.Settle()

	survivor.Crash()
	survivor.Disk = stale
	replaceDisks(s.Others(survivor)...)
	survivor.Start()
	s.untilSaid(noQuorum)
	s.recover()
	second := s.NewClient().Append(orders, "after the second").Must().Response
	s.expect(second.Epoch > first.Epoch && second.Offset > first.Offset, "%v came after %v", second, first)
}

func TestARebuildRevivesNoToken(t *testing.T) {
	const cluster = 1
	stale := &shardmap.Map{Cluster: cluster}
	text := access.Text(cluster, 1, "since revoked")
	stale.Tokens = stale.Tokens.Apply(access.Change{Create: &access.Token{Serial: 1, Hash: access.Hash(text)}})
	tokens := stale.Recover(shardmap.Recovery{History: 1}).Tokens
	if _, err := tokens.Verify(cluster, text); err != access.ErrWrong {
		t.Errorf("the token gives %v", err)
	}
	if _, err := tokens.Verify(cluster, access.Text(cluster, 2, "forgotten")); err != access.ErrWrong {
		t.Errorf("a token that the map never had gives %v", err)
	}
}

// The shard has forgotten all writes from before the loss, but this one is not among them.
func TestTheFirstWriteAfterALossSurvivesABrokenConnection(t *testing.T) {
	s := begin(t, sim.Config{})
	s.loseTheQuorum()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	s.client.Admin(s.Writer(0), &api.Admin{Status: true}).Must() // Now the client is connected.
	s.Run(5 * time.Second)

	op := s.client.Append(orders, "after")
	s.client.Disconnect()
	op.Must()
}

// The shards' epochs end some time after the operator has the answer.
func TestAWriteThatBeginsAsSoonAsTheStoreIsRebuiltIsStored(t *testing.T) {
	for name, wrote := range map[string]bool{"the writer is left": true, "a follower is left": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			survivor, follower, _ := s.cast()
			if !wrote {
				survivor = follower
			}
			s.save("before")
			s.Run(time.Second)
			s.WaiveLost()
			replaceDisks(s.Others(survivor)...)
			s.untilSaid(noQuorum)

			newcomer := s.NewClientOf(survivor)
			s.Run(time.Second)
			s.expect(s.repeat(s.Recovery()).Code == api.Code_OK, "the recovery failed")
			newcomer.Append(orders, "after").Must()
			s.Settle()
			entries, _ := s.surviving(orders)
			s.expectList(payloads(entries), "before", "after")
		})
	}
}

func TestVotersDisksThatArePutBackInTimeLoseNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	_, disks := s.loseTheQuorum()
	s.untilSaid(noQuorum, "put the old ones back")
	for _, n := range s.Nodes {
		if disks[n] != nil {
			n.Crash()
			n.Disk = disks[n]
		}
	}
	s.end("everywhere", "lost")
}

func TestARestartedSurvivorRebuildsFromItsNewestMap(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Writer(0).Restart()
	s.Settle()
	s.save("in the last epoch")
	s.Run(2 * time.Second)

	s.WaiveLost()
	replaceDisks(s.Nodes[:2]...)
	s.Nodes[2].Restart()
	s.untilSaid(noQuorum)
	s.recover()
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "in the last epoch")
}

func TestLostVotersThatTurnUpAfterAllFormNoQuorum(t *testing.T) {
	s := begin(t, sim.Config{})
	_, disks := s.loseTheQuorum()
	s.untilSaid(noQuorum)
	s.recover()
	s.save("after")
	s.Settle()

	// One at a time, since each takes the place of a disk. Their maps are from beyond the fork.
	for _, n := range s.Nodes {
		if own := n.Disk; disks[n] != nil {
			n.Crash()
			n.Disk = disks[n]
			n.Start()
			s.Run(time.Second)
			s.expect(!n.Running() && strings.Contains(n.Err.Error(), "has given up this node's disk"), "it has not stopped, but for %v", n.Err)
			n.Disk = own
			n.Start()
			s.Settle()
		}
	}
	s.save("last")
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "everywhere", "after", "last")
}

func TestShardsThatOutliveTheEpochStoreLoseNothingWhenItIsRebuilt(t *testing.T) {
	for lost := 2; lost <= 3; lost++ {
		t.Run([]string{2: "two voters", 3: "three voters"}[lost], func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			w := s.client.Watch(sim.Stream(orders))
			s.client.Keep(s.client.Register(billing, "a", ttl).Must())
			s.save("before")
			replaceDisks(s.Voters()[:lost]...)
			s.untilSaid(noQuorum)
			s.save("during")

			s.recover()
			s.Settle()
			s.Writer(0).Crash()
			s.save("after")
			s.end("before", "during", "after")
			s.expect(w.Resyncs == 0, "the watcher had to resync")
		})
	}
}

func TestTheEpochStoreIsNotRebuiltWhileAMemberIsSilent(t *testing.T) {
	s := beginApart(t, sim.Config{})
	silent, version := s.Writer(0), s.Map().Version
	replaceDisks(s.Voters()[:2]...)
	silent.Crash()
	s.untilSaid(noQuorum)
	s.expectNoRecovery(silent.Addr + " is a member too")
	s.Run(5 * time.Second)
	s.expect(s.Map().Version == version, "the map was rebuilt without a member that may have a newer one")
}

func TestTheEpochStoreIsNotRebuiltForVotersThatAreOnlyDown(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	replaceDisks(s.Nodes[0])
	s.Nodes[1].Crash()
	s.Run(10 * time.Second)
	s.expectNoRecovery(s.Nodes[1].Addr + " is a member too")
	s.expect(len(s.Losses()) == 0 && !s.Map().Shards[0].IsAbandoned(), "something was given up")
	s.end("kept")
}

// Every member answers and has its disk, but no leader can be elected.
func TestTheEpochStoreIsNotRebuiltForWantOfALeader(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	s.Drop(raft)
	s.Leader().Restart()
	s.Run(10 * time.Second)
	s.expectNoRecovery("most voters are left")
	s.expect(s.Map().Shards[0].Abandoned == 0, "a store that had all its disks was rebuilt")
	s.end("kept")
}

// stumble appends to every shard while nodes restart and are cut off, and leaves
// one cut off. It returns where each event was acknowledged, by shard.
func (s *story) stumble(shards int) [][]*api.Entry {
	acknowledged := make([][]*api.Entry, shards)
	for range 4 {
		s.Heal()
		s.Nodes[s.Rand.IntN(len(s.Nodes))].Restart()
		s.Run(s.Between(0, 300*time.Millisecond))
		s.Isolate(s.Nodes[s.Rand.IntN(len(s.Nodes))])
		for range 20 {
			shard := record.ShardID(s.Rand.IntN(shards))
			event := s.client.Unique()
			s.client.Append(s.NameIn(shard), event).Then = func(op *sim.Op) {
				if op.Err == nil {
					e := &api.Entry{Epoch: op.Response.Epoch, Offset: op.Response.Offset, Data: []byte(event)}
					acknowledged[shard] = append(acknowledged[shard], e)
				}
			}
			s.Run(50 * time.Millisecond)
		}
	}
	return acknowledged
}

// The survivors' maps are stale in whatever way a spell of faults has left them.
func TestARebuildAfterRandomFaultsHidesNoLoss(t *testing.T) {
	for run := range uint64(8) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, sim.Config{Seed: *seed<<32 + run, Nodes: 3 + int(run%3), Shards: 4})
			s.Weather.Torn, s.client.Timeout = true, time.Second
			acknowledged := s.stumble(4)

			s.WaiveLost()
			voters := s.Voters()
			s.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			safe := make([][]*api.Entry, len(acknowledged))
			for _, n := range s.Others(voters[:2]...) {
				if s.Chance(0.5) {
					n.Restart()
					continue
				}
				for shard, events := range acknowledged {
					safe[shard] = append(safe[shard], appliedAndHeld(n, record.ShardID(shard), events)...)
				}
			}
			replaceDisks(voters[:2]...)
			s.Heal()
			s.untilSaid(noQuorum)
			s.recover()
			s.Run(3 * time.Second)
			for s.client.Timeout = sim.Patience; len(s.Losses()) > 0; s.Run(3 * time.Second) {
				s.acceptLoss()
				s.expect(s.Now() < 2*time.Minute, "there are still losses: %v", s.Losses())
			}
			s.Settle()
			for shard, events := range acknowledged {
				s.expectKeptOrDeclared(record.ShardID(shard), events)
				s.expectStillSure(record.ShardID(shard), safe[shard])
			}
		})
	}
}

// appliedAndHeld leaves out the events that a node has only by way of a peer's checkpoint, or not at all.
func appliedAndHeld(n *sim.Node, shard record.ShardID, events []*api.Entry) []*api.Entry {
	return slices.DeleteFunc(slices.Clone(events), func(e *api.Entry) bool {
		offset := record.Offset(e.Offset)
		return offset >= n.Applied(shard) || !n.Disk.Intact(shard, record.Epoch(e.Epoch)).Has(offset)
	})
}

// expectStillSure checks that an ordinary reader gets each of the events,
// and that nothing is unsure in an epoch that the rebuilt map knew to be closed, or that came after the rebuild.
func (s *story) expectStillSure(shard record.ShardID, events []*api.Entry) {
	s.t.Helper()
	sure, _ := s.readPastLosses(s.NameIn(shard), false)
	for _, was := range events {
		s.expect(slices.Contains(payloads(sure), string(was.Data)), "%v is not read, though a survivor had applied it", was)
	}
	entries, _ := s.readPastLosses(s.NameIn(shard), true)
	for _, e := range entries {
		doubtful := record.Epoch(e.Epoch) >= s.Map().Shards[shard].RebuiltIn && e.Epoch < s.Map().Floor
		s.expect(!e.Unsure || doubtful, "%v is not of the epoch that was open, or a forgotten one", e)
	}
}

// expectKeptOrDeclared checks that each event is at its position, or else that
// its position is empty and a reader who had seen it meets a loss next.
func (s *story) expectKeptOrDeclared(shard record.ShardID, events []*api.Entry) {
	s.t.Helper()
	next := s.client.Append(s.NameIn(shard), "after").Must().Response
	entries, _ := s.readPastLosses(s.NameIn(shard), true)
	sure, _ := s.readPastLosses(s.NameIn(shard), false)
	s.expectList(payloads(sure), payloads(slices.DeleteFunc(slices.Clone(entries), (*api.Entry).GetUnsure))...)
	info := s.Map().Shards[shard]
	for _, was := range events {
		s.expect(next.Offset > was.Offset && next.Epoch >= was.Epoch, "%v came after %v", next, was)
		if i := slices.IndexFunc(entries, func(e *api.Entry) bool { return e.Epoch == was.Epoch && e.Offset == was.Offset }); i >= 0 {
			s.expect(string(entries[i].Data) == string(was.Data), "%v is in the place of %v", entries[i], was)
			continue
		}
		// An abandoned epoch may keep records that a forgotten close had dropped, at the
		// offsets where the forgotten epoch began. The loss then follows those.
		offset := record.Offset(was.Offset)
		taken := slices.ContainsFunc(entries, func(e *api.Entry) bool { return e.Offset == was.Offset && e.Epoch < was.Epoch })
		if epoch, span, _ := info.Locate(offset); taken && epoch == info.Abandoned {
			offset = span.To - 1
		}
		s.expect(info.Lost.Reach(offset) > offset, "%v is missing, and no loss is declared", was)
	}
}
