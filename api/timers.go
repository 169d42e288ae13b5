package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// TimersMachine is the state machine that has the timers. The others are its operations, for a Command.
const (
	TimersMachine = "timers"
	// OpSetTimer and OpCancelTimer take a TimerChange. The write's name is the stream.
	OpSetTimer    = "timers.set"
	OpCancelTimer = "timers.cancel"
	// OpListTimers is a look-up by prefix. It takes a ListTimersRequest's after and limit, and gives a ListTimersResponse.
	OpListTimers = "timers.list"
)

// TimerHeader is the header in which a timer's event has its id.
const TimerHeader = "timer"

const (
	// MaxTimerBytes bounds a timer's payload.
	MaxTimerBytes = 32 << 10
	// TimerEntryBytes is what a timer takes of MaxShardStateBytes beside its names, headers and payload.
	TimerEntryBytes = 128
	// MaxListedTimers is the most timers in one page of a listing, which also ends at about TimerPageBytes.
	MaxListedTimers = 10_000
	TimerPageBytes  = 1 << 20
	// LatestTimerMs is the end of the year 9999, in Unix milliseconds. LongestTimerMs is a century.
	LatestTimerMs  = 253_402_300_799_999
	LongestTimerMs = 36_525 * 24 * 3_600_000
	// earliestTimerMs is in 1973. An earlier time is taken for one in seconds, which would fire at once.
	earliestTimerMs = 100_000_000_000
	// TimerOverdue is how long a timer has been due before the status counts it as overdue.
	TimerOverdue = time.Second
)

// TimerKey is a timer's place in a listing. No name has a space, or any byte below that, so keys sort by stream and then by id.
func TimerKey(stream, id string) string { return stream + " " + id }

// CheckSet explains what is wrong with a timer that is to be set.
func (t *TimerChange) CheckSet() error {
	if err := cmp.Or(CheckName("timer", t.Id), CheckHeaders(t.Headers)); err != nil {
		return err
	}
	_, reserved := DecodeHeaders(t.Headers)[TimerHeader]
	switch {
	case reserved:
		return fmt.Errorf("the header %q is the cluster's, for the timer's id: use another name", TimerHeader)
	case len(t.Data) > MaxTimerBytes:
		return fmt.Errorf("the timer's payload has %d bytes, and the limit is %d: store it elsewhere, and give a reference", len(t.Data), MaxTimerBytes)
	case t.AfterMs != nil && t.AtMs != 0:
		return errors.New("a timer takes a time or a delay, and not both")
	case t.GetAfterMs() > LongestTimerMs:
		return errors.New("the timer's delay is over a century: check its unit")
	case t.AfterMs == nil && (t.AtMs < earliestTimerMs || t.AtMs > LatestTimerMs):
		return fmt.Errorf("the timer's time, %d in Unix milliseconds, is not between the years 1974 and 9999: check its unit", t.AtMs)
	}
	return CheckHeaders(t.EventHeaders())
}

// EventHeaders returns the encoded headers of the timer's event.
func (t *TimerChange) EventHeaders() []byte { return WithHeader(t.Headers, TimerHeader, t.Id) }

// ChangesTimer reports whether w sets or cancels one.
func (w *Write) ChangesTimer() bool {
	operation := w.Command.GetOperation()
	return operation == OpSetTimer || operation == OpCancelTimer
}
