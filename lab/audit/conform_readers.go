package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
)

// readers are the clients' watches, and their members of one group. They outlast the load, to catch up with it.
type readers struct {
	*suite
	reading context.Context
	cancel  context.CancelFunc
	active  sync.WaitGroup

	mu sync.Mutex
	// next is the offset after the last event that each reader has handled.
	next map[reader]uint64
}

// A reader is one watcher's view of a stream. The group is watcher 0.
type reader struct {
	watcher int
	stream  string
}

func (s *suite) startReaders() *readers {
	rs := &readers{suite: s, next: map[reader]uint64{}}
	rs.reading, rs.cancel = context.WithCancel(context.Background())
	for i, d := range s.drivers {
		rs.advance(reader{i + 1, d.stream(0)}, 0)
		for stream := range streamsEach {
			rs.advance(reader{0, d.stream(stream)}, 0)
		}
		rs.active.Go(func() { rs.watch(d, i+1) })
		rs.active.Go(func() {
			for sleep(rs.reading, 50*time.Millisecond) && rs.beMember(d) {
			}
		})
	}
	return rs
}

func (rs *readers) stop() {
	rs.cancel()
	rs.active.Wait()
}

func (rs *readers) advance(r reader, next uint64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.next[r] = max(rs.next[r], next)
}

// catchUp waits until every reader has had the last event of its stream.
func (rs *readers) catchUp(ctx context.Context) error {
	return eventually(ctx, func() error {
		rs.mu.Lock()
		reached := maps.Clone(rs.next)
		rs.mu.Unlock()
		for r, next := range reached {
			page, err := rs.anyClient().ReadLast(ctx, r.stream, 1, 0)
			if err != nil || len(page.Events) > 0 && page.Events[0].Offset >= next {
				return errors.Join(fmt.Errorf("the reader %+v is stuck at offset %d", r, next), err)
			}
		}
		return nil
	})
}

// watch follows a stream with one call of the client, through every fault.
func (rs *readers) watch(d *driver, id int) {
	stream := d.stream(0)
	shard := rs.cluster.ShardOf(stream)
	opening := op{Kind: kindWatch, Client: d.name, Watcher: id, Filter: filter{Stream: stream}, Spans: []span{{Shard: shard}}}
	watch := d.call(command{Do: "watch", Name: stream, After: string(rs.cluster.CursorAt(shard, 0))})
	rs.finish(opening, watch.err())
	for watch.Error == "" {
		o := op{Client: d.name, Watcher: id, Sent: rs.now()}
		r := d.begin(command{Do: "next", Of: watch.ID})(rs.reading)
		switch {
		case rs.reading.Err() != nil:
			return
		case r.Error == "" && r.Events[0].Type == "APPENDED":
			o.Kind, o.Entries = kindEntry, []entry{r.Events[0].entry()}
			rs.advance(reader{id, stream}, r.Events[0].Offset+1)
			d.noteWork(kindEntry, rs.sentAt(o.Entries[0]))
		case r.Error == "" && r.Events[0].Type == "PROGRESS":
			o.Kind, o.Spans = kindProgress, []span{rs.spanTo(d, 0, r.Cursor)}
			o.Spans[0].Staleness = client.UnknownStaleness
		default:
			rs.expect(false, d, "P3e", "a watch got %+v", r)
			return
		}
		rs.finish(o, nil)
	}
}

// beMember joins the group, and leaves it after a while. It reports whether to do so again.
func (rs *readers) beMember(d *driver) bool {
	member := d.call(command{Do: "join", Name: ownPrefix + "group", Text: sharedStreams, TTLMs: shortTTL.Milliseconds()})
	staying, leave := context.WithTimeout(rs.reading, 5*time.Second+rand.N(30*time.Second))
	defer leave()
	taking, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	context.AfterFunc(staying, func() {
		time.AfterFunc(settleLimit, giveUp)
		d.begin(command{Do: "leave", Of: member.ID})
	})
	for {
		r := d.begin(command{Do: "take", Of: member.ID})(taking)
		if len(r.Events) == 0 {
			rs.expect(r.Error == "", d, "L4", "Consume gave up, or could not leave: %s", r.Error)
			return r.Error == ""
		}
		o := op{Kind: kindDelivery, Client: d.name, Entries: []entry{r.Events[0].entry()}, Attempt: r.Number, Sent: rs.now()}
		o.TellsNoAttempt = rs.upgrades && r.Number == 0
		rs.active.Go(func() { rs.handle(d, o, r.ID) })
	}
}

// handle records a delivery before it lets the handler return, so the record has it ahead of whatever that allows.
func (rs *readers) handle(d *driver, o op, delivery int) {
	if oneIn(100) {
		time.Sleep(rand.N(50 * time.Millisecond))
	}
	if oneIn(200) {
		failure := command{Do: "fail", Of: delivery}
		if oneIn(2) && !rs.upgrades {
			o.RetryAfter = 700 * time.Millisecond // Longer than the first three pauses that a node would choose.
			failure.Do, failure.DelayMs = "postpone", o.RetryAfter.Milliseconds()
		}
		rs.finish(o, errHandlerFailed)
		d.begin(failure)
		return
	}
	rs.finish(o, nil)
	d.begin(command{Do: "acknowledge", Of: delivery})
	d.noteWork(kindDelivery, rs.sentAt(o.Entries[0]))
	rs.advance(reader{0, o.Entries[0].Name}, o.Entries[0].Offset+1)
}

var errHandlerFailed = errors.New("the handler failed")

// sentAt returns when the append of an event was begun.
func (s *suite) sentAt(e entry) time.Duration {
	found, _ := s.appended.Load(e.ID)
	sent, _ := found.(time.Duration)
	return sent
}
