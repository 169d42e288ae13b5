package stories

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// A taskStory is a groupStory whose events say how long they take.
type taskStory struct {
	*groupStory
	starts map[string][]taskStart
}

type taskStart struct {
	at       time.Duration
	by       *sim.Consumer
	failures uint32
}

func beginTasks(t *testing.T, config sim.Config, members, slots int) *taskStory {
	s := &taskStory{beginGroup(t, config, 0, 0), map[string][]taskStart{}}
	for range members {
		s.hire(slots)
	}
	s.Run(time.Second)
	return s
}

func (s *taskStory) hire(slots int) *sim.Consumer {
	k := s.join()
	k.Concurrency = slots
	k.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		e := b.Entries[0]
		s.starts[e.Name] = append(s.starts[e.Name], taskStart{s.Now(), k, b.Failures})
		length, fails := strings.CutSuffix(strings.TrimSpace(string(e.Data)), " once in vain")
		took, _ := time.ParseDuration(length)
		if fails && len(s.starts[e.Name]) == 1 {
			return took, 0
		}
		return took, 1
	}
	return k
}

// assign appends a task, and returns who begins it in time.
func (s *taskStory) assign(stream, length string, within time.Duration) *sim.Consumer {
	s.t.Helper()
	before := len(s.starts[stream])
	s.producer.Append(stream, length).Must()
	s.RunUntil(within, func() bool { return len(s.starts[stream]) > before })
	return s.starts[stream][before].by
}

// assignQuickOnes wants each of many new streams begun at once.
func (s *taskStory) assignQuickOnes(prefix string) {
	s.t.Helper()
	for i := range 20 {
		s.assign(fmt.Sprint("jobs/", prefix, i), "1ms", 100*time.Millisecond)
	}
}

// hashedTo returns a new stream that goes to a member while all are idle.
func (s *taskStory) hashedTo(k *sim.Consumer) string {
	for {
		stream := job(len(s.starts))
		by := s.assign(stream, "1ms", time.Second)
		s.Run(200 * time.Millisecond)
		if by == k {
			return stream
		}
	}
}

// lendLongTask has a member's stream begun by another, and leaves the first idle.
func (s *taskStory) lendLongTask(owner *sim.Consumer) (lent string, borrower *sim.Consumer) {
	s.t.Helper()
	lent, blocker := s.hashedTo(owner), s.hashedTo(owner)
	s.assign(blocker, "500ms", time.Second)
	borrower = s.assign(lent, "20s", 100*time.Millisecond)
	s.expect(borrower != owner, "the busy member has begun the task")
	s.Run(time.Second)
	return lent, borrower
}

func (s *taskStory) progressRecords() (n int) {
	for _, e := range s.Log(0) {
		if e.Record.IsCommandOf(groups.Ledgers.Name) {
			n++
		}
	}
	return n
}

func TestUnevenTasksWaitAboutAsLongAsInOneQueue(t *testing.T) {
	const workers, tasks, load = 16, 600, 0.7
	s, random := beginTasks(t, sim.Config{Shards: 6}, workers, 1), rand.New(rand.NewPCG(1, 1))
	due, freeAt := make([]time.Duration, tasks), make([]time.Duration, workers)
	var ideal, waits []time.Duration
	for i := range due {
		s.Run(time.Duration(random.ExpFloat64() / (load * workers) * float64(time.Second)))
		length := time.Duration(min(math.Exp(1.5*random.NormFloat64()-1.125), 40) * float64(time.Second))
		due[i] = s.Now()
		s.producer.Append(job(i), length.String())
		worker := slices.Index(freeAt, slices.Min(freeAt))
		ideal = append(ideal, max(freeAt[worker]-due[i], 0))
		freeAt[worker] = due[i] + ideal[i] + length
	}
	s.RunUntil(time.Minute, func() bool { return len(s.starts) == tasks })
	for i := range due {
		waits = append(waits, s.starts[job(i)][0].at-due[i])
	}
	slices.Sort(waits)
	slices.Sort(ideal)
	got, want := waits[tasks*99/100], ideal[tasks*99/100]
	t.Logf("the p99 wait is %v, and in one queue %v", got, want)
	s.expect(got <= 2*want+100*time.Millisecond, "the p99 wait is %v, and in one queue %v", got, want)
}

func TestStreamsStayWithMembersThatAreFullOnlyForMoments(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 3, 1)
	for range 10 {
		for i := range 8 {
			s.producer.Append(job(i), "1ms")
		}
		s.Run(100 * time.Millisecond)
	}
	for stream, starts := range s.starts {
		moved := slices.ContainsFunc(starts, func(start taskStart) bool { return start.by != starts[0].by })
		s.expect(!moved && len(starts) == 10, "%s has moved, or has had only %d events", stream, len(starts))
	}
}

