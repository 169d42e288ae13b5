package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

// newEvents makes n payloads, and the op that sends them. A few are large.
func (l *load) newEvents(stream string, n int) (op, [][]byte) {
	var o op
	payloads := make([][]byte, n)
	for i := range payloads {
		size := rand.N(300)
		if oneIn(2000) {
			size = rand.N(100_000)
		}
		payloads[i] = []byte(l.newID() + " " + strings.Repeat(string(rune('a'+rand.N(26))), size))
		o.Entries = append(o.Entries, eventEntry(stream, payloads[i]))
	}
	o.Sent = l.now()
	return o, payloads
}

// produce pipelines appends to one client's share of the streams, at a fixed rate.
func (l *load) produce(c *client.Client, share, rate int) {
	start := time.Now()
	for sent := 0; sleep(l.running, 2*time.Millisecond); {
		for ; sent < int(time.Since(start).Seconds()*float64(rate)); sent++ {
			stream, batch := streamName(rand.N(streams/clientCount)*clientCount+share), 1
			if oneIn(20) {
				batch = 2 + rand.N(6)
			}
			o, payloads := l.newEvents(stream, batch)
			o.Pipelined = true
			l.work.Add(1)
			done := func(ack client.Ack, err error) {
				l.finishWrite(o, ack, err)
				l.work.Done()
			}
			if err := c.AppendAsync(context.Background(), stream, done, payloads...); err != nil {
				done(client.Ack{}, err)
			}
		}
	}
}

// appendIf reads a ledger's last event and appends after it, in a race with other clients.
func (l *load) appendIf(c *client.Client) {
	stream := fmt.Sprint("ledger/", rand.N(ledgers))
	page, err := l.readLast(c, stream, 1)
	if err != nil {
		return
	}
	var last client.Cursor
	var next uint64
	for _, ev := range page.Events {
		last, next = ev.Cursor(), ev.Offset+1
	}
	o, payloads := l.newEvents(stream, 1+rand.N(2))
	o.IfNext = &next
	ack, err := c.AppendIf(context.Background(), stream, last, payloads...)
	l.finishWrite(o, ack, err)
}

// read looks at the end of a stream, then at a page from anywhere in its history.
func (l *load) read(c *client.Client) {
	stream := streamName(rand.N(streams))
	tail, err := l.readLast(c, stream, 1+rand.N(4))
	if err != nil {
		return
	}
	cluster, err := c.Cluster(context.Background()) // A recovery changes its History.
	if err != nil {
		return
	}
	from := rand.N(tail.End + 1)
	o := op{Kind: kindRead, Filter: filter{Stream: stream}, MaxStaleness: anyStaleness(), Sent: l.now()}
	page, err := c.Read(context.Background(), stream,
		client.ReadOptions{After: cluster.CursorAt(tail.Shard, from), Limit: 5, MaxStaleness: o.MaxStaleness})
	l.finishRead(o, page, from, page.Next, err)
}

func (l *load) readLast(c *client.Client, stream string, n int) (client.Page, error) {
	o := op{Kind: kindRead, Filter: filter{Stream: stream}, MaxStaleness: anyStaleness(), Sent: l.now()}
	page, err := c.ReadLast(context.Background(), stream, n, o.MaxStaleness)
	from := page.Horizon // Fewer than n claims that there are no more.
	if len(page.Events) == n {
		from = page.Events[0].Offset
	}
	l.finishRead(o, page, from, page.End, err)
	return page, err
}

// finishRead records a page that claims to have all that matches in [from, next).
func (l *load) finishRead(o op, page client.Page, from, next uint64, err error) {
	if gap, ok := errors.AsType[*client.GapError](err); ok {
		o.Spans = []span{{Shard: gap.Shard, From: from, Horizon: gap.Next}}
	} else if err == nil {
		o.Spans = []span{{Shard: page.Shard, From: from, Next: next, End: page.End, Horizon: page.Horizon, Staleness: page.Staleness}}
		for _, ev := range page.Events {
			if !strings.Contains(ev.Name, "#") { // The clients register under such names by themselves, for locks and groups.
				o.Entries = append(o.Entries, observedEntry(ev))
			}
		}
	}
	l.finish(o, err)
}

// readBack reads every shard from offset 0, and returns where each ends.
func (l *load) readBack() (map[uint32]uint64, error) {
	ends := map[uint32]uint64{}
	for shard := range uint32(l.cluster.Shards) {
		after := l.cluster.CursorAt(shard, 0)
		for from, more, deadline := uint64(0), true, time.Now().Add(settleLimit); more; {
			o := op{Kind: kindReadBack, Sent: l.now()}
			page, err := l.anyClient().ReadShard(context.Background(), shard, client.ReadOptions{After: after})
			l.finishRead(o, page, from, page.Next, err)
			if gap, ok := errors.AsType[*client.GapError](err); ok {
				from, after = gap.Next, gap.Resume
			} else if err == nil {
				from, after, more, ends[shard] = page.Next, page.Cursor(), page.More, page.End
			}
			if time.Now().After(deadline) {
				return ends, fmt.Errorf("shard %d can't be read past offset %d: %v", shard, from, err)
			}
		}
	}
	return ends, nil
}
