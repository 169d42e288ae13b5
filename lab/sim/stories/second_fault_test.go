package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories one fault is old, and what the cluster made of it must not make a second one costly.

// The stuck node is heard, but can't sync a seal. So it is of no use in ending an epoch.
func TestANodeRestartsBesideAStuckDisk(t *testing.T) {
	for restarted := range 2 {
		t.Run(fmt.Sprint("node ", restarted), func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 6})
			s.trickle()
			s.Nodes[2].StallDisk()
			s.Run(5 * time.Second)
			s.Nodes[restarted].Stop()
			s.Nodes[restarted].Start()
			atMost(s, "longest wait", s.longestAppend(), 2*time.Second)
		})
	}
}

func TestANodeThatIsRestartedAFewTimesSoonHasItsShardsBack(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	_, follower, _ := s.cast()
	var took time.Duration
	for range 4 {
		follower.Stop()
		follower.Start()
		began := s.Now()
		s.Settle()
		took = s.Now() - began
	}
	atMost(s, "time until it was a replica again", took, 20*time.Second)
}

func TestANodeWithAnEmptyDiskIsNotReadyBeforeItVotes(t *testing.T) {
	s := begin(t, sim.Config{})
	_, wiped, _ := s.cast()
	wiped.Crash()
	wiped.Wipe()
	wiped.Start()
	s.Every(time.Millisecond, func() {
		s.expect(!wiped.Status().Ready || len(s.Map().VoterList()) == shardmap.Voters, "it is ready beside only two voters")
	})
	s.Run(3 * time.Second)
	s.expect(wiped.Status().Ready, "it is not ready")
}

// A takeover would start every lease's TTL afresh.
func TestAStoppingWriterHandsOverBesideAFullDisk(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, _, full := s.cast()
	full.FillDisk()
	writer.Stop()
	s.Run(time.Second)
	reason := s.Map().Shards[0].Open().Reason
	s.expect(reason == shardmap.WriterStopping, "the last epoch began for this reason: %v", reason)
}

// By the time of the stop the full node is relieved, since the two others can do without it.
func TestAStopBesideADiskThatHasLongBeenFullKeepsTheLeaseTimers(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, _, full := s.cast()
	full.FillDisk()
	s.Run(2 * time.Second)
	s.client.Register(billing, "dead", 10*time.Second).Must()
	s.Run(9 * time.Second)
	writer.Stop()
	s.Run(3 * time.Second)
	s.expectList(s.client.Discover(billing))
}

// No one absence is long, but the shard's next failover would wait for the rest of one.
func TestAFollowerThatIsMostlyAbsentIsReplaced(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	n := s.bystander()
	s.throttle(n, 2500*time.Millisecond, 3*time.Second)
	s.Run(30 * time.Second)
	_, serves := s.roles(n)
	atMost(s, "shards that it serves", serves, 0)
}

// Until the first is replaced, the shards that the two share can't end their epochs without it.
func TestASecondNodeMayCrashThreeSecondsAfterTheFirst(t *testing.T) {
	s := begin(t, five)
	bystanders := s.Others(s.Voters()...)
	bystanders[0].Crash()
	s.Run(3 * time.Second)
	bystanders[1].Crash()
	atMost(s, "longest wait", s.longestAppend(), time.Second)
}

// Its syncs are slow enough for it to count as stuck, but it is the only follower that is left.
func TestAVerySlowDiskStillCommitsLargeAppendsBesideADeadNode(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6, Tuning: node.Tuning{PendingBytes: 12 << 10}})
	s.trickle()
	s.Nodes[2].SlowDisk(600 * time.Millisecond)
	s.Run(30 * time.Second)
	s.Nodes[0].Crash()
	s.Run(10 * time.Second)
	for shard := range record.ShardID(6) {
		s.client.Append(s.NameIn(shard), strings.Repeat("x", 2<<10)).Must() // Twice a shard's reserve.
	}
}

func TestAFollowerThatCannotBeReplacedMayStallForThreeSeconds(t *testing.T) {
	s := begin(t, sim.Config{})
	s.trickle()
	s.Run(10 * time.Second)
	_, follower, _ := s.cast()
	epoch := s.Epoch(0)
	s.stall(3*time.Second, 20*time.Second, follower)
	s.expect(s.Epoch(0) == epoch, "the stall cost an epoch")
}

func TestAWriterThatStallsWhileAFollowerIsSilentKeepsItsEpoch(t *testing.T) {
	s := beginApart(t, sim.Config{}).stream()
	writer, a, _ := s.cast()
	epoch := s.Epoch(0)
	a.Pause()
	s.Run(200 * time.Millisecond)
	s.stall(250*time.Millisecond, 300*time.Millisecond, writer)
	s.save("after")
	s.expect(s.Epoch(0) == epoch, "the last follower sealed an epoch that it could not end")
}