func TestABacklogBehindQuickHandlersStaysWhereItIs(t *testing.T) {
	const tasks = 600
	s := beginTasks(t, sim.Config{}, 2, 1)
	owner := s.members[0]
	var streams []string
	for range 4 {
		streams = append(streams, s.hashedTo(owner))
	}
	before := len(owner.Handled)
	for _, stream := range streams {
		s.producer.Append(stream, slices.Repeat([]string{"500us"}, tasks/len(streams))...)
	}
	s.Run(time.Second)
	s.expect(len(owner.Handled) == before+tasks, "its member has handled %d of %d events", len(owner.Handled)-before, tasks)
}

func TestALoanOutlivesItsWriterAndEndsWhenItsStreamIsIdle(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 2, 1)
	owner := s.members[0]
	lent, borrower := s.lendLongTask(owner)
	s.Writer(0).Crash()
	s.Run(time.Second)
	s.assignQuickOnes("after-the-failover")
	s.expect(s.assign(lent, "1ms", 20*time.Second) == borrower, "the next event has not gone to the borrower")
	s.Run(time.Second)
	records := s.progressRecords()
	s.expect(s.Writer(0).GroupStreams() == 0, "the writer keeps %d streams", s.Writer(0).GroupStreams())
	s.Run(time.Second)
	s.expect(s.progressRecords() == records, "an idle group writes records")
	s.expect(s.assign(lent, "1ms", time.Second) == owner, "the stream has not gone back")
}

func TestANewWriterLendsNoStreamThatItsOwnerMayHaveInHand(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 2, 1)
	s.assign(job(0), "5s", time.Second)
	s.Run(time.Second)
	s.Writer(0).Crash()
	s.Run(2 * time.Second)
	s.expect(len(s.starts[job(0)]) == 1, "the task was begun again")
	s.AwaitConsumed(s.group)
}

func TestALentStreamPassesOnWhenItsBorrowerDies(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 2, 1)
	lent, borrower := s.lendLongTask(s.members[0])
	before := len(s.starts[lent])
	borrower.Kill()
	s.RunUntil(borrower.TTL+time.Second, func() bool { return len(s.starts[lent]) > before })
	s.AwaitConsumed(s.group)
}

func TestNothingIsLentBeforeTheUpgradeIsFinished(t *testing.T) {
	s := beginTasks(t, sim.Config{Tuning: node.Tuning{NewestVersion: api.ClusterVersionCertain}}, 2, 1)
	owner := s.members[0]
	waiting, blocker := s.hashedTo(owner), s.hashedTo(owner)
	s.assign(blocker, "1s", time.Second)
	s.expect(s.assign(waiting, "1ms", 2*time.Second) == owner, "a writer of the last release would not know of that loan")
}

func TestAJoinBesideAFailoverWaitsForNoLongTask(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 1, 20)
	for i := range 8 {
		s.assign(job(i), "20s", time.Second)
	}
	s.hire(20)
	s.Run(time.Second)
	s.Writer(0).Crash()
	s.Run(time.Second)
	s.assignQuickOnes("after-the-failover")
	s.hire(20)
	s.Run(time.Second)
	s.assignQuickOnes("after-the-join")
	s.expectReached(coverage.GroupHold)
	s.AwaitConsumed(s.group)
}

func TestAMemberThatFinishesALongTaskHoldsUpNoOtherStream(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 3, 8)
	leaver := s.assign(job(0), "10s", time.Second)
	s.producer.Append(job(0), "1ms").Must()
	leaver.Leave()
	s.Run(10 * time.Millisecond)
	s.assignQuickOnes("during-the-drain")
	s.Writer(0).Crash()
	s.Run(time.Second)
	s.assignQuickOnes("after-the-failover")
	s.AwaitConsumed(s.group)
	s.expect(len(leaver.Handled) == 1 && len(s.starts[job(0)]) == 2, "the leaver has handled %d events, and its stream has had %d", len(leaver.Handled), len(s.starts[job(0)]))
}

func TestAResumedMemberKeepsItsTasksAndRepeatsNothing(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 2, 4)
	k := s.assign(job(0), "5s", time.Second)
	s.assignQuickOnes("just-before")
	for range 3 {
		k.Resume()
		s.Run(500 * time.Millisecond)
		s.hire(4)
	}
	s.Writer(0).Crash()
	s.AwaitConsumed(s.group)
	for stream, starts := range s.starts {
		s.expect(len(starts) == 1, "%s was begun %d times", stream, len(starts))
	}
}

