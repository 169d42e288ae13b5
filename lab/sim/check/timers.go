package check

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// timers keeps each shard's pending timers by the clients' writes, and not by the records' data. It checks that:
//
//	T1  only a pending timer fires, with its own payload and headers
//	T2  none fires before most members' clocks have passed its time, and its event is not dated earlier
//	T3  a cancellation is acknowledged exactly if it ends a timer
//	T4  a write that was given up undoes no later change, event or deletion
//	T5  a listing has exactly the timers that are pending at its position
//
// The scenarios check T6, that each fires in the end, by DueTimers.
type timers struct {
	*ledger
	// clocks is nil until a timer is set.
	clocks Clocks
	// calledAt has most clocks' time at the first call with each setting, and firedAt when each event was numbered.
	// The former is zero if some clock was wrong, since a writer that goes by its peers' is behind by a heartbeat's flight.
	calledAt map[setting]time.Time
	firedAt  map[position]time.Time
	// pending has the timers by stream and id. all has each shard's, ended ones too.
	pending map[string]map[string]*timer
	all     [][]*timer
	// changed has the last record about each timer's key, and each stream's last deletion.
	changed map[string]*entry
}

// Clocks returns the latest time of day that most machines' clocks have reached, and whether all show it.
type Clocks func() (most time.Time, agree bool)

type setting struct{ stream, args string }

type timer struct {
	*api.TimerChange
	stream string
	// due is the earliest that it may fire.
	due        time.Time
	set, ended *entry
}

func (t *timer) key() string { return api.TimerKey(t.stream, t.Id) }

func (t *timer) String() string {
	return fmt.Sprintf("the timer %q of %v", t.Id, t.set)
}

func newTimers(l *ledger) *timers {
	return &timers{
		ledger: l, calledAt: map[setting]time.Time{}, firedAt: map[position]time.Time{},
		pending: map[string]map[string]*timer{}, all: make([][]*timer, l.Shards), changed: map[string]*entry{},
	}
}

// TimerCalled notes that a client was asked to change a timer.
func (c *Checker) TimerCalled(w *api.Write, clocks Clocks) {
	c.timers.clocks = clocks
	if a, change := c.ledger.aftermath, new(api.TimerChange); a != nil && change.UnmarshalVT(w.Command.Args) == nil {
		delete(a.endedTimers, timerEvent{w.Name, change.Id, string(change.Data)})
	}
	s := setting{w.Name, string(w.Command.Args)}
	if now, agree := clocks(); agree && c.timers.calledAt[s].IsZero() {
		c.timers.calledAt[s] = now
	}
}

func (c *timers) queued(run record.Run) {
	if c.clocks == nil {
		return
	}
	for i, r := range run.Records {
		at := position{run.Shard, run.Epoch, run.First + record.Offset(i)}
		if _, fired := r.Timer(); fired && c.firedAt[at].IsZero() {
			c.firedAt[at], _ = c.clocks()
		}
	}
}

// committed takes every record, with the last attempt at its write if it has one.
func (c *timers) committed(e *entry, a attempt, r *replaced) {
	stream := string(e.Record.Name())
	id, fired := e.Record.Timer()
	switch {
	case fired:
		c.fired(e, stream, string(id))
	case e.Record.Kind() == record.Deleted:
		for _, id := range slices.Sorted(maps.Keys(c.pending[stream])) {
			if a.write != nil && a.write.MaxRevision != nil {
				r.overwrote(e, a, c.pending[stream][id].set)
			}
			c.end(stream, id, e)
		}
		c.changed[stream] = e
	case a.write != nil && a.write.ChangesTimer():
		c.decided(e, a, r)
	}
}

func (c *timers) decided(e *entry, a attempt, r *replaced) {
	w, change := a.write, new(api.TimerChange)
	if err := change.UnmarshalVT(w.Command.Args); err != nil {
		c.failf("T1", "%v was made from a write that holds no timer: %v", e, err)
	}
	key, old := api.TimerKey(w.Name, change.Id), c.pending[w.Name][change.Id]
	sets := w.Command.Operation == api.OpSetTimer
	switch code, _ := decisionCode(e); {
	case code == api.Code_NO_TIMER && old != nil:
		c.failf("T3", "%v says that there is no such timer, though %v is pending", e, old)
	case code == api.Code_NO_TIMER:
		c.changed[key] = e
		return
	case code != api.Code_OK:
		return
	case !sets && old == nil:
		c.failf("T3", "%v cancels the timer %q, which is not pending", e, change.Id)
	}
	if w.MaxRevision != nil || w.Seen != nil {
		r.overwrote(e, a, c.changed[key], c.changed[w.Name])
	}
	c.end(w.Name, change.Id, e)
	if !sets {
		return
	}
	t := &timer{TimerChange: change, stream: w.Name, due: time.UnixMilli(change.AtMs), set: e}
	if change.AfterMs != nil {
		t.due = c.calledAt[setting{w.Name, string(w.Command.Args)}].Add(time.Duration(*change.AfterMs) * time.Millisecond)
	}
	if c.pending[w.Name] == nil {
		c.pending[w.Name] = map[string]*timer{}
	}
	c.pending[w.Name][change.Id] = t
	c.all[e.shard] = append(c.all[e.shard], t)
}

