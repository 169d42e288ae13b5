package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These stories are about /readyz, which approves the next step of a rolling restart or replacement.

func complete(n *sim.Node) bool { return overview.Complete(n.Status()) }

// slowRepair makes a few events take seconds to copy, as a large log takes hours.
var slowRepair = node.Tuning{RepairBytesPerSecond: 200, PageRecords: 2}

func TestReplacingEveryDiskByTheProbeLosesNothing(t *testing.T) {
	for name, nodes := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes, Shards: 4, Tuning: slowRepair})
			s.saveMany(100)
			served := false
			for _, n := range s.Nodes {
				n.Stop()
				n.Disk = new(memdisk.Image)
				n.Start()
				s.until(func() bool {
					served = served || overview.Serves(n.Status()) && !complete(n)
					return complete(n)
				})
				s.CheckProbes()
			}
			s.expect(served, "no node took traffic while it was copying")
			s.AwaitCleanStatus() // That counts the copies of each event.
		})
	}
}

func TestADeathMakesNoOtherNodeUnready(t *testing.T) {
	tuning := slowRepair
	tuning.AwayAfter = 5 * time.Second
	s := begin(t, sim.Config{Nodes: 4, Tuning: tuning})
	s.saveMany(100)
	dead := s.Writer(0)
	spare := s.Others(s.Replicas(0)...)[0]
	dead.Kill()
	s.until(func() bool { return spare.Status().RepairBacklog > 0 && s.Map().Shards[0].IsTemporaryHome(spare.ID()) })
	for _, n := range s.Others(dead) {
		s.expect(complete(n), "%v is not ready: %s", n, n.Status().Incomplete)
	}
}

// Repair sees no gap in an open epoch that the node is no replica of.
func TestAHomeThatIsLeftOutOfTheOpenEpochIsNotReady(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, full := s.cast()
	full.FillDisk()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), full) })
	s.save("on two disks")
	s.expect(full.Status().Incomplete != "", "%v lacks an event, and doesn't say so", full)
}

// No wait would bring them back, and with every node unready nothing could be restarted.
func TestRecordsThatNoNodeHasMakeNoneUnready(t *testing.T) {
	s := begin(t, sim.Config{})
	s.saveMany(5)
	s.leaveEventsOnlyOnDisks()
	for _, n := range s.Nodes {
		n.Disk.DamageRuns(s.Rand, 1)
		n.Disk.Scrub()
	}
	s.untilSaid("every copy of offsets")
	s.until(func() bool { return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return !complete(n) }) })
}

func TestAnOverdueScrubFailsTheStatusAndNotTheProbe(t *testing.T) {
	for retention, period := range map[time.Duration]time.Duration{time.Hour: 6 * time.Hour, 24 * time.Hour: 12 * time.Hour, 2400 * time.Hour: 168 * time.Hour} {
		t.Run(retention.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Retention: retention})
			n := s.Nodes[0]
			n.Volume.UncheckedFor = period
			s.AwaitCleanStatus()
			n.Volume.UncheckedFor += time.Second
			s.expect(strings.Contains(strings.Join(s.StatusProblems(), "; "), "the scrub is overdue"), "status lists %q", s.StatusProblems())
			s.expect(n.Status().OldestCheckMs == uint64((period+time.Second).Milliseconds()), "the oldest check is %d ms old", n.Status().OldestCheckMs)
			s.expect(complete(n), "it is not ready")
		})
	}
}

func TestARemovalDoesNotRestOnCopiesThatAreOverdueForACheck(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	s.save("kept")
	dead := s.Writer(0)
	dead.Kill()
	s.Run(5 * time.Second)
	for _, n := range s.Others(dead) {
		n.Volume.UncheckedFor = 1000 * time.Hour
	}
	var answer *api.Response
	s.until(func() bool {
		answer = s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{Remove: dead.Addr}}).Wait()
		return answer.Code != api.Code_RETRY
	})
	s.expect(strings.Contains(answer.Message, "may hold the last copy"), "the removal got %v", answer)
	for _, n := range s.Others(dead) {
		n.Volume.UncheckedFor = 0
	}
	s.remove(dead)
}
