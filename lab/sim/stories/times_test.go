package stories

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// lastEntry reads the newest event of the stream.
func (s *story) lastEntry() *api.Entry {
	scan := &api.Scan{Filter: sim.Stream(orders), Backward: true, Limit: 1}
	return s.Dial(s.Writer(0)).Send(&api.Request{Scan: scan}).Wait().Entries[0]
}

// stampOf appends an event, and returns its time.
func (s *story) stampOf(event string) time.Time {
	s.save(event)
	return time.UnixMilli(s.lastEntry().TimeMs)
}

func withHeaders(r *api.Request, headers map[string]string) *api.Request {
	r.Write.Headers = api.EncodeHeaders(headers)
	return r
}

func TestEachEventOfABatchHasItsHeadersAndTime(t *testing.T) {
	s := begin(t, sim.Config{})
	headers := map[string]string{"type": "paid"}
	batch := withHeaders(write(1, "first"), headers)
	batch.Write.Events = append(batch.Write.Events, []byte("second"))
	s.expectCode(s.Dial(s.Writer(0)).Send(batch), api.Code_OK)
	last := s.lastEntry()
	s.expect(bytes.Equal(last.Headers, batch.Write.Headers) && s.TimeOfDay().Sub(time.UnixMilli(last.TimeMs)).Abs() < time.Second, "the last event is %v", last)
}

func TestTimesNeverGoBackThoughClocksDo(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{CheckpointBytes: 1}})
	last := s.stampOf("first")
	for step, harm := range []func(){
		func() {},
		func() { s.Writer(0).Restart() },
		func() { // The new writer has only a checkpoint to go by.
			s.Run(2 * timing.CheckpointAfter)
			for _, n := range s.Nodes {
				n.Restart()
			}
		},
	} {
		for _, n := range s.Nodes {
			n.ClockError -= time.Hour
		}
		harm()
		s.AwaitCleanStatus()
		s.Run(time.Second)
		at := s.stampOf(fmt.Sprint(step))
		s.expect(at.Equal(last), "step %d: %v follows %v", step, at, last)
	}
}

func TestOneClockThatIsFarAheadDoesNotHoldAShardsTimesThere(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Writer(0).ClockError = 365 * 24 * time.Hour
	s.Run(time.Second)
	lead := s.stampOf("wrong").Sub(s.TimeOfDay())
	s.expect(lead <= timing.ClockLead, "the event is %v ahead", lead)
	s.Writer(0).ClockError = 0
	s.Run(timing.ClockLead)
	lead = s.stampOf("right").Sub(s.TimeOfDay())
	s.expect(lead.Abs() < time.Second, "a later event is %v ahead", lead)
}

func TestAGivenTimeStaysBetweenTheShardsLastAndNow(t *testing.T) {
	s := begin(t, sim.Config{})
	now := s.TimeOfDay().UnixMilli()
	for i, c := range []struct{ given, least, most int64 }{{0, 0, 0}, {5000, 5000, 5000}, {1000, 5000, 5000}, {2 * now, now - 1000, now + 1000}} {
		r := write(uint64(i+1), fmt.Sprint(i))
		r.Write.TimeMs = &c.given
		s.expectCode(s.Dial(s.Writer(0)).Send(r), api.Code_OK)
		got := s.lastEntry().TimeMs
		s.expect(c.least <= got && got <= c.most, "the time %d was stored as %d", c.given, got)
	}
}

func TestHeadersCountAgainstAWatchersCredit(t *testing.T) {
	const events = 20
	s := begin(t, sim.Config{})
	for i := range uint64(events) {
		s.expectCode(s.Dial(s.Writer(0)).Send(withHeaders(write(i+1, fmt.Sprint(i)), map[string]string{"k": strings.Repeat("v", 4000)})), api.Code_OK)
	}
	watch := s.Dial(s.Writer(0)).Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), From: new(uint64), Credit: 2000}})
	s.Run(time.Second)
	got := 0
	for _, answer := range watch.Answers {
		got += len(answer.Entries)
	}
	s.expect(got == 1, "the watcher got %d events", got)
}

func TestALossSaysHowLateItsEventsCanHaveBeen(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Hour})
	lost := s.stampOf("lost")
	s.loseOffset(0)
	s.Run(5 * time.Minute)
	check := func() {
		answer := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64)})
		s.expectError(answer, clientcore.ErrLost)
		bound := time.UnixMilli(answer.Response.LostBeforeMs)
		s.expect(bound.After(lost) && bound.Before(s.TimeOfDay()), "an event of %v is said to be from before %v", lost, bound)
	}
	check()
	for _, n := range s.Nodes {
		n.Crash()
		n.Start()
	}
	s.Settle()
	check()
}

// A reader that starts at a time passes a loss only if the node says that the loss is older.
func TestARestartMakesNoLossSeemLater(t *testing.T) {
	s := begin(t, sim.Config{Retention: 24 * time.Hour})
	s.save("everywhere")
	s.Run(time.Second)
	s.rebuildFrom(s.Writer(0))
	s.confirmRecovery()
	s.Run(2 * timing.ClockLead)
	since := s.TimeOfDay()
	s.save("after")
	s.Run(time.Second)
	meetsTheLoss := func() bool {
		answer := s.client.Scan(0, &api.Scan{Filter: sim.Stream("new"), From: new(uint64(1))})
		s.expectError(answer, clientcore.ErrLost)
		return answer.Response.LostBeforeMs > since.UnixMilli()
	}
	s.expect(!meetsTheLoss(), "the loss is said to be recent before any restart")
	for _, n := range s.Nodes {
		n.Restart()
		s.Settle()
	}
	s.expect(!meetsTheLoss(), "after a restart, a start at %v meets the loss", since)
}
