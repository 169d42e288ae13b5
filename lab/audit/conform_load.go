package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
)

const (
	// ownPrefix is all that the drivers' token may use.
	ownPrefix     = "own/"
	sharedStreams = ownPrefix + "events/"
	sharedService = ownPrefix + "service"
	sharedLock    = ownPrefix + "lock"
	// streamsEach is so many that every member of the group gets some.
	streamsEach = 32
	// A short lease may be lost in a fault, and a long one may not.
	shortTTL, longTTL = 2 * time.Second, 30 * time.Second
)

// errUnplaced stands for the answer to a write that succeeded, if that doesn't say where it is.
var errUnplaced = errors.New("acknowledged without a position")

func (d *driver) stream(i int) string { return fmt.Sprint(sharedStreams, d.name, "/", i) }

func (s *suite) startClients() *readers {
	var valueCalls atomic.Int64
	for _, d := range s.drivers {
		room := make(chan struct{}, 500)
		s.repeat(10*time.Millisecond, func() { s.appendSome(d, room) })
		s.work.Go(func() { s.readPages(d) })
		s.work.Go(func() { s.keepLease(d, longTTL) })
		s.repeat(50*time.Millisecond, func() { s.keepLease(d, shortTTL) })
		s.repeat(100*time.Millisecond, func() { s.listInstances(d) })
		s.repeat(50*time.Millisecond, func() { s.takeTurn(d, func() { time.Sleep(rand.N(100 * time.Millisecond)) }) })
		// Each key gets few calls, so that the search for their order is short.
		s.repeat(20*time.Millisecond, func() { s.changeValue(d, fmt.Sprint(ownPrefix, "value/", valueCalls.Add(1)/30)) })
		if !s.upgrades {
			s.repeat(50*time.Millisecond, func() { s.useTimer(d) })
		}
	}
	return s.startReaders()
}

// expect records a breach that the load can see for itself.
func (s *suite) expect(holds bool, d *driver, promise, format string, args ...any) {
	if !holds {
		s.finish(op{Kind: kindBreach, Client: d.name, Promise: promise}, fmt.Errorf(format, args...))
	}
}

// beginAppend returns a function that waits for the outcome, and records it. lock is a turn whose fence to use, if any.
func (s *suite) beginAppend(d *driver, stream string, lock reply) func() reply {
	o, payloads := s.newEvents(stream, 1+rand.N(2))
	o.Client, o.Pipelined, o.Fence = d.name, lock.ID == 0, lock.Number
	c := command{Do: "append", Name: stream, Of: lock.ID}
	for i, payload := range payloads {
		s.appended.Store(o.Entries[i].ID, o.Sent)
		c.Texts = append(c.Texts, string(payload))
	}
	await := d.begin(c)
	return func() reply {
		r := await(context.Background())
		if s.finishWrite(o, r.Ack.ack(), r.err()); r.Error == "" {
			d.noteWork(kindWrite, o.Sent)
		}
		return r
	}
}

// appendSome pipelines a few appends. Half are to the first stream, which is read and watched.
func (s *suite) appendSome(d *driver, room chan struct{}) {
	count := 1 + rand.N(3)
	// A watch takes a round trip to the driver for each event. On a starved machine, a load that took none would outrun it for good.
	for range 2 * count {
		d.roundTrip()
	}
	for range count {
		room <- struct{}{}
		finish := s.beginAppend(d, d.stream(rand.N(2)*rand.N(streamsEach)), reply{})
		s.work.Go(func() {
			finish()
			<-room
		})
	}
}

// trespass puts a forbidden append among others, which it must not take down with it.
func (s *suite) trespass(d *driver) {
	streams := []string{ownPrefix + "before/" + d.name, "forbidden", ownPrefix + "after/" + d.name}
	var finishes []func() reply
	for _, stream := range streams {
		finishes = append(finishes, s.beginAppend(d, stream, reply{}))
	}
	for i, finish := range finishes {
		r, allowed := finish(), strings.HasPrefix(streams[i], ownPrefix)
		s.expect(allowed && r.Error == "" || !allowed && r.Refused, d, "D7", "an append to %s got %q", streams[i], r.Error)
	}
}

// spanTo returns the part of a shard from an offset up to a cursor.
func (s *suite) spanTo(d *driver, from uint64, cursor client.Cursor) span {
	shard, next, err := s.cluster.Locate(cursor)
	s.expect(err == nil, d, "P3e", "the cursor %q: %v", cursor, err)
	return span{Shard: shard, From: from, Next: next}
}

func (s *suite) readPages(d *driver) {
	for next, after := uint64(0), client.Cursor(""); sleep(s.running, 100*time.Millisecond); {
		o := op{Kind: kindRead, Client: d.name, Filter: filter{Stream: d.stream(0)}, MaxStaleness: client.UnknownStaleness, Sent: s.now()}
		r := d.call(command{Do: "read", Name: d.stream(0), After: string(after)})
		if r.Error == "" {
			page := s.spanTo(d, next, r.Cursor)
			page.End, page.Staleness = page.Next, client.UnknownStaleness // A page need not reach the stream's end.
			o.Spans, next, after = []span{page}, page.Next, r.Cursor
			for _, e := range r.Events {
				o.Entries = append(o.Entries, e.entry())
			}
			d.noteWork(kindRead, o.Sent)
		}
		s.finish(o, r.err())
	}
}

func (in replyInstance) instance() client.Instance {
	return client.Instance{
		Service: sharedService, Name: in.Instance, Endpoint: in.Endpoint, Incarnation: in.Incarnation,
		TTL: time.Duration(in.TTL) * time.Millisecond, Unheard: in.Unheard,
	}
}

