package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
)

var (
	groupMembers = flag.Int("members", 1000, "for groups, how many members there are")
	groupRate    = flag.Int("rate", 150_000, "for groups, the appends a second")
)

const (
	groupStreams = 10_000
	groupPrefix  = "work/"
	memberTTL    = 5 * time.Second
)

// The phases of a run. An event belongs to the one in which it was due.
const (
	warmUp = iota
	calm
	leaves
	deaths
	failover
	phases
)

// The kinds of wait, from when an append was due until its event is delivered.
const (
	ofWatcher = iota
	ofMember
	// ofSuccessor is that of a stream whose member has gone in this phase.
	ofSuccessor
	kindsOfWait
)

// A groupRun has every event delivered twice: to a watcher of its stream, and to a member of one group.
type groupRun struct {
	*rig
	began   time.Time
	phase   atomic.Int32
	streams []measuredStream
	members []*measuredMember
	// sent counts the appends, and handled those of them that the group has had.
	sent, handled, repeats atomic.Int64
	fail                   context.CancelCauseFunc
}

type measuredStream struct {
	name string
	// sent belongs to the stream's one appender.
	sent uint64

	mu      sync.Mutex
	handled uint64
	member  *measuredMember
	movedIn int
	waits   [phases][kindsOfWait][]time.Duration
}

type measuredMember struct {
	leave  context.CancelFunc
	client *client.Client
	gone   atomic.Bool
}

func groups(ctx context.Context) error {
	rig, err := startRig(ctx, 5, 256)
	if err != nil {
		return err
	}
	defer rig.close()
	r := &groupRun{rig: rig, began: time.Now(), streams: make([]measuredStream, groupStreams)}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	for i := range r.streams {
		r.streams[i].name = fmt.Sprint(groupPrefix, i)
	}
	if err := r.startConsumers(ctx); err != nil {
		return err
	}
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	r.startAppenders(load)

	few := max(len(r.members)/100, 1)
	r.play(warmUp, 3*time.Second, func() {})
	cores := r.play(calm, 8*time.Second, func() {})
	r.play(leaves, 2*time.Second, func() { dismiss(r.members[:few], func(m *measuredMember) { m.leave() }) })
	r.play(deaths, memberTTL+3*time.Second, func() { dismiss(r.members[few:2*few], func(m *measuredMember) { m.client.Close() }) })
	r.play(failover, 3*time.Second, r.cluster.Node(1).Kill)
	stopLoad()
	for end := time.Now().Add(30 * time.Second); r.handled.Load() < r.sent.Load() && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
	}

	r.report()
	log.Printf("%d members: %d of %d events handled in order, %d of them twice; calm servers took %.1f cores",
		len(r.members), r.handled.Load(), r.sent.Load(), r.repeats.Load(), cores)
	if ctx.Err() == nil && r.handled.Load() < r.sent.Load() {
		return fmt.Errorf("%d events were not handled", r.sent.Load()-r.handled.Load())
	}
	return context.Cause(ctx)
}

func dismiss(members []*measuredMember, how func(*measuredMember)) {
	for _, m := range members {
		m.gone.Store(true)
		how(m)
	}
}

// play runs a phase, and returns the cores that the servers took.
func (r *groupRun) play(phase int32, length time.Duration, begin func()) float64 {
	before := r.cluster.Usage()
	r.phase.Store(phase)
	time.Sleep(length / 10) // So that the last phase's events are through.
	begin()
	time.Sleep(length - length/10)
	return (r.cluster.Usage().CPU - before.CPU).Seconds() / length.Seconds()
}

// connect returns a client that lasts as long as the process.
func (r *groupRun) connect() *client.Client {
	c, err := client.New(client.Config{Addrs: r.cluster.Addrs()})
	if err != nil {
		panic(err) // The rig's client has the same settings.
	}
	return c
}

func (r *groupRun) startConsumers(ctx context.Context) error {
	if err := r.client.CreateGroup(ctx, client.Group{Name: "workers", Streams: groupPrefix}, client.Start{}); err != nil {
		return err
	}
	var starting errgroup.Group
	starting.SetLimit(32)
	for i := range *groupMembers {
		m := new(measuredMember)
		r.members = append(r.members, m)
		starting.Go(func() error {
			r.startMember(ctx, m)
			for c := r.connect(); i < groupStreams; i += *groupMembers {
				w, err := c.WatchStream(ctx, r.streams[i].name, client.WatchOptions{})
				if err != nil {
					return err
				}
				go r.watch(ctx, w)
			}
			return nil
		})
	}
	return starting.Wait()
}

func (r *groupRun) startMember(ctx context.Context, m *measuredMember) {
	ctx, m.leave = context.WithCancel(ctx)
	m.client = r.connect()
	go func() {
		handle := func(_ context.Context, e client.Event) error { r.handle(m, e); return nil }
		if err := m.client.Consume(ctx, "workers", groupPrefix, client.ConsumeOptions{TTL: memberTTL}, handle); err != nil && !m.gone.Load() {
			r.fail(err)
		}
	}()
}

// A stamp begins each payload.
type stamp struct {
	stream, phase int
	number        uint64
	due           time.Duration
}

func (s stamp) put(payload []byte) {
	for i, field := range [...]uint64{uint64(s.stream), uint64(s.phase), s.number, uint64(s.due)} {
		binary.LittleEndian.PutUint64(payload[8*i:], field)
	}
}

func stampOf(e client.Event) stamp {
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(e.Data[8*i:]) }
	return stamp{int(field(0)), int(field(1)), field(2), time.Duration(field(3))}
}

func (r *groupRun) watch(ctx context.Context, w *client.Watcher) {
	for {
		e, err := w.Next(ctx)
		if err != nil {
			return
		}
		if e.Type == client.Appended {
			at := stampOf(e)
			s := &r.streams[at.stream]
			s.mu.Lock()
			r.noteWait(at, ofWatcher)
			s.mu.Unlock()
		}
	}
}

func (r *groupRun) noteWait(at stamp, kind int) {
	waits := &r.streams[at.stream].waits[at.phase][kind]
	*waits = append(*waits, time.Since(r.began)-at.due)
}

func (r *groupRun) handle(m *measuredMember, e client.Event) {
	at := stampOf(e)
	s := &r.streams[at.stream]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.member != nil && s.member.gone.Load() {
		s.movedIn = int(r.phase.Load())
	}
	switch s.member = m; {
	case at.number < s.handled:
		r.repeats.Add(1)
		return
	case at.number > s.handled:
		r.fail(fmt.Errorf("event %d of %s came in place of event %d", at.number, s.name, s.handled))
	case at.phase > calm && s.movedIn == at.phase:
		r.noteWait(at, ofSuccessor)
	default:
		r.noteWait(at, ofMember)
	}
	s.handled++
	r.handled.Add(1)
}

func (r *groupRun) report() {
	for phase := calm; phase < phases; phase++ {
		for kind, whose := range [kindsOfWait]string{"watchers", "members", "streams that moved"} {
			var waits []time.Duration
			for i := range r.streams {
				r.streams[i].mu.Lock()
				waits = append(waits, r.streams[i].waits[phase][kind]...)
				r.streams[i].mu.Unlock()
			}
			if len(waits) > 0 {
				printWaits([phases]string{"", "calm", "some leave", "some die", "a node is killed"}[phase]+", "+whose, waits)
			}
		}
	}
}