func (c *timers) end(stream, id string, by *entry) {
	if t := c.pending[stream][id]; t != nil {
		t.ended = by
	}
	delete(c.pending[stream], id)
	c.changed[api.TimerKey(stream, id)] = by
}

func (c *timers) fired(e *entry, stream, id string) {
	t := c.pending[stream][id]
	if t == nil {
		c.failf("T1", "%v is the event of the timer %q, which is not pending since %v", e, id, c.changed[api.TimerKey(stream, id)])
	}
	wantHeaders := map[string]string{api.TimerHeader: id}
	maps.Copy(wantHeaders, api.DecodeHeaders(t.Headers))
	headers, _ := e.Record.Fields().Get(record.TagHeaders)
	if e.Record.Kind() != record.Event || !bytes.Equal(e.Record.Data(), t.Data) || !maps.Equal(api.DecodeHeaders(headers), wantHeaders) {
		c.failf("T1", "%v has %q and the headers %q, and is the event of %v, which has %q and %v", e, e.Record.Data(), headers, t, t.Data, wantHeaders)
	}
	if early := t.due.Sub(c.firedAt[position{e.shard, e.Epoch, e.Offset}]); early > 0 {
		c.failf("T2", "%v fired %v early, as %v", t, early, e)
	}
	if early := t.due.UnixMilli() - e.Record.Fields().Time(); early > 0 {
		c.failf("T2", "%v is dated %d ms before the time of %v", e, early, t)
	}
	c.end(stream, id, e)
}

// A timerEvent is what an event shows of its timer.
type timerEvent struct{ stream, id, data string }

// ended returns the record that last ended a timer, for each event that no pending one would have.
func (c *timers) ended() map[timerEvent]*entry {
	ended := map[timerEvent]*entry{}
	for _, t := range slices.Concat(c.all...) {
		if event := (timerEvent{t.stream, t.Id, string(t.Data)}); t.ended != nil {
			ended[event] = t.ended
		} else {
			delete(ended, event)
		}
	}
	return ended
}

// firedOne checks D5 for a record that has reached a disk. It may be the copy of an old one.
func (a *aftermath) firedOne(shard record.ShardID, e record.Entry) {
	id, fired := e.Record.Timer()
	if !fired || a.newest == nil {
		return
	}
	event, s := &entry{Entry: e, shard: shard}, a.newest.Shards[shard]
	isNew := e.Epoch == s.Open().Epoch && e.Epoch > s.RebuiltIn
	if recovery := a.newest.UnconfirmedRecovery(); recovery != 0 && !a.confirmedRecoveries[recovery] && isNew {
		a.failf("D5", "%v is the event of the timer %q, though the recovery is not confirmed", event, id)
	}
	end := a.endedTimers[timerEvent{string(e.Record.Name()), string(id), string(e.Record.Data())}]
	if end != nil && !a.confirmed && e.Epoch >= end.Epoch && e.Offset > end.Offset {
		a.failf("D5", "%v is the event of the timer %q, which %v had ended, and the state is not confirmed", event, id, end)
	}
}

// listed checks one page. The log is committed up to its position.
func (c *timers) listed(shard record.ShardID, l *api.Lookup, r *api.Response) {
	var asked api.ListTimersRequest
	var page api.ListTimersResponse
	if asked.UnmarshalVT(l.Command.Args) != nil || page.UnmarshalVT(r.Result) != nil {
		c.failf("T5", "shard %d has answered a listing of timers that can't be decoded", shard)
	}
	_, ofOneStream := asked.Source.(*api.ListTimersRequest_Stream)
	var want []*timer
	for _, t := range c.all[shard] {
		pending := uint64(t.set.Offset) < r.Next && (t.ended == nil || uint64(t.ended.Offset) >= r.Next)
		picked := t.stream == l.Filter.Name || !ofOneStream && strings.HasPrefix(t.stream, l.Filter.Name)
		if pending && picked && t.key() > asked.After && (page.Next == "" || t.key() <= page.Next) {
			want = append(want, t)
		}
	}
	slices.SortFunc(want, func(a, b *timer) int { return strings.Compare(a.key(), b.key()) })
	if !slices.EqualFunc(want, page.Timers, (*timer).isShownAs) || page.Next != "" && page.Next <= asked.After {
		c.failf("T5", "shard %d lists %v after %q at offset %d, where %v are pending", shard, &page, asked.After, r.Next, want)
	}
}

func (t *timer) isShownAs(shown *api.Timer) bool {
	onTime := shown.AtMs == t.AtMs || t.AfterMs != nil && shown.AtMs >= t.due.UnixMilli()
	return onTime && !shown.Unsure && shown.Stream == t.stream && shown.Id == t.Id && shown.Revision == uint64(t.set.Offset)+1 &&
		bytes.Equal(shown.Data, t.Data) && maps.Equal(shown.Headers, api.DecodeHeaders(t.Headers))
}

// DueTimers returns the stream of each pending timer that was due by a time, in order. One with a delay may be due later than this knows.
func (c *Checker) DueTimers(by time.Time) (streams []string) {
	for stream, pending := range c.timers.pending {
		for _, t := range pending {
			if !t.due.After(by) {
				streams = append(streams, stream)
			}
		}
	}
	slices.Sort(streams)
	return streams
}
