package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func deletion() *api.Write {
	return clientcore.Replacing(&api.Write{Name: orders, Command: &api.Command{Operation: api.OpDeleteStream}})
}

func fenceChange(remove bool) *api.Write {
	return fenced(&api.Write{Name: orders, FenceChange: &api.FenceChange{Remove: remove}}, 5)
}

// The late attempt is the call's first, or follows one that a rival had overtaken.
func TestALateWriteDestroysNothingThatCameAfterItsCall(t *testing.T) {
	for name, writes := range map[string]func(s *story, live *sim.Op) (late, later *api.Write){
		"a deletion": func(*story, *sim.Op) (_, _ *api.Write) {
			return deletion(), &api.Write{Name: orders, Events: [][]byte{[]byte("new")}}
		},
		"a fence that is raised again": func(*story, *sim.Op) (_, _ *api.Write) { return fenceChange(true), fenceChange(false) },
		"a fence that is used again":   func(*story, *sim.Op) (_, _ *api.Write) { return fenceChange(true), fencedAppend("new", 5) },
		"a registration": func(s *story, live *sim.Op) (_, _ *api.Write) {
			return &api.Write{Name: billing, Register: &api.Instance{Service: billing, Instance: "a", TtlMs: 60_000}}, s.client.NewUpdate(live)
		},
	} {
		for attempt := range 2 {
			t.Run(fmt.Sprint(name, ", attempt ", attempt+1), func(t *testing.T) {
				s := begin(t, sim.Config{})
				_, forwarder, _ := s.cast()
				live, first := s.client.Register(billing, "a", time.Minute).Must(), s.NewClientOf(forwarder)
				first.Write(fencedAppend("old", 5)).Must()
				overtake := func() *sim.Op {
					_, later := writes(s, live)
					return s.client.Write(later).Must()
				}

				attempts := all(from(forwarder), inLane(peer.ForwardedWrites))
				delayed := s.Hold(attempts)
				first.Timeout = 100 * time.Millisecond
				late, _ := writes(s, live)
				call := first.Write(late)
				for range attempt {
					s.Run(10 * time.Millisecond)
					overtake()
					delayed.Release()
					delayed = s.Hold(attempts)
				}
				s.expectError(call, clientcore.ErrOutcomeUnknown)
				last := overtake()
				delayed.Release()
				s.Run(time.Second)
				s.expect(s.lastChange() == record.Offset(last.Response.Offset), "the write that was given up came after the later one")
			})
		}
	}
}

// The first writer had begun to follow the stream, and did not write the later event.
func TestALateDeletionIsTurnedAwayByAWriterThatHasBeenAway(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("old")
	writer := s.Writer(0)
	seen := s.client.WriteAsIs(relayedDeletion(0)).Wait().Response.Next
	writer.Pause()
	s.client.Append(billing, "elsewhere").Must() // The paused writer must not get the next one.
	s.save("new")
	writer.Resume()
	s.until(func() bool { return s.Writer(0) == writer })
	s.expectError(s.client.WriteAsIs(relayedDeletion(seen)), clientcore.ErrRefused, clientcore.ErrConflict)
	s.end("old", "new")
}

func relayedDeletion(seen uint64) *api.Write {
	w := deletion()
	w.MaxRevision, w.Relayed = &seen, true
	return w
}

func TestAStreamThatChangesInEveryRoundTripCanBeDeleted(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	deleter := s.NewGatewayOf(forwarder)
	var appends []*sim.Op
	keepBusy := func(done func() bool) {
		for began := s.Now(); !done(); s.Run(100 * time.Microsecond) {
			s.expect(s.Now()-began < timing.LongestYield/2, "it has taken %v", s.Now()-began)
			appends = append(appends, s.client.Append(orders, s.client.Unique()), deleter.Append(orders, deleter.Unique()))
		}
	}
	keepBusy(func() bool { return len(appends) > 500 })
	deleting := deleter.Delete(orders, nil)
	keepBusy(func() bool { return deleting.Done })
	deleting.Must()
	waiting := appends[len(appends)-2]
	keepBusy(func() bool { return waiting.Done })
	for _, op := range appends {
		op.Must()
	}
}

func TestADeletionThatIsNotSentAgainHoldsUpAppendsOnlyBriefly(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("old")
	for _, limit := range []time.Duration{timing.LongestYield / 10, 2 * timing.LongestYield} {
		s.expectError(s.NewClient().WriteAsIs(relayedDeletion(0)), clientcore.ErrConflict)
		began := s.Now()
		s.save(s.client.Unique())
		s.expect(s.Now()-began < limit, "an append took %v", s.Now()-began)
	}
}

func TestTheRepeatOfARefusedAppendRaisesNoFence(t *testing.T) {
	for name, committed := range map[string]bool{"after the refusal": true, "while the refusal is pending": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			conditional := func(event string, token uint64) *sim.Op {
				w := fencedAppend(event, token)
				w.IfNext, w.IdempotencyKey = new(uint64), []byte(event)
				return s.client.Write(w)
			}
			conditional("first", 5).Must()
			if refused := conditional("refused", 9); committed {
				refused.Wait()
			}
			s.expectError(conditional("refused", 9), clientcore.ErrRefused, clientcore.ErrConflict)
			s.client.Write(fencedAppend("second", 5)).Must()
			s.end("first", "second")
		})
	}
}
