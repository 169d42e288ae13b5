package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// told lists the events and resyncs among a subscription's answers.
func told(answers []*api.Response) (list []string) {
	for _, answer := range answers {
		if answer.Restart == api.Restart_RESTART_RESYNC {
			list = append(list, "resync")
		}
		for _, e := range answer.Entries {
			list = append(list, string(e.Data))
		}
	}
	return list
}

func TestANewWatchIsNotGivenRemovedEventsFromASharedPage(t *testing.T) {
	for name, remove := range map[string]func(*story){
		"a deletion": func(s *story) { s.client.Delete(orders, nil).Must() },
		"a trim":     func(s *story) { s.client.Trim(orders, 2).Must() },
		"retention":  (*story).untilTrimmed,
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Retention: 5 * time.Second})
			s.save("secret", "also secret")
			for range 2 { // The second one's page is kept.
				s.until(s.resume(sim.Stream(orders), 0).Current)
			}
			others := s.Dial(s.Writer(0))
			s.Every(20*time.Millisecond, func() {
				others.Send(subscribe(&api.Filter{Kind: api.Filter_STREAMS, Name: s.client.Unique()}, 0, 1000))
			})
			remove(s)
			s.save("new")

			w := s.resume(sim.Stream(orders), 0)
			s.until(w.Current)
			s.expect(w.Resyncs == 1 && !slices.Contains(w.Events(), "secret"), "the watch got %q and %d resyncs", w.Events(), w.Resyncs)
		})
	}
}

func TestAWatchThatRetentionOvertakesAgainIsToldBeforeAnyLaterEvent(t *testing.T) {
	s := begin(t, sim.Config{Retention: 10 * time.Second})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "audit/", Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	s.client.Append("audit/log", "first").Must()
	s.Run(7 * time.Second)
	for _, event := range []string{"second", "third"} {
		s.save("before the " + event)
		s.client.Append("audit/log", event).Must()
	}
	s.Seal(0) // Only in a closed epoch does one stub stand for several events.
	s.until(func() bool { return s.Map().Shards[0].Floors().Of([]byte(orders)) > 0 })
	s.Run(time.Second)

	conn := s.Dial(s.Writer(0))
	watch := conn.Send(subscribe(&api.Filter{Kind: api.Filter_STREAMS}, 0, 1))
	s.untilPurged(orders, record.Offset(len(s.Log(0))))
	s.Run(5 * time.Second)
	conn.Credit(watch.Answers[0].Id, 1<<20)
	s.Run(time.Second)
	s.expectList(told(watch.Answers), "first", "resync", "second", "third")
}

func TestAResyncDoesNotCoverATrimThatIsPurgedLater(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Append("early", "purged").Must()
	s.client.Trim("early", 1).Must()
	s.untilPurged("early", 1)
	s.save("first", "second")
	end := s.client.Append("other", "later").Must().Response.Offset
	s.client.Trim(orders, end).Must()

	conn := s.Dial(s.Writer(0))
	watch := conn.Send(subscribe(&api.Filter{Kind: api.Filter_STREAMS}, 0, 1))
	s.untilPurged(orders, record.Offset(end))
	s.Run(5 * time.Second)
	conn.Credit(watch.Answers[0].Id, 1<<20)
	s.Run(time.Second)
	s.expectList(told(watch.Answers), "resync", "first", "resync", "later")
}

// The map lets the disks purge both trims, but they get round to the second only after the watch has begun.
func TestAWatchGetsNoEventThatItsResyncHasCovered(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Append("early", "purged").Must()
	s.client.Trim("early", 1).Must()
	s.untilPurged("early", 1)
	putOff := func(off bool) {
		for _, n := range s.Nodes {
			n.Volume.PutsOffDrops = off
		}
	}
	putOff(true)
	s.save("first", "second")
	end := s.client.Append(orders, "third").Must().Response.Offset
	s.client.Trim(orders, end).Must()
	s.until(func() bool { return s.Map().Shards[0].Purged > record.Offset(end+1) })
	s.Run(time.Second)

	conn := s.Dial(s.Writer(0))
	watch := conn.Send(subscribe(&api.Filter{Kind: api.Filter_STREAMS}, 0, 1))
	s.Run(time.Second)
	putOff(false)
	s.Run(5 * time.Second)
	conn.Credit(watch.Answers[0].Id, 1<<20)
	s.Run(time.Second)
	s.expectList(told(watch.Answers), "resync", "third")
}

// deletions has ways to delete a stream. After the second, the only stub that retention leaves is that of a trimmed event.
var deletions = map[string]func(c *sim.Client, stream string) (end uint64){
	"alone": func(c *sim.Client, stream string) uint64 { return c.Delete(stream, nil).Must().Response.Offset + 1 },
	"and then a trim": func(c *sim.Client, stream string) uint64 {
		c.Delete(stream, nil).Must()
		end := c.Append(stream, "trimmed").Must().Response.Offset + 1
		c.Trim(stream, end).Must()
		return end
	},
}

// expire has retention take all that a stream has so far, which ends at an offset.
func (s *story) expire(stream string, end uint64) {
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: stream, Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1000}, Confirm: true})
	s.until(func() bool { return s.Map().Shards[0].Floors().Of([]byte(stream)) >= record.Offset(end) })
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: stream, Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	s.Run(5 * time.Second)
}

func TestAResyncDoesNotCoverADeletionThatExpiresLater(t *testing.T) {
	for name, remove := range deletions {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.save("old")
			s.client.Append("other", "first").Must()
			end := remove(s.client, orders)
			s.untilPurged(orders, record.Offset(end))
			s.Seal(0) // Only in a closed epoch does one stub stand for several events.
			s.Run(time.Second)

			conn := s.Dial(s.Writer(0))
			watch := conn.Send(subscribe(&api.Filter{Kind: api.Filter_STREAMS}, 0, 1))
			s.Run(time.Second)
			s.expectList(told(watch.Answers), "resync", "first")
			s.expire(orders, end)
			s.save("new")
			conn.Credit(watch.Answers[0].Id, 1<<20)
			s.Run(time.Second)
			s.expectList(told(watch.Answers), "resync", "first", "resync", "new")
		})
	}
}
