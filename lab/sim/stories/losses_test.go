package stories

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These stories lose more than the promises allow for. What is left to promise
// is that nothing is papered over, and that an operator can make the rest go on.

// acceptLoss asks every node once, as the command does. It also names the unlisted
// losses, as an order would that was given when they looked real.
func (s *story) acceptLoss(unlisted ...*api.Loss) {
	accept := s.LossAccepted()
	accept.Losses = append(accept.Losses, unlisted...)
	for _, n := range s.Nodes {
		if n.Running() {
			s.client.Admin(n, accept)
		}
	}
	s.Run(time.Second)
}

// acceptUntilServed accepts each loss that status reports.
func (s *story) acceptUntilServed() {
	s.t.Helper()
	for end := s.Now() + 2*time.Minute; ; {
		if s.Run(3 * time.Second); len(s.Losses()) > 0 {
			s.acceptLoss()
		} else if s.Exposed() == nil && s.Writer(0).Status().Shards[0].Serving {
			return
		}
		s.expect(s.Now() < end, "the shard stays down: %v, %q", s.Exposed(), s.StatusProblems())
	}
}

// surviving is what an ordinary reader gets of a stream. None of its events may be unsure.
func (s *story) surviving(stream string) (entries []*api.Entry, gaps int) {
	s.t.Helper()
	all, _ := s.readPastLosses(stream, true)
	entries, gaps = s.readPastLosses(stream, false)
	s.expectList(payloads(all), payloads(entries)...)
	return entries, gaps
}

// readPastLosses reads a stream, going on past each loss that a scan reports.
func (s *story) readPastLosses(stream string, includeUnsure bool) (entries []*api.Entry, gaps int) {
	s.t.Helper()
	shard := s.ShardOf(stream)
	conn := s.Dial(s.Writer(shard))
	for next := uint64(0); ; {
		page := conn.Send(&api.Request{Shard: uint32(shard), Scan: &api.Scan{Filter: sim.Stream(stream), From: new(next), IncludeUnsure: includeUnsure}}).Wait()
		if page.Code == api.Code_LOST {
			gaps++
		} else {
			s.expect(page.Code == api.Code_OK, "a scan was answered %v", page)
		}
		if entries, next = append(entries, page.Entries...), page.Next; next >= page.End {
			return entries, gaps
		}
	}
}

// expectStopped shows that shard 0 is out of service.
func (s *story) expectStopped() {
	s.t.Helper()
	s.expectError(s.client.Lookup(0, sim.Service(billing), 0), clientcore.ErrTimeout)
}

func replaceDisks(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Wipe()
		n.Start()
	}
}

func TestAReadSaysWhetherALossWasAccepted(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	for _, event := range []string{"first", "lost", "third"} {
		s.save(event)
		s.Run(time.Second)
	}
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 1)
	}
	isAccepted := func() bool {
		read := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(1))})
		s.expectError(read, clientcore.ErrLost)
		return read.Response.LossAccepted
	}
	s.expect(!isAccepted(), "a loss is said to be accepted before it is")
	s.acceptLoss()
	s.Settle()
	s.expect(isAccepted(), "an accepted loss is not said to be")
}

func TestEveryCopyOfARecordIsLost(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	for _, event := range []string{"first", "lost", "third"} {
		s.save(event)
		s.Run(time.Second)
	}
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 1)
	}

	w := s.resume(sim.Stream(orders), 0)
	s.until(func() bool { return w.Err != nil })
	s.expectList(w.Events(), "first")
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(1))}), clientcore.ErrLost)
	s.untilSaid("shard 0: every copy of offsets 1 to 1 is gone", "accept-loss")
	s.save("fourth")

	s.acceptLoss()
	s.Settle()
	s.expect(len(s.Losses()) == 0, "status still lists %v", s.Losses())
	w = s.resume(sim.Stream(orders), 0)
	s.until(func() bool { return len(w.Entries) == 3 })
	s.expectList(w.Events(), "first", "third", "fourth")
	s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
	entries, gaps := s.surviving(orders)
	s.expectList(payloads(entries), "first", "third", "fourth")
	s.expect(gaps == 1, "a reader met %d losses", gaps)
}

