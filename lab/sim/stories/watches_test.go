package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// The checkers compare every answer to every subscription with the true log: no
// gap, no repeat, no mark beyond what was delivered, and no resync without cause.

func (s *story) resume(filter *api.Filter, cursor uint64) *sim.Watch {
	return s.client.Subscribe(clientcore.WatchConfig{Filter: filter, From: &cursor})
}

func subscribe(filter *api.Filter, cursor uint64, credit uint32) *api.Request {
	return &api.Request{Subscribe: &api.Subscribe{Filter: filter, From: &cursor, Credit: credit}}
}

func TestAProgressMarkDoesNotOvertakeUndeliveredEvents(t *testing.T) {
	s := begin(t, sim.Config{})
	call := s.Dial(s.Writer(0)).Send(subscribe(sim.Stream(orders), 0, 1))
	s.expectCode(call, api.Code_OK)
	s.saveMany(10)
	s.Run(3 * api.ProgressInterval)

	s.expectReached(coverage.WatcherPaused)
	mark := call.Answers[len(call.Answers)-1]
	s.expect(len(mark.Entries) == 0 && mark.Next == 1 && mark.StalenessUs == api.UnknownStaleness, "the last answer is %v", mark)
}

func TestANodeThatIsBehindACursorWaits(t *testing.T) {
	s := begin(t, sim.Config{})
	_, behind, _ := s.cast()
	s.save("first")
	lag := s.Hold(all(to(behind), records))
	s.save("second", "third")

	call := s.Dial(behind).Send(subscribe(sim.Stream(orders), 3, 1<<20))
	s.Run(200 * time.Millisecond)
	s.expect(len(call.Answers) == 0, "a node that is behind answered %v", call.Answers)

	lag.Release()
	s.expect(call.Wait().Next == 3, "it answered %v", call.Wait())
}

func TestAWatchDoesNotGoBackInTimeAtAPartitionedNode(t *testing.T) {
	s := begin(t, sim.Config{})
	old := s.Writer(0)
	w := s.client.Watch(sim.Stream(orders))
	s.save("first")
	s.Isolate(old)
	s.save("second")
	s.until(w.Current)

	// Neither from the cursor nor from now does the old writer start a subscription.
	conn := s.Dial(old)
	s.expectCode(conn.Send(subscribe(sim.Stream(orders), w.Cursor(), 1<<20)), api.Code_RETRY)
	s.expectCode(conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Service(billing)}}), api.Code_RETRY)

	s.end("first", "second")
	s.save("third")
	s.until(w.Current)
	s.expectList(w.Events(), "first", "second", "third")
}

func TestAWatchAtAPartitionedNodeAdmitsItsAge(t *testing.T) {
	s := begin(t, sim.Config{})
	_, follower, _ := s.cast()
	call := s.Dial(follower).Send(subscribe(sim.Stream(orders), 0, 1<<20))
	call.Wait()
	s.Isolate(follower)
	s.Run(5 * api.ProgressInterval)
	mark := call.Answers[len(call.Answers)-1]
	s.expect(clientcore.Staleness(mark) >= 4*api.ProgressInterval, "the last answer is %v", mark)
}

func TestBrokenConnectionsRepeatNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	reader := s.NewClient()
	w := reader.Watch(sim.Stream(orders))
	var events []string
	for i := range 20 {
		// The connection breaks with events in it, often in the middle of catching up.
		more, _ := s.busy(5)
		events = append(events, more...)
		reader.Disconnect()
		if s.Run(s.Between(0, 400*time.Millisecond)); i == 10 {
			s.Writer(0).Restart()
		}
	}
	s.end(events...)
	s.until(w.Current)
	s.expectList(w.Events(), events...)
}

func TestAStalledReaderLosesNothingAndDelaysNobody(t *testing.T) {
	s := begin(t, sim.Config{})
	slow := s.client.Subscribe(clientcore.WatchConfig{Filter: sim.Stream(orders), From: new(uint64(0)), Window: 200})
	quick := s.client.Watch(sim.Stream(orders))
	slow.Stall()
	events := s.saveMany(100)
	s.Writer(0).Crash()
	events = append(events, s.saveMany(100)...)

	s.until(quick.Current)
	s.expectReached(coverage.WatcherPaused)
	s.expect(len(slow.Entries) < 10, "the stalled reader was sent %d events", len(slow.Entries))

	slow.Resume()
	s.until(slow.Current)
	s.expectList(slow.Events(), events...)
}

func TestAStalledReaderThatRetentionOvertakesIsTold(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	w := s.client.Subscribe(clientcore.WatchConfig{Filter: sim.Stream(orders), From: new(uint64(0)), Window: 200})
	w.Stall()
	s.saveMany(50)
	s.untilTrimmed()
	s.save("new")

	seen := len(w.Entries)
	w.Resume()
	s.until(w.Current)
	s.expect(w.Resyncs == 1, "it had %d resyncs", w.Resyncs)
	s.expectList(w.Events()[seen:], "new")
}

func TestATrimInTheMiddleOfCatchingUpIsNotAGap(t *testing.T) {
	s := beginApart(t, sim.Config{Retention: time.Second, Tuning: node.Tuning{PageRecords: 4}})
	s.saveMany(50)

	// A stand-in serves the watch from its peers' disks, and their answers are slow.
	_, _, b := s.cast()
	b.Crash()
	s.Run(timing.ReplaceAfter + 2*time.Second)
	standIn := s.Replicas(0)[slices.IndexFunc(s.Replicas(0), func(n *sim.Node) bool { return slices.Contains(s.Voters(), n) })]
	pages := s.Hold(fetched)
	call := s.Dial(standIn).Send(subscribe(sim.Stream(orders), 0, 1<<20))
	pages.Wait()
	s.untilTrimmed()
	pages.Release()

	s.until(func() bool { return call.Answers[len(call.Answers)-1].Next == uint64(s.Map().Shards[0].Open().Start) })
	s.expectReached(coverage.Resync)
}

