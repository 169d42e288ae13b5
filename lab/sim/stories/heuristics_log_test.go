package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show what an open epoch saves in replication, probes, repair and watches.
// "make heuristics" switches each heuristic off, and wants its story to fail.

func probes(m sim.Message) bool { return len(m.ReadIndexes) > 0 }

func TestRenewalsThatComeCloseTogetherShareProbes(t *testing.T) {
	const renewals = 200
	s := begin(t, sim.Config{})
	writer, follower, _ := s.cast()
	registration := s.client.Register(billing, "a", time.Minute).Must()
	sent := s.overhear(all(from(writer), to(follower), probes))
	var last *sim.Op
	for range renewals {
		last = s.client.Renew(registration)
		s.Run(200 * time.Microsecond)
	}
	last.Must()
	atMost(s, "probes", len(*sent), renewals/5)
}

func TestReadsInALoopWaitForNoOthers(t *testing.T) {
	const reads = 100
	s := begin(t, sim.Config{})
	s.client.Register(billing, "a", time.Minute).Must()
	began := s.Now()
	for range reads {
		s.client.LookupWith(0, &api.Lookup{Filter: sim.Service(billing)}).Must()
	}
	atMost(s, "the time of a read", (s.Now()-began)/reads, 1500*time.Microsecond) // Its four hops take about 1.1 ms.
}

func TestABusyWatchGetsItsEventsInBatches(t *testing.T) {
	const events = 400
	for name, c := range map[string]struct {
		disk     time.Duration
		messages int
	}{
		"fast commits": {0, events / 4},
		"slow commits": {10 * time.Millisecond, events / 10},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.slowDisks(c.disk)
			s.saveMany(20)
			watch := s.Dial(s.Writer(0)).Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1 << 20}})
			watch.Wait()
			var last *sim.Op
			for range events {
				last = s.client.Append(orders, s.client.Unique())
				s.Run(time.Millisecond / 2)
			}
			last.Must()
			atMost(s, "messages", len(watch.Answers), c.messages)
		})
	}
}

func TestAQuietWatchResumesJustBeforeItsNextProgressMark(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	watcher := s.NewClient()
	// A node can tell that one stream or service has been quiet. For a prefix in a busy registry it needs the records.
	stream, watch := watcher.Watch(sim.Stream("quiet")), watcher.Watch(&api.Filter{Kind: api.Filter_PREFIX, Name: "quiet/"})
	s.Every(50*time.Millisecond, func() {
		s.client.Append(orders, s.client.Unique())
		s.client.Write(&api.Write{Name: "busy", Register: &api.Instance{Service: "busy", Instance: "one", TtlMs: 10_000}})
	})
	s.untilTrimmed()
	for range 3 {
		cursor := watch.Cursor()
		s.until(func() bool { return watch.Cursor() > cursor })
		s.Run(api.ProgressInterval * 9 / 10)
		watcher.Disconnect()
		s.Run(time.Second)
	}
	atMost(s, "resyncs", stream.Resyncs+watch.Resyncs, 0)
}

func TestRepairReachesItsRateThoughTicksAreCoarse(t *testing.T) {
	// A page of one event takes a little longer than a tick.
	const events, size, rate = 100, 1000, 90_000
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 1, RepairBytesPerSecond: rate}})
	for range events {
		s.save(s.client.Unique() + strings.Repeat(".", size))
	}
	_, _, n := s.cast()
	n.Wipe()
	n.Start()
	s.until(func() bool { return s.Reached[string(coverage.Repaired)] > 0 })
	began := s.Now()
	s.until(func() bool { return s.Reached[string(coverage.Repaired)] >= events })
	atMost(s, "repair", s.Now()-began, events*size*time.Second/rate*5/4)
}

func TestAFollowerThatNobodyReadsFromSeldomProbes(t *testing.T) {
	s := begin(t, sim.Config{})
	_, follower, _ := s.cast()
	sent := s.overhear(all(from(follower), probes))
	s.Run(5 * time.Second)
	atMost(s, "probes", len(*sent), 10)
}