// listInstances returns the live instances by name, or nil if the look-up fails.
func (s *suite) listInstances(d *driver) map[string]client.Instance {
	o := op{Kind: kindLookUp, Client: d.name, Filter: filter{Service: sharedService}, Sent: s.now()}
	r := d.call(command{Do: "discover", Name: sharedService})
	defer func() { s.finish(o, r.err()) }()
	if r.Error != "" {
		return nil
	}
	d.noteWork(kindLookUp, o.Sent)
	o.Spans = []span{s.spanTo(d, 0, r.Cursor)}
	byName := map[string]client.Instance{}
	for _, in := range r.Instances {
		byName[in.Instance] = in.instance()
		o.Entries = append(o.Entries, s.listed([]client.Instance{in.instance()})...)
	}
	return byName
}

// keepLease registers, and then records for how long the client claims that the lease is safe.
// A short lease ends after a while, and a long one with the load.
func (s *suite) keepLease(d *driver, ttl time.Duration) {
	in := client.Instance{Service: sharedService, Name: fmt.Sprint(d.name, "-", ttl), Endpoint: s.newID(), TTL: ttl}
	o := op{Client: d.name, Entries: []entry{instanceEntry(client.Registered, in)}, TTL: ttl, Linger: new(time.Duration), Sent: s.now()}
	lease := d.call(command{Do: "register", Name: in.Service, Instance: in.Name, Text: in.Endpoint, TTLMs: ttl.Milliseconds()})
	if s.finishWrite(o, lease.Ack.ack(), lease.err()); lease.Error != "" {
		return
	}
	in.Incarnation = lease.Number
	for registered := s.now(); sleep(s.running, 50*time.Millisecond) && (ttl == longTTL || !oneIn(100)); {
		asked := s.now()
		r := d.call(command{Do: "remaining", Of: lease.ID})
		if r.Error != "" {
			s.finish(op{Kind: kindRenew, Client: d.name, Entries: o.Entries, Sent: asked}, errors.Join(client.ErrRefused, client.ErrNoLease, r.err()))
			s.expect(ttl != longTTL, d, "L2", "the lease %s was lost: %s", in.Name, r.Error)
			break
		}
		if renewed := asked + time.Duration(r.Number)*time.Millisecond - ttl; r.Number > 0 && renewed > registered {
			s.finish(op{Kind: kindRenew, Client: d.name, Entries: o.Entries, Sent: renewed}, nil)
			d.noteWork(kindRenew, renewed)
		}
		if oneIn(10) {
			in.Endpoint = s.newID()
			s.changeLease(d, client.Updated, in, command{Do: "update", Of: lease.ID, Text: in.Endpoint})
		}
	}
	letGo := op{Kind: kindLetGo, Client: d.name, Entries: o.Entries}
	if ttl == longTTL {
		letGo.Sent = s.now()
	}
	s.finish(letGo, nil)
	s.changeLease(d, client.Deregistered, in, command{Do: "deregister", Of: lease.ID})
}

// changeLease wants a change that is acknowledged to show in the next look-up.
func (s *suite) changeLease(d *driver, change client.EventType, in client.Instance, c command) {
	o := op{Client: d.name, Entries: []entry{instanceEntry(change, in)}, Sent: s.now()}
	if err := d.call(c).err(); err != nil {
		s.finishWrite(o, client.Ack{}, err)
		return
	}
	s.finishWrite(o, client.Ack{}, errUnplaced)
	listed, live := s.listInstances(d)[in.Name]
	s.expect(!live || listed.Incarnation != in.Incarnation || change == client.Updated && listed.Endpoint == in.Endpoint,
		d, "P1a", "%+v is listed after it was %v as %+v", listed, change, in)
}

// takeTurn holds the lock for as long as meanwhile takes. Before and after, it writes with the
// lock's fence whatever the client says, and records it if the client says that it still holds the lock.
func (s *suite) takeTurn(d *driver, meanwhile func()) {
	queued := s.now()
	lock := d.begin(command{Do: "lock", Name: sharedLock, TTLMs: shortTTL.Milliseconds()})(s.running)
	if lock.Error != "" {
		s.expect(s.running.Err() != nil || s.now()-queued > callTimeout, d, "L4", "Lock gave up: %s", lock.Error)
		return
	}
	d.lastLock.Store(int64(lock.ID))
	claim := op{Kind: kindHeld, Client: d.name, Fence: lock.Number, Sent: queued}
	s.finish(claim, nil)
	d.noteWork(kindHeld, queued)
	s.beginAppend(d, sharedLock, lock)()
	meanwhile()
	if claim.Sent = s.now(); d.call(command{Do: "held", Of: lock.ID}).Held {
		s.finish(claim, nil)
	}
	s.beginAppend(d, sharedLock, lock)()
	d.call(command{Do: "unlock", Of: lock.ID})
}

// changeValue reads a key, and then puts or deletes it, with or without the revision that it read.
func (s *suite) changeValue(d *driver, key string) {
	o := op{Kind: kindGet, Client: d.name, Sent: s.now()}
	got := d.call(command{Do: "get", Name: key})
	o.Entries = []entry{{Name: key, ID: got.Text}}
	s.finish(o, got.err())

	c := command{Do: "put", Name: key, Text: s.newID()}
	if oneIn(5) {
		c.Do, c.Text = "delete", ""
	}
	o = op{Kind: kindPut, Client: d.name, Entries: []entry{{Name: key, ID: c.Text}}, Sent: s.now()}
	if got.Error == "" && oneIn(2) {
		c.Revision, o.IfValue = &got.Number, &got.Text
	}
	r := d.call(c)
	if s.finish(o, r.err()); r.Error == "" {
		d.noteWork(kindPut, o.Sent)
	}
}
