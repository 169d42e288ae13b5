package stories

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// In these stories a shard goes on without its checkpoints, and one of those comes back.

func forks(m sim.Message) bool {
	return slices.ContainsFunc(m.Proposals, func(p peer.Proposal) bool { return len(p.Command.Forks) > 0 })
}

// loseTheCheckpoints loses the only trace of the instance "old", and returns a disk that still has it.
func (s *story) loseTheCheckpoints() *memdisk.Image {
	s.t.Helper()
	s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.client.Register(billing, "new", time.Hour).Must()
	s.Run(2 * time.Second)
	s.WaiveLost()
	return s.damageTheCheckpoints()
}

func (s *story) damageTheCheckpoints() (intact *memdisk.Image) {
	s.t.Helper()
	intact = s.Writer(0).Disk.Clone()
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
		n.Start()
	}
	s.untilSaid("shard 0", "accept-loss")
	return intact
}

func restartWithCheckpoint(n *sim.Node, from *memdisk.Image) {
	n.Crash()
	n.Disk.RegainCheckpoint(from, 0)
	n.Start()
}

// partWriterFromLeader makes the writer's proposals cross the network.
func (s *story) partWriterFromLeader() {
	s.until(func() bool { return s.Leader() != nil })
	for s.Leader() == s.Writer(0) {
		s.Leader().Restart()
		s.Run(3 * time.Second)
	}
}

// askEveryNode keeps sending look-ups, stale and not, for a while. It returns how many answers listed "old", and how many didn't.
func (s *story) askEveryNode(d time.Duration) (with, without int) {
	var calls []*sim.Call
	for end := s.Now() + d; s.Now() < end; s.Run(20 * time.Millisecond) {
		for _, n := range s.Nodes {
			lookup := &api.Lookup{Filter: sim.Service(billing), MaxStalenessUs: uint64(len(calls)%2) << 40}
			calls = append(calls, s.Dial(n).Send(&api.Request{Lookup: lookup}))
		}
	}
	for _, call := range calls {
		switch answer := call.Wait(); {
		case answer.GetCode() != api.Code_OK:
		case bytes.Contains(bytes.Join(answer.Snapshot, nil), []byte("old")):
			with++
		default:
			without++
		}
	}
	return with, without
}

func (s *story) expectOldIsGivenUp() {
	s.t.Helper()
	with, without := s.askEveryNode(3 * time.Second)
	s.expect(with == 0 && without > 0, "%d answers list what was given up, and %d don't", with, without)
}

func TestAWriterThatFindsACheckpointWhichWasGivenUpDoesNotServeFromIt(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	intact := s.loseTheCheckpoints()
	s.acceptLoss()
	s.Settle()
	knewOld := uint64(intact.IntactCheckpoint(0))

	for _, spared := range s.Nodes {
		s.Run(2 * time.Second)
		for _, n := range s.Others(spared) {
			restartWithCheckpoint(n, intact)
		}
		spared.Restart()
		s.expectOldIsGivenUp()
		s.Settle()
		w := s.resume(sim.Service(billing), knewOld)
		s.Run(time.Second)
		s.expect(w.Resyncs == 1, "a watcher that knew of the old instance had %d resyncs", w.Resyncs)
	}
	s.expectList(s.client.Discover(billing), "new")
}

func TestAShardGoesOnIfOnlyCheckpointsThatWereGivenUpAreLeft(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	intact := s.loseTheCheckpoints()
	s.acceptLoss()
	s.expectList(s.client.Discover(billing), "new")
	for _, n := range s.Nodes {
		restartWithCheckpoint(n, intact)
	}
	s.expectOldIsGivenUp()
	s.Settle()
}

func TestAnEarlierLossGivesUpNoLaterCheckpoint(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.loseTheCheckpoints()
	s.acceptLoss()
	s.Run(20 * time.Second) // The instance "new" is now only in checkpoints.
	intact := s.damageTheCheckpoints()
	s.Run(3 * time.Second)

	restartWithCheckpoint(s.Others(s.Writer(0))[0], intact)
	s.expectList(s.client.Discover(billing), "new")
}

func TestNobodyAnswersFromAForkThatTheMapLacks(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	intact := s.loseTheCheckpoints()
	s.partWriterFromLeader()
	late := s.overhear(forks)
	dropped := s.Drop(forks)
	s.untilSaid("shard 0", "accept-loss")
	s.acceptLoss()
	with, without := s.askEveryNode(time.Second)
	s.expect(len(*late) > 0 && with+without == 0, "%d look-ups were answered, after %d proposals", with+without, len(*late))

	restartWithCheckpoint(s.Writer(0), intact)
	s.expectList(s.client.Discover(billing), "new", "old")
	dropped.Discard()
	s.deliver(*late, forks)
	with, without = s.askEveryNode(time.Second)
	s.expect(with > 0 && without == 0, "%d answers list the instance that was found again, and %d don't", with, without)
}