func TestALostRecordDoesNotKeepAReplicaFromItsPeersState(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "a", time.Hour).Must()
	s.Run(2 * time.Second)
	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 0)
	}

	// Nobody accepts the loss, and the wiped node gets the registry all the same.
	wiped := s.Writer(0)
	replaceDisks(wiped)
	s.Run(5 * time.Second)
	answer := s.Dial(wiped).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(len(answer.Snapshot) == 1, "it answered %v", answer)
	s.untilSaid("every copy of offsets 0 to 0 is gone")
}

func TestNothingIsCalledLostWhileANodeIsSilent(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, a, b := s.cast()
	epoch := s.Epoch(0)
	s.save("only on b")
	s.Run(2 * time.Second)
	b.Crash()
	writer.Disk.DamageRun(0, epoch, 0)
	a.Disk.DamageRun(0, epoch, 0)

	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}), clientcore.ErrTimeout)
	s.acceptLoss(&api.Loss{From: 0, To: 1})
	s.expect(len(s.Losses()) == 0 && len(s.Map().Shards[0].Lost) == 0, "a record that b has was given up")
	a.Disk.Scrub()
	s.end("only on b")
}

func TestDisksOfAnOpenEpochAreLost(t *testing.T) {
	for name, left := range map[string][]string{"two": {"everywhere"}, "three": nil} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, a, b := s.cast()
			epoch := s.Epoch(0)
			w := s.client.Watch(sim.Stream(orders))
			s.save("everywhere")
			lag := s.Drop(all(to(b), records))
			s.save("lost")
			lost := s.client.Register(billing, "a", time.Hour).Must()

			s.WaiveLost()
			if replaceDisks(writer, a); left == nil {
				replaceDisks(b)
			}
			lag.Release()
			s.expectStopped()
			s.expect(s.Epoch(0) == epoch, "the epoch was closed")
			s.untilSaid("shard 0", "accept-loss")
			loss := s.Losses()[0]
			s.expect(loss.From == uint64(len(left)) && loss.To == 0, "status lists %v", loss)

			s.acceptLoss()
			s.expectError(s.client.Renew(lost), clientcore.ErrNoLease)
			again := s.client.Register(billing, "a", time.Hour).Must()
			s.expect(again.Renewal().Incarnation > lost.Renewal().Incarnation, "an offset was given out twice")
			s.expectError(s.client.Renew(lost), clientcore.ErrReplaced)

			s.save("after")
			s.until(func() bool { return slices.Contains(w.Events(), "after") })
			s.expect(w.Resyncs == 1, "the watcher had %d resyncs", w.Resyncs)
			s.Settle()
			entries, gaps := s.surviving(orders)
			s.expectList(payloads(entries), append(left, "after")...)
			s.expect(gaps == 1, "a reader met %d losses", gaps)
		})
	}
}

func TestBothFollowersDisksAreLostAndTheWriterKnowsTheEnd(t *testing.T) {
	s := beginApart(t, sim.Config{})
	_, a, b := s.cast()
	s.save("before")
	replaceDisks(a, b)
	s.save("after")
	s.end("before", "after")
}

func TestEveryCheckpointIsLost(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	old := s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.client.Register(billing, "new", time.Hour).Must()
	w := s.client.Watch(sim.Service(billing))

	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
		n.Start()
	}
	s.expectStopped()
	s.untilSaid("shard 0", "accept-loss")

	// The registry starts again from the records that are retained.
	s.acceptLoss()
	s.expectList(s.client.Discover(billing), "new")
	s.expectError(s.client.Renew(old), clientcore.ErrNoLease)
	s.Run(time.Second)
	s.expect(w.Resyncs == 1, "a watcher that knew of the old instance had %d resyncs", w.Resyncs)
	s.Settle()
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.expectList(s.client.Discover(billing), "new")
}

