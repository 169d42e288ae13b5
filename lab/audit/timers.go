package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

// The kinds of op about timers. Each names one timer, whose calls never overlap.
const (
	kindSetTimer    = "set-timer" // The entry is its event.
	kindCancelTimer = "cancel-timer"
	kindListTimer   = "list-timer" // The entries are the events that it is pending with.
)

// keepTimer sets a timer in a busy stream, may replace or cancel it at about its due time, and lists it until it has ended.
// It gives delays and not times, so the nodes' clocks need not be this machine's.
func (l *load) keepTimer() {
	ctx, stream, id := context.Background(), streamName(rand.N(streams)), l.newID()
	set := func() time.Duration {
		o, payloads := l.newEvents(stream, 1)
		o.Kind, o.Timer, o.Delay = kindSetTimer, id, rand.N(1500*time.Millisecond)
		_, err := l.anyClient().SetTimerAfter(ctx, stream, id, o.Delay, payloads[0], client.TimerOptions{})
		l.finish(o, err)
		return o.Delay
	}
	for delay := set(); oneIn(2); delay = set() {
		time.Sleep(min(delay, rand.N(2*delay+1)))
		if oneIn(2) {
			o := op{Kind: kindCancelTimer, Timer: id, Sent: l.now()}
			_, err := l.anyClient().CancelTimer(ctx, stream, id, client.CancelOptions{})
			l.finish(o, err)
			break
		}
	}
	for deadline := time.Now().Add(settleLimit); time.Now().Before(deadline) && l.mayBePending(stream, id); {
		time.Sleep(rand.N(time.Second))
	}
}

func (l *load) mayBePending(stream, id string) bool {
	o := op{Kind: kindListTimer, Timer: id, Sent: l.now()}
	page, err := l.anyClient().ListTimers(context.Background(), client.TimerQuery{Stream: stream})
	for _, t := range page.Timers {
		if t.ID == id {
			o.Entries = append(o.Entries, eventEntry(t.Stream, t.Data))
		}
	}
	if err == nil && page.Next != "" {
		err = errPartial
	}
	l.finish(o, err)
	return err != nil || len(o.Entries) > 0
}

// checkTimers leaves it to P1b and P1d that no setting has two events, and a refused one none.
func (c *checker) checkTimers() {
	events := map[*op]*fact{}
	for _, f := range c.facts {
		if f.write == nil || f.write.Kind != kindSetTimer {
			continue
		}
		events[f.write] = f
		if due := f.write.Sent + f.write.Delay; f.known < due {
			c.breach("T2", "%+v was known at %v, and due at %v", f.entry, f.known, due)
		}
	}
	if len(c.losses) > 0 {
		return // A timer, or its end, may be among what was lost.
	}
	calls := map[string][]*op{}
	for o := range c.each(kindSetTimer, kindCancelTimer, kindListTimer) {
		calls[o.Timer] = append(calls[o.Timer], o)
	}
	for _, all := range calls {
		for i, o := range all {
			if o.Kind == kindSetTimer {
				c.checkSetting(o, all[i+1:], events[o])
			}
		}
	}
}

// checkSetting takes the later calls about a timer, and its event, which may be nil.
func (c *checker) checkSetting(set *op, later []*op, event *fact) {
	// sure is true while only its own event can have ended it, and endedAt is when another call is known to have.
	sure, endedAt := set.ok(), never
	for _, o := range later {
		switch listed := slices.Contains(o.Entries, set.Entries[0]); {
		case o.Kind == kindListTimer && listed && (endedAt < o.Sent || event != nil && event.known < o.Sent):
			c.breach("T5", "%+v is listed at %v, after it had ended", set.Entries[0], o.Sent)
		case o.Kind == kindListTimer && o.ok() && !listed && sure && o.Got < set.Sent+set.Delay:
			c.breach("T5", "%+v is not listed at %v, before it was due", set.Entries[0], o.Got)
		case o.Kind == kindListTimer || o.Refused:
		case o.Kind == kindCancelTimer && o.ok() && sure && event != nil:
			c.breach("T3", "%+v was cancelled at %v, and fired", event.entry, o.Got)
		case o.ok():
			sure = false
			endedAt = min(endedAt, o.Got)
		default:
			sure = false
		}
	}
	// A setting that was given up may take effect late, but not after a later call has.
	if event != nil && set.Sent+set.Delay > endedAt {
		c.breach("T3", "%+v fired, though it was replaced or cancelled at %v, before it was due", event.entry, endedAt)
	}
	if event == nil && sure {
		c.breach("T6", "%+v was set at %v, and has no event", set.Entries[0], set.Got)
	}
}

var timerLies = []lie{
	{"T2", "a timer fires early", kindCluster, isAny, timerWith(time.Second)},
	{"T3", "a cancelled timer fires", kindCluster, isAny, timerWith(time.Hour, op{Kind: kindCancelTimer})},
	{"T3", "a replaced timer fires", kindCluster, isAny, timerWith(time.Hour, op{Kind: kindSetTimer, Entries: []entry{{ID: "another"}}})},
	{"T5", "a listing lacks a pending timer", kindCluster, isAny, timerWith(time.Hour, op{Kind: kindListTimer})},
	{"T5", "a timer that has fired is listed", kindListTimer, hasEntries, edit(func(o *op) { o.Sent = later })},
	{"T6", "a timer never fires", kindSetTimer, isAny, func(o *op) []op {
		return []op{{Kind: kindSetTimer, Timer: "lost", Entries: []entry{{Name: o.Entries[0].Name, ID: "lost"}}}}
	}},
}

func isAny(*op) bool { return true }

// timerWith adds a timer of a minute, other calls about it straight after its setting, and its event so long after that.
func timerWith(firedAfter time.Duration, calls ...op) func(*op) []op {
	return func(*op) []op {
		sent := entry{Name: "timed", ID: "timed"}
		stored := sent
		stored.Offset = 1 << 60
		ops := []op{{Kind: kindSetTimer, Timer: "timed", Entries: []entry{sent}, Delay: time.Minute, Sent: later, Got: later}}
		for _, o := range calls {
			o.Timer = "timed"
			o.Sent = later + 1
			o.Got = later + 2
			ops = append(ops, o)
		}
		return append(ops, op{Kind: kindEntry, Entries: []entry{stored}, Got: later + firedAfter})
	}
}
