package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a timer's payload is its id, unless they need to tell two settings apart.

func (s *story) timerIn(d time.Duration, stream, id string) *api.Write {
	return sim.TimerAt(stream, id, s.TimeOfDay().Add(d), id)
}

func (s *story) setTimer(d time.Duration, stream, id string) *sim.Op {
	s.t.Helper()
	return s.client.Write(s.timerIn(d, stream, id)).Must()
}

// setTimers sets n for one time, in as many streams under a prefix.
func (s *story) setTimers(d time.Duration, prefix string, n int, payload string) {
	s.t.Helper()
	at := s.TimeOfDay().Add(d)
	for batch := range slices.Chunk(make([]*sim.Op, n), 500) {
		for i := range batch {
			batch[i] = s.client.Write(sim.TimerAt(prefix+s.client.Unique(), "t", at, payload))
		}
		for _, op := range batch {
			op.Must()
		}
	}
	s.expect(s.TimeOfDay().Before(at), "the timers were due before all were set")
}

// fired returns the payloads of the committed events of timers under a prefix.
func (s *story) fired(prefix string) (payloads []string) {
	for id := range s.Map().Shards {
		for _, e := range s.Log(record.ShardID(id)) {
			if _, ok := e.Record.Timer(); ok && strings.HasPrefix(string(e.Record.Name()), prefix) {
				payloads = append(payloads, string(e.Record.Data()))
			}
		}
	}
	return payloads
}

func (s *story) untilFired(prefix string, n int) {
	s.t.Helper()
	s.until(func() bool { return len(s.fired(prefix)) >= n })
}

// pendingTimers names those of shard 0, and marks the unsure with a question mark.
func (s *story) pendingTimers() (ids []string) {
	for _, t := range s.client.Timers(0, "") {
		if t.Unsure {
			t.Id += "?"
		}
		ids = append(ids, t.Id)
	}
	return ids
}

// strandFiring has the writer number the event of a timer that no follower gets. The rule holds it.
func (s *story) strandFiring(id string) *sim.Rule {
	s.t.Helper()
	s.setTimer(time.Second, orders, id)
	writer := s.Writer(0)
	held := s.Hold(all(from(writer), records))
	s.until(func() bool { return writer.Status().Counters["timers_fired"] > 0 })
	return held
}

func TestATimerFiresOnceAtItsTimeUnlessItIsReplacedOrCancelled(t *testing.T) {
	s := begin(t, sim.Config{})
	due := s.TimeOfDay().Add(time.Second)
	s.client.Write(sim.TimerAt(orders, "a", due.Add(-500*time.Millisecond), "replaced")).Must()
	s.client.Write(sim.TimerAt(orders, "a", due, "kept")).Must()
	s.setTimer(300*time.Millisecond, orders, "b")
	s.expectList(s.pendingTimers(), "a", "b")
	s.client.Write(sim.TimerCancellation(orders, "b")).Must()
	s.expectError(s.client.Write(sim.TimerCancellation(orders, "b")), clientcore.ErrRefused, clientcore.ErrNoTimer)

	s.untilFired(orders, 1)
	late := s.TimeOfDay().Sub(due)
	s.expect(late >= 0 && late < 50*time.Millisecond, "it fired %v after its time", late)
	event := s.client.ReadAll(0, sim.Stream(orders))[0]
	s.expect(api.DecodeHeaders(event.Headers)[api.TimerHeader] == "a" && event.TimeMs >= due.UnixMilli(), "its event is %v", event)
	s.expectError(s.client.Write(sim.TimerCancellation(orders, "a")), clientcore.ErrRefused, clientcore.ErrNoTimer)
	s.expectList(s.pendingTimers())
	s.restartEach()
	s.end("kept")
}

func TestAStreamsTimersFireInOrderOfTime(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(time.Second+2*time.Millisecond, orders, "a")
	s.setTimer(time.Second-9*time.Millisecond, orders, "b")
	s.setTimer(-time.Hour, orders, "past")
	s.untilFired(orders, 3)
	s.setTimer(-2*time.Hour, orders, "behind")
	s.Run(50 * time.Millisecond)
	s.end("past", "b", "a", "behind")
}

func TestATimerWhoseEventWasUnderWayFiresOnceAfterAFailover(t *testing.T) {
	for _, reached := range []bool{false, true} {
		t.Run(fmt.Sprint("it reached a follower: ", reached), func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer := s.Writer(0)
			held := s.strandFiring("once")
			if reached {
				s.Drop(all(to(writer), acks))
				held.Release()
				s.Run(5 * time.Millisecond)
			}
			writer.Crash()
			s.untilFired(orders, 1)
			s.end("once")
		})
	}
}

func TestACancellationBehindAnUncommittedEventIsRefusedOnlyIfThatCommits(t *testing.T) {
	s := begin(t, sim.Config{})
	held := s.strandFiring("raced")
	cancel := s.client.Write(sim.TimerCancellation(orders, "raced"))
	s.Run(5 * time.Millisecond)
	held.Release()
	s.expectError(cancel, clientcore.ErrRefused, clientcore.ErrNoTimer)
	s.end("raced")
}