func TestARemovalAtTheHorizonIsNotLost(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	s.client.Register(billing, "stays", time.Hour).Must()
	first, second := s.client.Register(billing, "first", time.Hour).Must(), s.client.Register(billing, "second", time.Hour).Must()
	below := s.client.Deregister(first).Must().Response.Offset
	s.untilTrimmed()
	at := s.client.Deregister(second).Must().Response.Offset
	s.expect(uint64(s.Map().Shards[0].Horizon) == at && below == at-1, "the removals are not on either side of the horizon")

	// A cursor at the horizon is replayed exactly, and the one before it gets a snapshot.
	exact, late := s.resume(sim.Service(billing), at), s.resume(sim.Service(billing), below)
	s.until(func() bool { return exact.Current() && late.Current() })
	s.expect(exact.Resyncs == 0 && len(exact.Entries) == 1 && exact.Entries[0].Kind == api.Entry_DEREGISTERED, "replayed %v", exact.Entries)
	s.expect(late.Resyncs == 1 && len(late.Entries) == 0, "%d resyncs and %v", late.Resyncs, late.Entries)
}

func TestAQuietWatchOutlivesTheRetention(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	w := s.client.Watch(sim.Stream("quiet"))
	for range 20 {
		s.saveMany(1)
		s.Run(time.Second)
	}
	s.expect(s.Map().Shards[0].Horizon > 0, "nothing was trimmed")

	s.Writer(0).Crash()
	s.client.Append("quiet", "at last").Must()
	s.until(w.Current)
	s.expect(w.Resyncs == 0, "a watch that was current had to resync")
	s.expectList(w.Events(), "at last")
}

func TestAWatchResumesInTheMiddleOfABatch(t *testing.T) {
	s := begin(t, sim.Config{})
	first := s.client.Append(orders, "one", "two", "three").Must().Response.Offset
	w := s.resume(sim.Stream(orders), first+1)
	s.until(w.Current)
	s.expectList(w.Events(), "two", "three")
}

func TestAWatcherSeesEveryChangeThoughItsNodeSkipsToCheckpoints(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 2}})
	_, follower, _ := s.cast()
	call := s.Dial(follower).Send(subscribe(sim.Service(billing), 0, 1<<20))
	call.Wait()

	for range 2 {
		lag, epoch := s.Drop(all(to(follower), records)), s.Epoch(0)
		for range 3 {
			s.client.Deregister(s.client.Register(billing, "brief", time.Hour).Must()).Must()
		}
		s.Run(timing.KeepForFollower + 2*time.Second)
		lag.Release()
		s.untilClosed(epoch)
	}
	s.until(func() bool { return call.Answers[len(call.Answers)-1].Next == uint64(s.Map().Shards[0].Open().Start) })
	s.expect(s.Reached[string(coverage.CheckpointFetched)] >= 2, "the follower didn't skip twice: %v", s.Reached)
}

func TestACrashWhileCheckpointingKeepsStateAndPositionTogether(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second, Tuning: node.Tuning{CheckpointBytes: 1}})
	s.Weather.Torn = true
	w := s.client.Watch(sim.Service(billing))
	var live []string
	for i := range 10 {
		for _, n := range s.Nodes {
			n.SlowDisk(100 * time.Millisecond)
		}
		live = append(live, string(rune('a'+i)))
		s.client.Register(billing, live[i], time.Hour).Must()
		s.Run(s.Between(0, 400*time.Millisecond))
		for _, n := range s.Nodes {
			n.Restart()
		}
		s.expectList(s.client.Discover(billing), live...)
	}
	s.until(w.Current)
	s.expectReached(coverage.CheckpointLoaded)
}

func TestASavedCursorOutlivesItsRecordAndEveryProcess(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	load := func() string {
		return string(s.client.Lookup(0, &api.Filter{Kind: api.Filter_CURSOR, Name: "mailer"}, 0).Must().Response.Cursor)
	}
	w := s.client.Subscribe(clientcore.WatchConfig{Filter: &api.Filter{}, From: new(uint64(0))})
	s.client.Write(&api.Write{Name: "mailer", Cursor: []byte("old")}).Must()
	s.client.Write(&api.Write{Name: "mailer", Cursor: []byte("new")}).Must()
	s.untilTrimmed()
	s.expect(len(w.Entries) == 0, "a watcher of the shard was sent %v", w.Entries)

	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Nodes[0].Wipe()
	s.end()
	s.expect(load() == "new", "the cursor is %q", load())

	s.client.Write(&api.Write{Name: "mailer", Cursor: []byte{}}).Must()
	s.Writer(0).Crash()
	s.expect(load() == "", "the deleted cursor is %q", load())
}

// All the marks of a connection once left in one turn, and those that found it congested were never sent.
func TestEverySubscriptionOfACrowdedConnectionGetsMarks(t *testing.T) {
	const subscriptions = 40
	s := begin(t, sim.Config{})
	conn := s.Dial(s.Writer(0))
	var calls []*sim.Call
	for range subscriptions {
		calls = append(calls, conn.Send(watchOrders()))
	}
	s.Run(subscriptions * api.ProgressInterval)
	for i, call := range calls {
		s.expect(len(call.Answers) > 2, "subscription %d had %d answers", i, len(call.Answers))
	}
}
