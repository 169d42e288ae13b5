package watch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A slowLog has one stream, and answers each read when it is told to.
type slowLog struct {
	Log
	length  record.Offset
	pending []func()
	read    int
}

var event = record.New(record.Event, "orders", record.Origin{}, false, make([]byte, 400))

func (l *slowLog) Applied() record.Offset   { return l.length }
func (l *slowLog) Staleness() time.Duration { return 0 }

func (l *slowLog) Floors() record.Floors { return nil }

func (l *slowLog) Start(record.Filter) record.Offset { return 0 }

func (l *slowLog) ExpiryHeldFor(record.Filter) api.HoldReason { return "" }

func (l *slowLog) ReadWhile(q record.Query, _ func() bool, done func(record.Page, error)) {
	page := record.Page{Next: q.Start()}
	for ; page.Next < l.length && !page.Full(q); page.Next++ {
		page.Add(record.Entry{Epoch: 1, Offset: page.Next, Record: event})
	}
	l.read += len(page.Entries)
	l.pending = append(l.pending, func() { done(page, nil) })
}

// A subscriber checks what it is sent. Its connection is backlogged until it has read that.
type subscriber struct {
	t      *testing.T
	sub    *Subscription
	next   uint64
	window int
	unread int
}

func (s *subscriber) Backlogged() bool { return s.unread > maxPageBytes }
func (s *subscriber) Congested() bool  { return false }

func (s *subscriber) Send(r *api.Response) {
	if len(r.Entries) > 0 && s.Backlogged() {
		s.t.Fatal("a page was sent to a backlogged connection")
	}
	for _, e := range r.Entries {
		if e.Offset != s.next || s.unread >= s.window {
			s.t.Fatalf("got offset %d, want %d, with %d of %d bytes unread", e.Offset, s.next, s.unread, s.window)
		}
		s.next, s.unread = s.next+1, s.unread+e.Cost()
	}
	if r.Next != s.next {
		s.t.Fatalf("was told to go on from %d, want %d", r.Next, s.next)
	}
}

func TestAHerdSharesItsPages(t *testing.T) {
	rng, log := rand.New(rand.NewPCG(1, 2)), &slowLog{length: 10_000}
	w := newWatches()
	hub := w.NewHub(log)
	herd := make([]*subscriber, 30)
	for i := range herd {
		s := &subscriber{t: t, next: rng.Uint64N(200), window: 64 << (10 + i%5)}
		s.sub, herd[i] = hub.Subscribe(s, 0, 1, record.Filter{Class: record.Stream, Name: "orders"}, new(s.next), s.window), s
	}
	for now := time.Hour; now < time.Hour+time.Second; now += timing.CatchUpStep {
		takeTurn(w, now)
		for _, answer := range log.pending {
			answer()
		}
		log.pending = nil
		for _, s := range herd {
			if rng.IntN(3) == 0 {
				s.sub.Credit(s.unread)
				s.unread = 0
			}
		}
	}
	for i, s := range herd {
		if s.next != uint64(log.length) || !s.sub.live() {
			t.Errorf("subscriber %d got to %d", i, s.next)
		}
	}
	if log.read > 5*int(log.length) {
		t.Errorf("read %d records for a log of %d", log.read, log.length)
	}
}

// catchUpAlone plays one second of a lone watcher that starts 10,000 events behind. It returns
// the reads that this cost, and the steps after which the node wanted to be woken for more.
func catchUpAlone(t *testing.T, reading bool) (reads, wakeUps int) {
	log, w := &slowLog{length: 10_000}, newWatches()
	s := &subscriber{t: t, window: 1 << 30}
	s.sub = w.NewHub(log).Subscribe(s, 0, 1, record.Filter{Class: record.Stream, Name: "orders"}, new(s.next), s.window)
	for now := time.Hour; now < time.Hour+time.Second; now += timing.CatchUpStep {
		if takeTurn(w, now) != 0 {
			wakeUps++
		}
		for _, answer := range log.pending {
			answer()
			reads++
		}
		log.pending = nil
		if reading {
			s.unread = 0
		}
	}
	if reading && s.next != uint64(log.length) {
		t.Fatalf("the watcher got only to %d", s.next)
	}
	return reads, wakeUps
}

func TestAWatcherThatIsFarBehindGetsLargePages(t *testing.T) {
	if reads, _ := catchUpAlone(t, true); reads > 40 {
		t.Errorf("4 MB of events took %d reads", reads)
	}
}

func TestAWatcherThatStopsReadingSoonStopsWakingItsNode(t *testing.T) {
	if _, wakeUps := catchUpAlone(t, false); wakeUps > 2*patience {
		t.Errorf("the node was woken %d times for it", wakeUps)
	}
}
