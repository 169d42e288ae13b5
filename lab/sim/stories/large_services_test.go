package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// largeInstances is how many a large service has in these stories. Each is a page by itself.
const largeInstances = 60

func beginWithLargeService(t *testing.T) *story {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 8}})
	for i := range largeInstances {
		s.registerLarge(i).Must()
	}
	return s
}

func (s *story) registerLarge(i int) *sim.Op {
	in := &api.Instance{Service: billing, Instance: fmt.Sprintf("%02d", i), Endpoint: strings.Repeat("x", 17_000), TtlMs: 3_600_000}
	return s.client.Write(&api.Write{Name: billing, Register: in})
}

// The checker wants each snapshot to be the state at its offset, and no mark or change to come before it.
func TestAPagedSnapshotIsOneStateHoweverLongItTakes(t *testing.T) {
	s := beginWithLargeService(t)
	conn := s.Dial(s.Writer(0))
	watch := conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Service(billing), Credit: 1 << 20, Pages: true}})
	list := conn.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), Pages: true}})
	small := conn.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service("small"), Pages: true}})
	watch.Wait()
	small.Wait()
	s.expect(len(watch.Answers) < largeInstances/2, "a small look-up waited for %d pages", len(watch.Answers))
	conn.Stall()
	for i := largeInstances - 5; i < largeInstances+5; i++ {
		s.registerLarge(i).Must()
	}
	s.Run(2 * api.ProgressInterval)
	conn.Resume()
	s.until(func() bool { return watch.Answers[len(watch.Answers)-1].Next == uint64(s.Writer(0).Applied(0)) })
	s.until(func() bool { return len(list.Answers) == largeInstances })
	s.expect(!list.Answers[largeInstances-1].More, "the list has instances from after its state")
}

func TestATransferThatNobodyReadsIsGivenUp(t *testing.T) {
	s := beginWithLargeService(t)
	conn := s.Dial(s.Writer(0))
	list := conn.Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing), Pages: true}})
	list.Wait()
	conn.Stall()
	s.Run(timing.StalledTransfer + time.Second)
	conn.Resume()
	s.until(func() bool { return list.Answers[len(list.Answers)-1].Code == api.Code_BUSY })
}

// The writer falls silent before the first page, and then ever later.
func TestLargeListsOutlastASilentWriter(t *testing.T) {
	s := beginWithLargeService(t)
	for _, delay := range []time.Duration{0, 3 * time.Millisecond, 10 * time.Millisecond} {
		writer, a, _ := s.cast()
		var lists []*sim.Op
		var watches []*sim.Watch
		clients := []*sim.Client{s.NewClient(), s.NewClient(), s.NewGatewayOf(a)}
		for _, client := range clients {
			client.Discover(billing)
		}
		for _, client := range clients {
			lists = append(lists, client.Lookup(0, sim.Service(billing), 0))
			watches = append(watches, client.Subscribe(clientcore.WatchConfig{Filter: sim.Service(billing)}))
		}
		s.Run(delay)
		s.Unplug(writer)
		s.registerLarge(largeInstances - 1).Must()
		for i, list := range lists {
			list.Must()
			s.until(watches[i].Current)
		}
		s.Heal()
		s.Run(5 * time.Second)
	}
}

func TestASubsetsWatcherIsToldOnlyOfItsOwnInstances(t *testing.T) {
	s := begin(t, sim.Config{})
	var instances []*sim.Op
	for i := range 100 {
		instances = append(instances, s.client.Register(billing, fmt.Sprint(i), time.Hour).Must())
	}
	arc := &api.Arc{Start: api.RingPoint("caller"), Size: 5}
	watch := s.client.Subscribe(clientcore.WatchConfig{Filter: sim.Service(billing), Subset: arc})
	for i, instance := range instances[:50] {
		if s.client.Deregister(instance).Must(); i == 25 {
			s.Writer(0).Crash()
		}
		s.Run(100 * time.Millisecond)
		s.client.LookupWith(0, &api.Lookup{Filter: sim.Service(billing), Subset: arc}).Must()
	}
	s.until(watch.Current)
	s.expect(2 < watch.Snapshots && watch.Snapshots < 12, "50 changes brought %d snapshots", watch.Snapshots)
}