// Each of these is numbered before the timer is due, and committed after.
func TestAnUncommittedEndKeepsATimerFromFiring(t *testing.T) {
	for name, end := range map[string]func(*story) *api.Write{
		"a cancellation": func(*story) *api.Write { return sim.TimerCancellation(orders, "t") },
		"a replacement":  func(s *story) *api.Write { return s.timerIn(time.Hour, orders, "t") },
		"a deletion": func(*story) *api.Write {
			return &api.Write{Name: orders, Command: &api.Command{Operation: api.OpDeleteStream}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.setTimer(time.Second, orders, "t")
			s.Run(980 * time.Millisecond)
			held := s.Hold(all(to(s.Writer(0)), acks))
			op := s.client.Write(end(s))
			s.Run(60 * time.Millisecond)
			s.expect(s.Epoch(0) == 1, "the writer has changed")
			held.Release()
			op.Must()
			s.Run(time.Second)
			s.expectList(s.fired(orders))
		})
	}
}

func TestADeletionEndsItsStreamsEarlierTimersAndNoOthers(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(time.Second, orders, "committed")
	s.setTimer(time.Second, orders+"/1", "neighbour")
	held := s.Hold(all(to(s.Writer(0)), acks))
	ops := []*sim.Op{
		s.client.Write(s.timerIn(-time.Second, orders, "uncommitted")),
		s.client.Write(&api.Write{Name: orders, Command: &api.Command{Operation: api.OpDeleteStream}}),
	}
	s.Run(5 * time.Millisecond)
	refused := s.client.Write(sim.TimerCancellation(orders, "committed"))
	s.Run(5 * time.Millisecond)
	held.Release()
	for _, op := range ops {
		op.Must()
	}
	s.expectError(refused, clientcore.ErrNoTimer)
	s.setTimer(time.Second, orders, "later")
	s.Run(2 * time.Second)
	s.expectList(s.fired(orders), "neighbour", "later")
}

func TestTrimsAndRetentionEndNoTimer(t *testing.T) {
	s := begin(t, sim.Config{Retention: 10 * time.Second, PackRecords: 2})
	s.save("old")
	set := s.setTimer(2*time.Minute, orders, "outlives")
	s.client.Trim(orders, set.Response.Offset+1).Must()
	s.untilTrimmed()
	s.crashEveryNode()
	s.startEveryNode()
	s.RunUntil(3*time.Minute, func() bool { return len(s.fired(orders)) > 0 })
	s.Run(time.Second)
	s.expectList(s.fired(orders), "outlives")
}

func TestAWritersClockMakesNoTimerEarlyOrLate(t *testing.T) {
	for _, ahead := range []time.Duration{25 * time.Second, -25 * time.Second, 100 * day} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			s := begin(t, sim.Config{})
			setClocks(ahead, s.Writer(0))
			s.Run(time.Second)
			began := s.Now()
			s.setTimer(5*time.Second, orders, "at")
			s.client.Write(sim.TimerAfter(billing, "after", 5*time.Second, "after")).Must()
			s.Run(began + 5*time.Second - time.Millisecond - s.Now())
			s.expectList(s.fired(""))
			s.Run(50 * time.Millisecond)
			s.expectList(s.fired(orders), "at")
			s.untilFired(billing, 1)
		})
	}
}

func TestABriefJumpOfEveryClockFiresNoTimer(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(time.Hour, orders, "later")
	setClocks(day, s.Nodes...)
	s.Run(30 * time.Second)
	setClocks(0, s.Nodes...)
	s.Run(5 * time.Second)
	s.expectList(s.pendingTimers(), "later")
}

func TestTwoFastClocksOfFiveFireNoTimerEarly(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.setTimer(20*time.Second, orders, "t")
	replicas := s.Replicas(0)
	setClocks(25*time.Second, replicas[0], replicas[1])
	s.Run(15 * time.Second)
	s.expectList(s.fired(orders))
	s.untilFired(orders, 1)
}

func TestALateCallUndoesNothingThatCameAfterIt(t *testing.T) {
	set := func(s *story) *api.Write { return s.timerIn(time.Hour, orders, "t") }
	cancel := func(*story) *api.Write { return sim.TimerCancellation(orders, "t") }
	remove := func(*story) *api.Write { return deletion() }
	for name, c := range map[string]struct {
		pending     bool
		late, later func(*story) *api.Write
	}{
		"a setting, and a cancellation":            {true, set, cancel},
		"a setting, and a cancellation of nothing": {false, set, cancel},
		"a setting, and a replacement":             {false, set, set},
		"a setting, and a deletion":                {false, set, remove},
		"a setting, and a timer that has fired":    {false, set, func(s *story) *api.Write { return s.timerIn(-time.Second, orders, "t") }},
		"a cancellation, and a replacement":        {true, cancel, set},
		"a deletion, and a setting":                {false, remove, set},
	} {
		for _, failover := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", failover: ", failover), func(t *testing.T) {
				s := begin(t, sim.Config{})
				s.setTimer(time.Hour, billing, "other")
				if c.pending {
					s.client.Write(set(s)).Must()
				}
				// A rival's deletion has been turned away, so the writer follows the stream.
				stale := deletion()
				stale.Producer, stale.Sequence, stale.Floor = 7, 1, 1
				s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Write: stale}), api.Code_OVERTAKEN)
				late := c.late(s)
				late.Producer, late.Sequence, late.Floor = 8, 1, 1
				late.Known = uint64(s.logEnd())
				late.MaxRevision = new(late.Known)

				later := s.client.Write(c.later(s)).Wait()
				s.expect(later.Err == nil || errors.Is(later.Err, clientcore.ErrNoTimer), "the later call got %v", later.Err)
				s.Run(100 * time.Millisecond)
				if failover {
					s.Writer(0).Crash()
					s.client.Append(billing, "served").Must()
					s.untilClosed(1)
				}
				s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Write: late}), api.Code_OVERTAKEN)
			})
		}
	}
}