func TestAFollowerThatHasNotHeardOfAForkAnswersNothing(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	intact := s.loseTheCheckpoints()
	s.partWriterFromLeader()
	writer, holder := s.Writer(0), s.Leader()
	follower := s.Others(writer, holder)[0]
	dropped := s.Drop(forks)
	s.untilSaid("shard 0", "accept-loss")
	s.acceptLoss()

	// The follower takes the checkpoint just after the writer has given up on it.
	holder.Disk.RegainCheckpoint(intact, 0)
	s.Run(time.Second)
	deaf := s.Drop(all(to(follower), func(m sim.Message) bool {
		m.Raft, m.Map = nil, nil
		return false
	}))
	dropped.Release()
	s.expectOldIsGivenUp()
	deaf.Discard()
	s.Settle()
	answer := s.Dial(follower).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(answer.Code == api.Code_OK, "the follower answered %v", answer)
	s.expectOldIsGivenUp()
}

func TestAnUnusableCheckpointThatWasGivenUpIsKept(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	garbled := s.loseTheCheckpoints()
	garbled.GarbleCheckpoint(0)
	holder := s.Nodes[0]
	restartWithCheckpoint(holder, garbled)
	s.Run(3 * time.Second)
	s.untilSaid("shard 0", "accept-loss")
	s.expect(holder.Disk.Retired == 0, "it was given up unasked")
	s.acceptLoss()
	s.Settle()
	s.expectList(s.client.Discover(billing), "new")
	s.expect(holder.Disk.Retired == 1, "%d checkpoints were kept", holder.Disk.Retired)
}

func asksForCheckpoint(m sim.Message) bool {
	return slices.ContainsFunc(m.Fetches, func(f peer.Fetch) bool { return f.Checkpoint })
}

// The record was given up, but every state has its effect. Then one checkpoint is lost, and one question to each peer.
func TestAWriterThatMissedItsPeersOnceAsksAgainBeforeItForks(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 4}})
	s.saveMany(6)
	s.Run(time.Second)
	old := s.client.Register(billing, "old", time.Hour).Must().Response
	s.Run(2 * time.Second)
	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), record.Offset(old.Offset))
	}
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: &old.Offset}), clientcore.ErrLost)
	s.acceptLoss()
	s.Run(timing.CheckpointAfter)
	s.Settle()

	writer, asked := s.Writer(0), 0
	s.Drop(all(from(writer), asksForCheckpoint, func(sim.Message) bool {
		asked++
		return asked <= 2
	}))
	writer.Disk.DamageCheckpoint(0)
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.Settle()
	s.expect(asked >= 2, "the writer asked %d times", asked)
	s.expectList(s.client.Discover(billing), "old")
}

// The writer's disk can read its checkpoint again just too late. That is as far on as the state is.
func TestACheckpointThatComesBackDuringAForkIsReplaced(t *testing.T) {
	s := begin(t, sim.Config{Retention: 20 * time.Second})
	s.client.Register(billing, "old", time.Hour).Must()
	s.until(func() bool { return s.Map().Shards[0].Horizon > 0 })
	s.client.Register(billing, "new", time.Hour).Must()
	s.until(func() bool { return s.Writer(0).Disk.IntactCheckpoint(0) == s.Writer(0).Applied(0) })
	s.WaiveLost()
	intact := s.damageTheCheckpoints()
	s.partWriterFromLeader()
	dropped := s.Drop(forks)
	s.untilSaid("shard 0", "accept-loss")
	s.acceptLoss()
	writer := s.Writer(0)
	writer.Disk.RegainCheckpoint(intact, 0)
	dropped.Release()
	s.expectList(s.client.Discover(billing), "new")

	s.until(func() bool { return s.Map().Shards[0].Horizon == writer.Applied(0) })
	for _, n := range s.Nodes {
		if n.Crash(); n != writer {
			n.Disk.DamageCheckpoint(0)
		}
		n.Start()
	}
	s.expectList(s.client.Discover(billing), "new")
}

func TestAWatcherIsToldNothingOfAForkThatTheMapLacks(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "a", time.Hour).Must()
	w := s.client.Watch(sim.Service(billing))
	s.Run(time.Second)
	s.WaiveLost()
	survivor := s.Writer(0)
	replaceDisks(s.Others(survivor)...)
	s.untilSaid(noQuorum)
	s.startRecovery()
	s.until(func() bool { return w.Resyncs > 0 })
	s.expect(s.Map().Shards[0].Fork.Epoch != 0, "the watcher has a state that may yet be dropped")
}

// The horizon may pass only what two replicas have saved.
func TestACheckpointThatWasGivenUpIsNoSavedCopy(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.WaiveLost()
	intact := s.damageTheCheckpoints()
	s.acceptLoss()
	s.Settle()

	_, holder, _ := s.cast()
	s.Drop(all(from(holder), asksForCheckpoint))
	restartWithCheckpoint(holder, intact)
	confirms := s.overhear(all(from(holder), func(m sim.Message) bool { return len(m.ReadIndexAcks) > 0 }))
	s.until(func() bool { return len(*confirms) > 10 })
	for _, m := range *confirms {
		s.expect(m.ReadIndexAcks[0].Saved == 0, "it claims to have saved the state at %d", m.ReadIndexAcks[0].Saved)
	}
}
