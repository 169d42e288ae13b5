package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories watches wait at a shard's successor, and nodes tell clients that a writer is silent.

// connectedClient returns a client that has a link to each replica of shard 0.
func (s *story) connectedClient() *sim.Client {
	client := s.NewClient()
	for range 20 {
		watch := client.Subscribe(clientcore.WatchConfig{Filter: new(api.Filter), Follower: true})
		s.until(watch.Current)
		watch.Cancel()
	}
	return client
}

// standingBy returns a new client's watch, once that has left its standby.
func (s *story) standingBy(filter *api.Filter) (*sim.Client, *sim.Watch) {
	client := s.connectedClient()
	watch := client.Watch(filter)
	s.Run(api.ProgressInterval + 100*time.Millisecond)
	return client, watch
}

func (s *story) expectDelivered(watch *sim.Watch, within time.Duration, events ...string) {
	s.t.Helper()
	began := s.Now()
	s.until(func() bool { return len(watch.Events()) >= len(events) })
	atMost(s, "the delivery's further wait", s.Now()-began, within)
	s.expect(slices.Equal(watch.Events(), events), "the watch got %q", watch.Events())
}

func TestAWatchGoesOnAtTheSuccessor(t *testing.T) {
	for _, filter := range []*api.Filter{{Kind: api.Filter_STREAM, Name: orders}, {Kind: api.Filter_SHARD}} {
		t.Run(filter.Kind.String(), func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			s.client.Append("another", "first").Must()
			_, watch := s.standingBy(filter)
			s.save("seen")
			s.until(watch.Current)
			s.Writer(0).Pause()
			s.save("after")
			s.expectDelivered(watch, time.Millisecond, "seen", "after")
			s.expectReached(coverage.StandbyBegun)
		})
	}
}

func TestAStandbyDeliversWhatTheOldWriterCommittedAndNeverSent(t *testing.T) {
	s := beginApart(t, sim.Config{})
	client, watch := s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	s.save("seen")
	s.until(watch.Current)
	client.Cut(s.Writer(0))
	s.save("unsent")
	s.Writer(0).Pause()
	s.save("after")
	s.expectDelivered(watch, 5*time.Millisecond, "seen", "unsent", "after")
	s.expectReached(coverage.StandbyBegun)
}

func TestAWatchThatHasMissedMoreThanItsStandbySendsSubscribesAgain(t *testing.T) {
	for name, later := range map[string][]string{"quiet": nil, "busy": {"after"}} {
		t.Run(name, func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			client, watch := s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
			client.Cut(s.Writer(0))
			s.save("missed")
			for range 10 {
				s.client.Append("another", s.client.Unique()).Must()
				s.Run(15 * time.Millisecond)
			}
			s.Writer(0).Pause()
			s.client.Append("another", "taken over").Must()
			for _, event := range later {
				s.save(event)
			}
			s.expectDelivered(watch, 100*time.Millisecond, append([]string{"missed"}, later...)...)
			s.expectReached(coverage.StandbyBegun)
		})
	}
}

func TestAWatchWithAStandbyOutlivesOneWriterAfterAnother(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	_, watch := s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	var events []string
	for i := range 4 {
		events = append(events, fmt.Sprint("before", i), fmt.Sprint("after", i))
		s.save(events[2*i])
		writer := s.Writer(0)
		if i%2 == 0 {
			writer.Crash()
		} else {
			writer.Stop()
		}
		s.save(events[2*i+1])
		s.expectDelivered(watch, 30*time.Millisecond, events...)
		writer.Start()
		s.Run(30 * time.Second)
	}
	begun := s.Reached[string(coverage.StandbyBegun)]
	s.expect(begun >= 4, "%d standbys began", begun)
}

func TestAStandbyOfAReaderThatHasStoppedSendsItNoMore(t *testing.T) {
	s := beginApart(t, sim.Config{})
	watch := s.connectedClient().Subscribe(clientcore.WatchConfig{Filter: &api.Filter{Kind: api.Filter_STREAM, Name: orders}, Window: 1})
	s.Run(api.ProgressInterval + 100*time.Millisecond)
	watch.Stall()
	s.save("first")
	s.until(watch.Current)
	s.Writer(0).Pause()
	s.save("second")
	s.Run(time.Second)
	s.expect(len(watch.Events()) == 1, "the watch got %q", watch.Events())
	watch.Resume()
	s.expectDelivered(watch, 10*time.Millisecond, "first", "second")
}

func TestACancelledWatchLeavesNoStandby(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.save("first")
	_, cancelled := s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	closed, _ := s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	s.standingBy(&api.Filter{Kind: api.Filter_STREAM, Name: orders})
	cancelled.Cancel()
	closed.Disconnect()
	s.Run(10 * time.Millisecond)
	s.Writer(0).Pause()
	s.save("second")
	s.Run(100 * time.Millisecond)
	begun := s.Reached[string(coverage.StandbyBegun)]
	s.expect(begun == 1, "%d standbys began", begun)
}

func TestAnAppendAfterTheNodesHaveMissedItsWriterIsHedgedAtOnce(t *testing.T) {
	s := beginApart(t, sim.Config{})
	client := s.connectedClient()
	client.Append(orders, "first").Must()
	s.Run(4 * time.Second) // It ranks its informants.
	held := s.stallFailover()
	held.Wait()
	s.Run(3 * time.Millisecond)
	op := client.Append(orders, "second")
	s.Run(2 * time.Millisecond)
	held.Release()
	op.Must()
	s.expectReached(coverage.HedgeServed)
}

func TestAWatchByPrefixWaitsAtTheSuccessor(t *testing.T) {
	s := beginApart(t, sim.Config{})
	client := s.connectedClient()
	watch := client.SubscribePrefix(clientcore.PrefixConfig{Filter: &api.Filter{Kind: api.Filter_STREAMS}}, func(record.ShardID) *uint64 { return nil })[0]
	s.Run(4 * time.Second)
	held := s.stallFailover()
	held.Wait()
	s.Run(5 * time.Millisecond)
	held.Release()
	s.until(func() bool { return s.Reached[string(coverage.HedgeServed)] > 0 })
	s.save("after")
	s.expectDelivered(watch, time.Millisecond, "after")
}

func TestTheWatchersOfABusyStreamAreSoonCurrentAtTheSuccessor(t *testing.T) {
	s := beginApart(t, sim.Config{})
	client := s.connectedClient()
	var watches []*sim.Watch
	for range 20 {
		watches = append(watches, client.Watch(&api.Filter{Kind: api.Filter_STREAM, Name: orders}))
	}
	s.Run(api.ProgressInterval + 100*time.Millisecond)
	for range 20 {
		s.appendKilobyte(orders).Must()
	}
	s.Writer(0).Pause()
	s.save("after")
	saved := s.Now()
	s.until(func() bool {
		return !slices.ContainsFunc(watches, func(w *sim.Watch) bool { return len(w.Entries) < 21 })
	})
	atMost(s, "the last delivery's further wait", s.Now()-saved, 10*time.Millisecond)
}