// loseARecord damages every copy of offset 0, and returns a disk that still has it.
func (s *story) loseARecord(holder *sim.Node) *memdisk.Image {
	s.t.Helper()
	s.save("lost")
	s.Run(2 * time.Second)
	s.WaiveLost()
	intact := holder.Disk.Clone()
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, s.Epoch(0), 0)
	}
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}), clientcore.ErrLost)
	s.until(func() bool { return len(holder.Status().Losses) > 0 })
	return intact
}

func TestALossIsAcceptedOnlyOnceTheMapHasIt(t *testing.T) {
	for name, restarts := range map[string]bool{"its proposal is dropped": false, "and the node restarts": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			asked := s.Others(s.Leader())[0]
			s.loseARecord(asked)

			accept := s.LossAccepted()
			dropped := s.Drop(proposals)
			op := s.client.Admin(asked, accept)
			s.Run(time.Second)
			if restarts {
				asked.Restart()
			}
			dropped.Release()
			s.until(func() bool {
				if op.Done && op.Err != nil {
					op = s.client.Admin(asked, accept)
				}
				return op.Done
			})
			s.Run(time.Second)
			s.expect(len(s.Map().Shards[0].Lost) == 1, "the answer was yes, but nothing was given up")
		})
	}
}

func TestALossThatWasNotNamedIsNotGivenUp(t *testing.T) {
	s := begin(t, sim.Config{})
	early := s.LossAccepted()
	s.loseARecord(s.Nodes[0])
	s.client.Admin(s.Nodes[0], early).Must()
	s.client.Admin(s.Nodes[0], &api.Admin{AcceptLoss: true, Losses: []*api.Loss{{From: 7, To: 8}}})
	s.Run(time.Second)
	s.expect(len(s.Map().Shards[0].Lost) == 0, "a loss that the operator never saw was given up")
}

func TestARecordThatARunningNodeCanReadAgainIsNotGivenUp(t *testing.T) {
	s := begin(t, sim.Config{})
	_, holder, _ := s.cast()
	intact := s.loseARecord(holder)
	late := s.LossAccepted()

	holder.Disk.RegainRecords(intact)
	s.expectError(s.client.Admin(holder, late), clientcore.ErrTimeout)
	s.end("lost")
}

func TestARecordThatAPeerCanReadAgainIsNotGivenUp(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, holder, _ := s.cast()
	intact := s.loseARecord(holder)
	s.until(func() bool { return len(writer.Status().Losses) > 0 })
	late := s.LossAccepted()

	holder.Disk.RegainRecords(intact)
	s.expectError(s.client.Admin(writer, late), clientcore.ErrTimeout)
	s.end("lost")
}

func TestRetriesOfAcceptLossDoNotPileUpQuestions(t *testing.T) {
	s := begin(t, sim.Config{})
	asked, slow, _ := s.cast()
	s.loseARecord(asked)
	questions := 0
	s.Drop(func(m sim.Message) bool {
		for _, f := range m.Fetches {
			if m.To == slow && f.Query.MaxBytes == 1 {
				questions++
			}
		}
		return false
	})
	s.delay(400*time.Millisecond, all(to(slow), func(m sim.Message) bool { return len(m.Fetches) > 0 }))
	s.client.Admin(asked, s.LossAccepted()).Must()
	// A retry may come between the first answer and the map's change.
	s.expect(questions == 1 || questions == 2, "a member was asked %d times", questions)
}