func TestALateDeletionErasesNoTimersEvent(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	s.setTimer(time.Second, orders, "later")
	caller := s.NewClientOf(forwarder)
	caller.Append(billing, "connected").Must()
	s.client.Append(orders, "a rival's").Must()
	attempts := all(from(forwarder), inLane(peer.ForwardedWrites))
	first := s.Hold(attempts)
	caller.Timeout = 100 * time.Millisecond
	call := caller.Write(deletion())
	s.Run(10 * time.Millisecond)
	first.Release()
	second := s.Hold(attempts)
	s.expectError(call, clientcore.ErrOutcomeUnknown)
	s.untilFired(orders, 1)
	second.Release()
	s.Run(time.Second)
	s.end("a rival's", "later")
}

func TestAnEarlierHolderOfALockChangesNoTimer(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Write(fenced(s.timerIn(time.Second, orders, "t"), 5)).Must()
	s.expectError(s.client.Write(fencedAppend("stale", 4)), clientcore.ErrFenced)
	s.client.Write(fencedAppend("next holder", 6)).Must()
	s.expectError(s.client.Write(fenced(sim.TimerCancellation(orders, "t"), 5)), clientcore.ErrFenced)
	s.expectError(s.client.Write(fenced(s.timerIn(time.Hour, orders, "t"), 5)), clientcore.ErrFenced)
	s.untilFired(orders, 1)
	s.end("next holder", "t")
}

func TestARedeliveredEventSetsNoFiredTimerAgain(t *testing.T) {
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover: ", failover), func(t *testing.T) {
			s := begin(t, sim.Config{})
			last := s.client.AppendIf(orders, 0, "sleep").Must().Response.Offset + 1
			handle := func() *sim.Op {
				w := s.timerIn(100*time.Millisecond, orders, "woken")
				w.IfNext = &last
				return s.client.Write(w)
			}
			handle().Must()
			handle().Must()
			s.untilFired(orders, 1)
			if failover {
				s.Writer(0).Crash()
			}
			s.expectError(handle(), clientcore.ErrRefused, clientcore.ErrConflict)
			s.expectError(s.client.AppendIf(orders, last, "stale"), clientcore.ErrConflict)
			s.Run(time.Second)
			s.end("sleep", "woken")
		})
	}
}

func TestAGroupGetsATimersEvent(t *testing.T) {
	s := begin(t, sim.Config{})
	g := s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "workers", Streams: orders})
	s.NewClient().NewConsumer(g).Start()
	s.setTimer(time.Second, orders, "t")
	s.untilFired(orders, 1)
	s.AwaitConsumed(g)
}

func TestACrowdOfTimersDelaysNoAppendOrRenewal(t *testing.T) {
	const crowd = 5000
	s := begin(t, sim.Config{})
	lease := s.client.Register(billing, "a", time.Minute).Must()
	s.setTimers(2*time.Second, "crowd/", crowd, "x")
	set := len(s.Log(0))
	s.until(func() bool { return len(s.Log(0)) > set })
	for range 20 {
		began := s.Now()
		s.client.Append(orders, s.client.Unique()).Must()
		s.client.Renew(lease).Must()
		s.expect(s.Now()-began < 20*time.Millisecond && len(s.Log(0))-set < 1000, "they took %v, behind %d records", s.Now()-began, len(s.Log(0))-set)
		set = len(s.Log(0))
	}
	s.Run(time.Second)
	s.expect(len(s.fired("crowd/")) == crowd, "%d have fired", len(s.fired("crowd/")))
}

func TestManyPendingTimersAreSeldomWrittenAgain(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimers(day, "far/", 300, strings.Repeat(".", 1000))
	s.Run(time.Minute)
	writer, saves := s.Writer(0), 0
	for range 10 {
		before := writer.Disk.IntactCheckpoint(0)
		s.save(s.client.Unique())
		s.Run(30 * time.Second)
		if writer.Disk.IntactCheckpoint(0) != before {
			saves++
		}
	}
	s.expect(saves == 2, "there were %d checkpoints in five minutes", saves)
}