func TestOneLostEnvelopeIsSentAgainOnce(t *testing.T) {
	const events = 20
	s := begin(t, sim.Config{})
	writer, follower, _ := s.cast()
	lost := s.Drop(all(to(follower), records))
	s.save("lost")
	lost.Discard()

	// The follower reports the gap for each later event, and its reports are slow to arrive.
	reports := s.Hold(all(from(follower), to(writer), acks))
	s.saveMany(events)
	reports.Discard()
	for _, m := range reports.Caught {
		s.Deliver(m)
		s.Run(200 * time.Microsecond)
	}
	s.expectReached(coverage.Rewound)
	atMost(s, "times that the writer went back", s.Reached[string(coverage.Rewound)], 2)
}

func TestAWatchAtAFollowerGetsTheLastEventPromptly(t *testing.T) {
	s := begin(t, sim.Config{})
	_, follower, _ := s.cast()
	watch := s.Dial(follower).Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1 << 20}})
	watch.Wait()
	var longest time.Duration
	for range 3 {
		event, sent := s.client.Unique(), s.Now()
		s.client.Append(orders, event)
		s.until(func() bool {
			return slices.ContainsFunc(watch.Answers, func(r *api.Response) bool { return slices.Contains(payloads(r.Entries), event) })
		})
		longest = max(longest, s.Now()-sent)
	}
	atMost(s, "delivery", longest, 3*timing.Tick)
}

func TestCheckpointsThatFallDueTogetherAreMadeAFewAtATime(t *testing.T) {
	const shards = 30
	s := begin(t, sim.Config{Shards: shards})
	saved := func() (count int) {
		for shard := range record.ShardID(shards) {
			if s.Nodes[0].Disk.IntactCheckpoint(shard) > 0 {
				count++
			}
		}
		return count
	}
	for shard := range record.ShardID(shards) {
		s.client.Append(s.NameIn(shard), s.client.Unique())
	}
	most := 0
	for range shards {
		before := saved()
		s.Run(timing.Sweep)
		most = max(most, saved()-before)
	}
	s.expect(saved() == shards, "only %d shards have a checkpoint", saved())
	atMost(s, "checkpoints in one sweep", most, shards/3)
}

func TestAFollowerThatMissesAThirdOfASecondKeepsItsEpoch(t *testing.T) {
	s := begin(t, sim.Config{})
	_, follower, _ := s.cast()
	epoch := s.Epoch(0)
	lost := s.Drop(all(to(follower), records))
	s.save("missed")
	s.Run(350 * time.Millisecond)
	lost.Discard()
	s.Run(2 * time.Second)
	s.expect(s.Epoch(0) == epoch && s.tail(follower, epoch) == 1, "the writer could not send the record again")
}

func TestAQuietShardLeavesNothingToReplay(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("first")
	s.Run(time.Second) // A shard's first checkpoint is made at once.
	s.saveMany(20)
	s.Run(timing.CheckpointAfter)
	atMost(s, "records that a restart would replay", len(s.Log(0))-int(s.Nodes[0].Disk.IntactCheckpoint(0)), 0)
}

func TestALargeStateIsCheckpointedLessOften(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{CheckpointBytes: 100}})
	for range 50 {
		s.client.Register(billing, s.client.Unique(), time.Minute).Must()
	}
	checkpoints := map[record.Offset]bool{}
	for range 20 {
		s.saveMany(5)
		s.Run(timing.Sweep)
		checkpoints[s.Nodes[0].Disk.IntactCheckpoint(0)] = true
	}
	atMost(s, "checkpoints", len(checkpoints), 3)
}

// The writer's disk doesn't answer, so the watcher gets the event only if it is still in memory.
func TestAWatcherThatIsAThirdOfASecondBehindIsServedFromMemory(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("missed")
	s.Run(350 * time.Millisecond)
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	w := s.client.Subscribe(clientcore.WatchConfig{Filter: sim.Stream(orders), From: new(uint64(0))})
	s.Run(40 * time.Millisecond)
	s.expectList(w.Events(), "missed")
}