func TestALookUpGivesChangesWhileTheyAreRetained(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	first := s.client.Register(billing, "a", time.Hour).Must()
	since := func(next uint64) *api.Response {
		return s.client.LookupWith(0, &api.Lookup{Filter: sim.Service(billing), IncludeUnheard: true, Since: &next}).Must().Response
	}
	s.client.Register(billing, "b", time.Hour).Must()
	s.saveMany(3)
	s.client.Deregister(first).Must()
	changes := since(first.Response.Offset + 1)
	s.expect(changes.OnlyChanges && len(changes.Entries) == 2, "the changes are %v", changes)
	s.saveMany(3)
	none := since(changes.Next)
	s.expect(none.OnlyChanges && len(none.Entries) == 0 && none.Next > changes.Next, "nothing has changed, and the answer is %v", none)
	s.untilTrimmed()
	whole := since(first.Response.Offset + 1)
	s.expect(!whole.OnlyChanges && len(whole.Snapshot) == 1, "the changes are trimmed, and the answer is %v", whole)
}

func TestACrowdOfWatchersSpreadsOverTheReplicas(t *testing.T) {
	s := begin(t, sim.Config{})
	var watches []*sim.Watch
	for i := range api.CrowdedAt + 300 {
		if i%8 == 0 { // A simulated connection has room for no more marks at once.
			s.client = s.NewClient()
		}
		watches = append(watches, s.client.Watch(sim.Stream(orders)))
	}
	s.Run(10 * time.Second) // An idle follower must not count as behind.
	writer, a, b := s.cast()
	for _, follower := range []*sim.Node{a, b} {
		has := follower.Status().Subscriptions
		s.expect(60 < has && has < 140, "%v has %d watchers, and should have about 100", follower, has)
	}
	for _, fault := range []func(){func() { s.Unplug(a) }, func() { s.Isolate(b) }, func() { s.Unplug(writer) }} {
		fault()
		s.saveMany(1)
		s.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(watches, func(w *sim.Watch) bool { return !w.Current() }) })
		s.Heal()
		s.Run(5 * time.Second)
	}
}

func TestTheTimersOfALargeShardAreHandedOverInPieces(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 2}})
	for i := range 30 {
		in := &api.Instance{Service: billing, Instance: fmt.Sprint(i), TtlMs: uint32(ttl.Milliseconds()), LingerMs: new(uint32(0))}
		s.client.Write(&api.Write{Name: billing, Register: in}).Must()
	}
	s.Run(ttl * 7 / 10)
	s.Writer(0).Terminate()
	s.Run(ttl / 2)
	left := s.client.Discover(billing)
	s.expect(len(left) == 0, "%v got a new term from the next writer", left)
	s.expect(s.Reached[string(coverage.TimersAdopted)] == 4, "the timers came in %d pieces", s.Reached[string(coverage.TimersAdopted)])
}

// A client that has only the successor's pages to go by has yet to learn that this node is the writer.
func TestALargeListMayComeToAHedge(t *testing.T) {
	s := beginWithLargeService(t)
	var clients []*sim.Client
	for range 20 {
		clients = append(clients, s.NewClient())
		clients[len(clients)-1].Append(orders, s.client.Unique()).Must()
	}
	s.Run(5 * time.Second)
	writer, successor := s.Writer(0), s.NodeOf(s.Map().Successor(0))
	s.Unplug(writer)
	var lists []*sim.Op
	for _, client := range clients {
		client.Cut(s.Others(writer, successor)...)
		lists = append(lists, client.Lookup(0, sim.Service(billing), 0))
	}
	for _, list := range lists {
		list.Must()
	}
}
