package dispatch

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// feedCredit bounds the events that a dispatcher holds while its window is full.
const feedCredit = 128 << 10

// A dispatcher serves one generation of a group, in one epoch of a shard. It is the watch.Conn of its own feed.
type dispatcher struct {
	groups            *Groups
	group             *group
	shard             *Shard
	generation, epoch uint64
	closed            bool

	// feed brings the group's events, which wait in inbox. Those below scanned are in backlogs, or acknowledged.
	feed    *watch.Subscription
	inbox   []*api.Response
	scanned record.Offset
	// removedBefore is what was gone before the group, or nil. See start.go.
	removedBefore *record.Removal
	// feedGap is the number of the last gap that the feed has met.
	feedGap uint64
	// fed is set while it is in Groups.fed, and restless if it is then to wake all its streams.
	fed, restless bool
	// pausedWith is how many streams it had when it ended its feed, or 0. See idle.go.
	pausedWith int

	// streams has those with anything to deliver or in a member's hands, and list has them in a repeatable order.
	streams map[string]*stream
	list    []*stream
	// dormant has the names of the saved backlogs that are no streams yet, in order. See dormant.go.
	dormant []string
	// recapped is stream.recapped, for events that the feed has yet to bring.
	recapped map[string]record.Offset
	// furthestRecap is the highest offset that it has had.
	furthestRecap record.Offset
	// resting has those that wait for a time.
	resting []*stream
	// horizon and floors are the shard's, when the streams were last held against them.
	horizon record.Offset
	floors  record.Floors

	// countedLag is for the status, while there are many streams. See summary.go.
	countedLag *api.GroupLag
	countLagAt time.Duration
	// awaitsTally is set while it is in Groups.untallied. tallied is the index of the last stream that had one.
	awaitsTally bool
	tallied     int

	// admitted is the committed Roster, and settled is as in groups.Marks.
	admitted, settled uint64
	// earlyFailures has, by stream, recapped failures of events that the feed has yet to bring.
	earlyFailures map[string]*api.RunAck
	// lent has the streams with loans, and some whose loans have ended.
	lent []*stream
	departures
	barriers
	saving
}

// startDispatcher needs progress that is committed.
func (s *Shard) startDispatcher(g *group, p *groups.Progress) {
	d := &dispatcher{
		groups: s.groups, group: g, shard: s, generation: p.Generation, epoch: uint64(s.log.Epoch()), scanned: p.Next,
		streams: map[string]*stream{}, admitted: p.Roster, settled: p.Settled, barriers: barriers{inherited: p.Roster, asked: map[*member]*Seat{}},
	}
	d.gaps, d.committedGaps, d.recapped = p.Gaps, p.Gaps, map[string]record.Offset{}
	d.removedBefore = g.takeStart(s)
	if s.byGroup == nil {
		s.byGroup = map[string]*dispatcher{}
	}
	s.byGroup[g.name], g.dispatchers = d, append(g.dispatchers, d)
	d.departures = departures{departedAt: g.departedAt, unknown: g.departedAt > p.Roster}
	d.dormant = slices.AppendSeq(slices.Collect(maps.Keys(p.Backlogs)), maps.Keys(p.Loans))
	slices.Sort(d.dormant)
	d.dormant = slices.Compact(d.dormant)
	d.loadDormant(len(d.dormant))
	d.noteParked(&groups.Change{Parked: p.ParkedInOrder()})
	if s.log.Diverged(p.Next) { // Some of its progress may be among the records that were lost.
		d.noteGap(p.Next)
	}
	d.wakeAll()
	d.subscribe()
}

func (d *dispatcher) subscribe() {
	g := d.group.definition
	d.feed = d.shard.hub.Add(d, access.Tenant(g.Tenant), 0, record.Filter{Class: record.Streams, Name: g.Streams}, feedCredit)
	if d.removedBefore != nil {
		d.feed.Excuse(d.removedBefore)
	}
	d.feed.Start(new(uint64(d.scanned)))
	d.feed.Unbatch()
	d.pausedWith = 0
}

func (d *dispatcher) close() {
	d.closed, d.inbox, d.dormant = true, nil, nil
	d.feed.Cancel()
	d.cancelTally()
	d.group.track(-len(d.list))
	for _, s := range d.list {
		s.endRun()
		s.dropCache()
		s.stopMoving()
	}
	for ; len(d.waiters) > 0; d.waiters = d.waiters[1:] {
		d.waiters[0].done()
	}
	delete(d.shard.byGroup, d.group.name)
	d.group.dispatchers = slices.DeleteFunc(d.group.dispatchers, func(other *dispatcher) bool { return other == d })
}

// Send implements watch.Conn. It may be called while a record is being applied, so it leaves the work to Flush.
func (d *dispatcher) Send(r *api.Response) {
	if r.Code == api.Code_OK { // The next of any other is beyond records that may yet be found.
		d.inbox = append(d.inbox, r)
		d.schedule()
	}
}

// Backlogged implements watch.Conn.
func (d *dispatcher) Backlogged() bool { return false }

// Congested implements watch.Conn.
func (d *dispatcher) Congested() bool { return false }

func (d *dispatcher) schedule() {
	if !d.fed {
		d.fed, d.groups.fed = true, append(d.groups.fed, d)
	}
}

// wakeAll has each stream look again at who should have it.
func (d *dispatcher) wakeAll() {
	d.restless = true
	d.schedule()
}