// committedRoster returns the last that a shard has for the group.
func (s *taskStory) committedRoster(shard record.ShardID) (roster uint64) {
	for _, e := range s.Log(shard) {
		var change groups.Change
		if e.Record.IsCommandOf(groups.Ledgers.Name) && codec.Decode(e.Record.Data(), &change) == nil {
			roster = change.Marks.Roster
		}
	}
	return roster
}

// A writer that has been deposed commits nothing. If it acted on such news, its successor would not know who has the stream.
func TestAStreamIsGivenOutOnlyOnceItsMembersEndOrResumptionIsCommitted(t *testing.T) {
	for name, change := range map[string]func(*sim.Consumer){"end": (*sim.Consumer).Kill, "resumption": (*sim.Consumer).Resume} {
		t.Run(name, func(t *testing.T) {
			s := beginTasks(t, sim.Config{}, 2, 4)
			k := s.assign(job(0), "1ms", time.Second)
			s.Run(time.Second)
			before := s.committedRoster(0)
			s.everyHandler(func(*clientcore.Batch) (time.Duration, int) {
				s.expect(s.committedRoster(0) > before, "the stream was given out under the earlier roster")
				return time.Millisecond, 1
			})
			change(k)
			s.Run(50 * time.Millisecond)
			s.producer.Append(job(0), "next").Must()
			s.untilHandled(5*time.Second, "next", 1)
		})
	}
}

func TestAHandlersDelayOutlivesItsWriter(t *testing.T) {
	s := beginTasks(t, sim.Config{}, 1, 4)
	s.members[0].RetryAfter = 10 * time.Second
	s.assign(job(0), "1ms once in vain", time.Second)
	s.assignQuickOnes("meanwhile")
	s.Run(5 * time.Second)
	s.Writer(0).Crash()
	s.AwaitConsumed(s.group)
	starts := s.starts[job(0)]
	pause := starts[1].at - starts[0].at
	s.expect(pause >= 10*time.Second && pause < 11*time.Second && starts[1].failures == 1, "the retry came after %v, with %d failures", pause, starts[1].failures)
}

func TestAFailureBesideAFailoverIsCountedOnce(t *testing.T) {
	for name, try := range map[string]struct {
		crashAfter time.Duration
		drains     bool
	}{"during the task": {0, false}, "just after it": {3*time.Second + 5*time.Millisecond, false}, "in a drain": {0, true}} {
		t.Run(name, func(t *testing.T) {
			s := beginTasks(t, sim.Config{}, 2, 4)
			k := s.assign(job(0), "3s once in vain", time.Second)
			k.RetryAfter = 3 * time.Second
			if try.drains {
				k.Drain()
			}
			s.Run(try.crashAfter)
			s.Writer(0).Crash()
			s.AwaitConsumed(s.group)
			starts := s.starts[job(0)]
			took := starts[1].at - starts[0].at
			s.expect(took >= 6*time.Second && starts[1].failures == 1, "the retry came after %v, with %d failures", took, starts[1].failures)
		})
	}
}

func TestConcurrencyIsAsSetUntilTheBudgetIsSpent(t *testing.T) {
	const streams, size = 60, 16 << 10
	for _, try := range []struct{ budget, least, most int }{{streams * size * 2, streams, streams}, {10 * size, 10, 20}} {
		t.Run(fmt.Sprint(try.budget), func(t *testing.T) {
			s := beginTasks(t, sim.Config{}, 0, 0)
			k := s.hire(streams)
			k.Window, k.Budget = 128<<10, try.budget
			for i := range streams * 3 {
				s.producer.Append(job(i%streams), "10s"+strings.Repeat(" ", size))
			}
			s.Run(3 * time.Second)
			s.expect(try.least <= len(s.starts) && len(s.starts) <= try.most, "%d handlers run within a budget of %d", len(s.starts), try.budget)
		})
	}
}

func TestOnlyTheEventThatEndsItsMembersIsParked(t *testing.T) {
	s := beginGroup(t, sim.Config{Shards: 3}, 1, 1)
	member, deaths := s.members[0], 0
	member.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		if string(b.Entries[0].Data) == "poison" {
			deaths++
			s.After(50*time.Millisecond, member.Kill)
			s.After(time.Second, member.Start)
		}
		return 200 * time.Millisecond, 1
	}
	s.producer.Append(job(0), "poison")
	s.appendToAll("good")
	s.untilHandled(time.Minute, "good", jobStreams)
	parked := s.producer.Lag(s.group).Parked
	s.expect(parked == 1 && deaths == 5, "%d events are parked after %d deaths", parked, deaths)
}