func TestACheckpointThatARunningNodeCanReadAgainIsNotGivenUp(t *testing.T) {
	for name, i := range map[string]int{"its own": 0, "a peer's": 1} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Retention: 5 * time.Second})
			s.client.Register(billing, "old", time.Hour).Must()
			s.untilTrimmed()
			s.WaiveLost()
			asked, holder := s.Nodes[0], s.Nodes[i]
			intact := holder.Disk.Clone()
			for _, n := range s.Nodes {
				n.Crash()
				n.Disk.DamageCheckpoint(0)
				n.Start()
			}
			s.expectStopped()
			s.until(func() bool { return len(asked.Status().Losses) > 0 })
			late := s.LossAccepted()

			holder.Disk.RegainCheckpoint(intact, 0)
			s.expectError(s.client.Admin(asked, late), clientcore.ErrTimeout)
			s.expectList(s.client.Discover(billing), "old")
		})
	}
}

func TestACheckpointThatComesBackAfterItWasGivenUpSplitsNoRegistry(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.client.Register(billing, "new", time.Hour).Must()
	s.Run(2 * time.Second)
	s.WaiveLost()
	holder := s.Nodes[0]
	intact := holder.Disk.Clone()
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
		n.Start()
	}
	s.untilSaid("shard 0", "accept-loss")
	s.acceptLoss()
	s.expectList(s.client.Discover(billing), "new")

	holder.Crash()
	holder.Disk.RegainCheckpoint(intact, 0)
	holder.Start()
	s.Run(10 * time.Second)
	listsOld := func(n *sim.Node) bool {
		answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
		return bytes.Contains(bytes.Join(answer.Snapshot, nil), []byte("old"))
	}
	s.expect(listsOld(holder) == listsOld(s.Nodes[1]), "the replicas list different instances")
}

func TestAShardGoesOnOnceItsLastCheckpointIsGivenUpAsUnusable(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.client.Register(billing, "old", time.Hour).Must()
	s.untilTrimmed()
	s.WaiveLost()
	for _, n := range s.Nodes {
		if n.Crash(); n == s.Nodes[0] {
			n.Disk.GarbleCheckpoint(0)
		} else {
			n.Disk.DamageCheckpoint(0)
		}
		n.Start()
	}
	s.untilSaid("shard 0", "accept-loss")
	s.acceptLoss()
	s.expect(len(s.Map().Shards[0].Lost) == 1, "nothing was given up")
	s.expect(s.client.Append(orders, "after").Wait().Err == nil, "the loss was accepted, and the shard is still down")
}

func TestARecordThatIsFoundAgainIsNotGivenUp(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, holder, _ := s.cast()
	intact := s.loseARecord(holder)
	late := s.LossAccepted()

	holder.Crash()
	holder.Disk = intact
	holder.Start()
	s.Run(time.Second)
	s.expectError(s.client.Admin(writer, late), clientcore.ErrTimeout)
	s.end("lost")
}

// The writer's disk is lost, one follower's has a hole, and the other follower lags.
// The record after the hole proves that a second disk is bad, so the end is unknown.
func TestALostDiskAndADamagedOneAreReportedAsALoss(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, damaged, stale := s.cast()
	epoch := s.Epoch(0)
	s.save("everywhere")
	s.Run(time.Second)
	lag := s.Drop(all(to(stale), records))
	s.save("in the hole", "after the hole")

	s.WaiveLost()
	writer.Wipe()
	damaged.Crash()
	damaged.Disk.DamageRun(0, epoch, 1)
	damaged.Disk.Scrub()
	lag.Discard()
	writer.Start()
	damaged.Start()
	s.Run(10 * time.Second)
	s.expect(s.Epoch(0) == epoch, "the epoch was closed, and nobody was told of the loss")
	s.untilSaid("too many disks of epoch", "from offset 3 on", "accept-loss")

	// The operator gives up the unknown end and then the hole, and keeps what is intact.
	s.acceptLoss()
	s.untilSaid("every copy of offsets 1 to 1 is gone")
	s.acceptLoss()
	s.save("later")
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "everywhere", "after the hole", "later")
}