// digest adds new events to their streams, for as long as the window has room.
func (d *dispatcher) digest() {
	if d.fed = false; d.restless {
		d.restless = false
		for _, s := range d.list {
			s.wake()
		}
		if d.pausedWith > 0 && !d.closed {
			d.catchUp()
		}
	}
	d.loadMore()
	for len(d.inbox) > 0 {
		r := d.inbox[0]
		for ; len(r.Entries) > 0; r.Entries = r.Entries[1:] {
			e := r.Entries[0]
			if d.exceedsShare() && d.streams[e.Name] == nil {
				d.pause(record.Offset(e.Offset))
				return
			}
			if d.full() && d.streams[e.Name] == nil {
				return
			}
			if !e.IsBefore(d.group.definition.GetNotBeforeMs()) {
				d.stream(e.Name).add(e)
			}
			d.scanned = record.Offset(e.Offset + 1)
			d.feed.Credit(e.Cost())
		}
		if d.scanned = record.Offset(r.Next); r.Restart == api.Restart_RESTART_RESYNC {
			d.noteGap(max(d.scanned, d.feed.ThinnedBelow()))
			d.feedGap = d.gaps
		}
		shift(&d.inbox)
	}
}

// full reports whether the window has no room. That is twice as wide on the way to a recap, which can't be committed before the
// feed has reached it. An earlier writer got so far by acknowledgements that are lost, and their member may be dead.
func (d *dispatcher) full() bool {
	window := d.groups.Window
	if d.scanned < d.furthestRecap {
		window *= 2 // The backlogs of many more would not fit one record.
	}
	return len(d.list)+len(d.dormant) >= window
}

// stream returns the stream with a name, which it adds if need be.
func (d *dispatcher) stream(name string) *stream {
	s := d.streams[name]
	if s == nil {
		name = strings.Clone(name) // It may point into a batch of records.
		s = &stream{d: d, Backlog: groups.Backlog{Stream: name}, hash: xxhash.Sum64String(name), index: len(d.list), recapped: d.recapped[name]}
		d.streams[name], d.list = s, append(d.list, s)
		d.group.track(1)
		s.takeDormant()
	}
	return s
}

func (d *dispatcher) remove(s *stream) {
	last := len(d.list) - 1
	d.list[s.index], d.list[last].index = d.list[last], s.index
	d.list[last], d.list = nil, d.list[:last]
	delete(d.streams, s.Stream)
	d.group.track(-1)
	s.stopMoving()
	if s.removed = true; len(d.inbox)+len(d.dormant) > 0 {
		d.schedule()
	}
}

func (d *dispatcher) newRun(kind api.Run_Kind) *api.Run {
	return &api.Run{Kind: kind, Shard: uint32(d.shard.id), Epoch: d.epoch, Confirms: true}
}

func (d *dispatcher) sweep(now time.Duration) {
	if len(d.dormant) > 0 && d.hasRoom() {
		d.schedule()
	}
	d.catchUp()
	if d.scanned >= d.shard.log.Applied() {
		d.removedBefore = nil // It has a copy of all trims.
	}
	d.sweepDisks()
	d.sweepResting(now)
	if horizon := min(d.shard.log.Horizon(), d.scanned); horizon > d.horizon {
		d.loadExpired()
		d.horizon = horizon
		for _, s := range d.list {
			s.skipTo(horizon)
		}
	}
	if floors := d.shard.log.Floors(); !slices.Equal(floors, d.floors) {
		d.loadExpired()
		d.floors = floors
		for _, s := range d.list {
			floor := floors.Of([]byte(s.Stream))
			if s.unread < floor {
				s.recount()
			}
			if offset, _, last := s.next(); offset < floor {
				last.checkAt = now
			}
		}
	}
	if d.full() {
		d.groups.Count(coverage.GroupWindowFull)
	}
	d.sweepLag(now)
	d.sweepRecaps()
	d.sweepLoans(now)
	d.settle()
	if d.refused {
		d.refused = false
		d.wakeAll()
	}
	if d.saveIsDue(now) {
		d.save()
	}
}

// catchUp learns how far the feed has got among the records that aren't the group's. A feed
// ends at a loss that nobody has accepted, and is then tried again.
func (d *dispatcher) catchUp() {
	switch {
	case len(d.inbox) > 0, d.paused():
	case d.feed.Ended():
		d.subscribe()
	case d.scanned < d.shard.log.Applied():
		d.feed.Mark()
	}
}

func (d *dispatcher) lag() *api.GroupLag {
	d.catchUp()
	d.digest()
	return d.countLag()
}

// countLag changes nothing, so it may leave events as unread records.
func (d *dispatcher) countLag() *api.GroupLag {
	lag := &api.GroupLag{UnreadRecords: d.shard.recordsFrom(d.scanned), Gaps: d.gaps}
	now := d.groups.TimeOfDay()
	for b, s := range d.backlogs {
		if b.Count > 0 || s.retriesParked() {
			d.addLag(lag, b, s, now)
		}
	}
	for key := range d.progress().Parked {
		if key.Stream != groups.NoticeStream {
			lag.Parked++
		}
	}
	if d.full() || (d.paused() || len(d.dormant) > 0) && !d.group.idle() {
		lag.FullWindows = 1
	}
	if d.noRoom {
		lag.FullShards = 1
	}
	return lag
}
