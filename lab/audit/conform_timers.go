package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

// A setting is one call that has set a timer, or may have.
type setting struct {
	op
	text string
	err  error
	due  time.Duration
}

// useTimer sets a timer in a new stream, and then perhaps replaces it or cancels it at about its time.
// Once a listing no longer has it, the stream must have just the events that the answers allow.
func (s *suite) useTimer(d *driver) {
	stream := fmt.Sprint(ownPrefix, "timers/", s.newID())
	var watch reply
	if oneIn(10) {
		watch = d.call(command{Do: "watch", Name: stream})
	}
	settings := []*setting{s.setTimer(d, stream)}
	if oneIn(3) {
		settings = append(settings, s.setTimer(d, stream))
	}
	last := settings[len(settings)-1]
	var cancelled reply
	if oneIn(2) {
		time.Sleep(last.due - s.now() - rand.N(20*time.Millisecond))
		cancelled = d.call(command{Do: "cancel_timer", Name: stream, Instance: "t"})
	}
	defer func() {
		for _, set := range settings {
			s.finishWrite(set.op, client.Ack{}, errors.Join(set.err, errUnplaced))
		}
	}()
	events, ended := s.awaitTimersEnd(d, stream, last)
	if !ended || slices.ContainsFunc(settings, func(set *setting) bool { return set.err != nil }) || cancelled.Error != "" {
		return // The record's checks still want each payload at most once, and none that was refused.
	}
	times := 0
	for _, e := range events {
		if e.Text == last.text {
			times++
		}
	}
	s.expect(cancelled.Held && times == 0 || !cancelled.Held && times == 1, d, "T1", "the timer of %s has %d events, and cancelled is %v", stream, times, cancelled.Held)
	d.noteWork(workTimer, last.Sent)
	if watch.ID != 0 && watch.Error == "" && len(events) > 0 {
		s.expectFirstEvent(d, watch, events[0])
	}
}

// expectFirstEvent reads a watch that was made without a cursor, before its client's first write to the stream.
func (s *suite) expectFirstEvent(d *driver, watch reply, first replyEvent) {
	ctx, cancel := context.WithTimeout(context.Background(), settleLimit)
	defer cancel()
	for {
		r := d.begin(command{Do: "next", Of: watch.ID})(ctx)
		if r.Error != "" { // An outage may keep a watch from beginning.
			s.expect(ctx.Err() == nil, d, "T3", "a watch of %s has missed the event of its client's later timer", first.Stream)
			return
		}
		if r.Events[0].Type != "PROGRESS" {
			s.expect(r.Events[0] == first, d, "T3", "a watch of %s began with %+v, and the stream with %+v", first.Stream, r.Events[0], first)
			return
		}
	}
}

// workTimer is the kind of work that useTimer does.
const workTimer = "timer"

func (s *suite) setTimer(d *driver, stream string) *setting {
	o, payloads := s.newEvents(stream, 1)
	delay := time.Duration(100+rand.N(100)) * time.Millisecond
	o.Client = d.name
	set := &setting{op: o, text: string(payloads[0]), due: o.Sent + delay}
	set.err = d.call(command{Do: "set_timer", Name: stream, Instance: "t", Text: set.text, DelayMs: delay.Milliseconds()}).err()
	return set
}

// awaitTimersEnd returns a stream's events once it has no pending timer. It gives up when the load ends.
func (s *suite) awaitTimersEnd(d *driver, stream string, last *setting) (_ []replyEvent, ended bool) {
	for sleep(s.running, 20*time.Millisecond) {
		if listed := d.call(command{Do: "timers", Name: stream}); listed.Error != "" || listed.Number > 0 {
			continue
		}
		if read := d.call(command{Do: "read", Name: stream}); read.Error == "" {
			fired := slices.ContainsFunc(read.Events, func(e replyEvent) bool { return e.Text == last.text })
			s.expect(!fired || s.now() >= last.due, d, "T2", "the timer of %s has fired %v early", stream, last.due-s.now())
			return read.Events, true
		}
	}
	return nil, false
}
