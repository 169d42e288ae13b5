package watch

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Conn is the connection that a subscription's answers go to.
type Conn interface {
	// Send never blocks. Responses and what they point to are never modified.
	Send(*api.Response)
	// Backlogged is true while more than a page or so is unsent, which holds back
	// catching up. Congested is true while so much is that live ones must pause too.
	Backlogged() bool
	Congested() bool
}

// A Suspender is a Conn that at times must get no records at all. Its subscriptions then
// fall behind, and it must stay Backlogged for as long.
type Suspender interface{ Suspended() bool }

// Options are for a subscription to some state.
type Options struct {
	// SendPaged sends its snapshots. Without it, each is one answer.
	SendPaged func(*Transfer)
	// Subset, if set, is all of the state that it follows.
	Subset Subset
}

// A Subscription has been sent every matching record before its cursor, and none after.
type Subscription struct {
	Options
	hub  *Hub
	conn Conn
	// unbatched is set by Unbatch.
	unbatched bool
	// suspender is conn, if that is one.
	suspender Suspender
	payer     *payer
	id        uint64
	filter    record.Filter
	credit    *allowance
	// preface is set from TakeOver until announce.
	preface *api.Takeover
	// freePages is how many more it may be sent without waiting for the budget. See standby.go.
	freePages int

	// audience is nil while the subscription is behind, and next is then its cursor.
	audience *audience
	next     record.Offset
	// excused is what had been removed at its last resync, or nil.
	excused    *record.Removal
	resyncedAt record.Offset
	// purgedAtResync is how far the map then let trims be purged.
	purgedAtResync record.Offset
	thinnedBelow   record.Offset
	// strays has, by stream, the end of the stubs that a resync has covered though the state knows of no trim for them.
	strays map[string]record.Offset
	// lookouts is by namespace. See removed.go.
	lookouts map[string]lookout
	// generation is its hub's when it began.
	generation int
	// lastPage is the cost of the last page that it was sent, and passedOver how
	// often its connection has been backlogged since.
	lastPage, passedOver int
	// batch is what it has been offered since the last flush.
	// It begins in fewEntries, and batchBytes is about its size.
	batch      []*flat.Entry
	fewEntries [4]*flat.Entry
	batchBytes int
	held       latency.Held
	// offered is set while it is in Watches.offered, and sentAt is when its last batch left there.
	offered bool
	sentAt  time.Duration
	// scheduled is set while it waits for credit or a read, or is being read for.
	scheduled bool
	ended     bool
	// transferring is set while its snapshot is being sent. It gets nothing else meanwhile, not even marks.
	transferring bool
	// inAll is its position in the hub's list of all subscriptions, and inAudience in its audience.
	inAll, inAudience int
}

// Subscribe starts a subscription at from, or now if from is nil. The shard's
// staleness must be known, and from must not be ahead of it. tenant is that of the
// subscriber's token. A conn that is a Part brings its bundle's credit.
func (h *Hub) Subscribe(conn Conn, tenant access.Tenant, id uint64, filter record.Filter, from *uint64, credit int) *Subscription {
	sub := h.Add(conn, tenant, id, filter, credit)
	sub.Start(from)
	return sub
}

// Start begins a subscription that has just been added, as Subscribe describes.
func (s *Subscription) Start(from *uint64) {
	h, missed := s.hub, s.next
	if from != nil && h.log.PastSkipped(record.Offset(*from)) < s.next {
		missed = h.skipUnmatched(s.filter, record.Offset(*from))
	}
	switch {
	case s.Subset != nil:
		s.sendSubset(true)
	case from != nil && s.hasState() && h.log.Diverged(record.Offset(*from)):
		s.resync(s.next)
	case missed < s.next:
		s.next = missed
		s.Mark()
		h.watches.schedule(s)
	case from == nil && s.hasState():
		s.restart(api.Restart_RESTART_FIRST, s.next)
	default:
		s.goLive()
		s.Mark()
	}
}

// Resync is Start for a subscriber whose cursor is of no use. It is told to resync, and goes on at next.
func (s *Subscription) Resync(next record.Offset) {
	s.resync(next)
	s.hub.watches.schedule(s)
}

// Add returns a subscription whose Options the caller may set. It must then call Start or Resync.
func (h *Hub) Add(conn Conn, tenant access.Tenant, id uint64, filter record.Filter, credit int) *Subscription {
	sub := &Subscription{hub: h, conn: conn, payer: h.watches.join(tenant), id: id, filter: filter, next: h.log.Applied()}
	if part, ok := conn.(*Part); ok {
		part.sub, sub.credit, conn = sub, &part.bundle.credit, part.Conn
	} else {
		sub.credit = &allowance{left: credit}
	}
	sub.suspender, _ = conn.(Suspender)
	sub.generation, h.subscribed = h.generation, true
	h.all.add(sub, &sub.inAll)
	h.alike[filter]++
	h.watches.count++
	return sub
}

// hasState reports whether the subscriber keeps a copy of some state, which begins with a snapshot.
func (s *Subscription) hasState() bool { return s.filter.Class != record.All && !s.ofEvents() }

func (s *Subscription) ofEvents() bool {
	return s.filter.Class == record.Stream || s.filter.Class == record.Streams
}

// goLive is for a subscription whose cursor is where the shard is applied to.
func (s *Subscription) goLive() {
	s.hub.Publish() // Its audience may have matches from before that cursor.
	s.excused, s.strays, s.lookouts = nil, nil, nil
	s.freePages = 0
	s.audience, s.hub.live.next = s.hub.live.audienceOf(s), s.next
	s.audience.add(s, &s.inAudience)
}

func (s *Subscription) live() bool { return s.audience != nil }

// cursor returns the offset before which it has been offered or sent every matching record.
func (s *Subscription) cursor() record.Offset {
	switch a := s.audience; {
	case a == nil:
		return s.next
	case a.dropped:
		return max(a.missed, s.next) // It may have been offered the record that others missed.
	default:
		return a.index.next
	}
}

func (s *Subscription) leaveAudience() {
	a := s.audience
	s.next, s.audience = s.cursor(), nil
	if a.remove(s.inAudience); a.len() == 0 {
		a.drop(s.next)
	}
}

// fallBehindIfStranded is for one that counts as live, but may no longer be offered records.
func (s *Subscription) fallBehindIfStranded() {
	if a := s.audience; a != nil && (a.dropped || a.index != s.hub.live) {
		s.fallBehind()
	}
}

func (s *Subscription) fallBehind() { s.fallBehindAt(s.cursor()) }

// fallBehindAt leaves the records from next on to be read from the log.
func (s *Subscription) fallBehindAt(next record.Offset) {
	s.announce()
	s.leaveAudience()
	s.next = next
	s.flushTo(next)
	s.hub.watches.schedule(s)
}

func (s *Subscription) offer(e published) {
	if s.Subset != nil {
		s.offerToSubset(e)
		return
	}
	if s.credit.left <= 0 || !s.offered && s.suspender != nil && s.suspender.Suspended() || !s.payer.spend(s) {
		s.fallBehindAt(e.Offset)
		return
	}
	if !s.offered {
		s.offered = true
		s.hub.watches.offered = append(s.hub.watches.offered, s)
	}
	if s.batch == nil {
		s.batch = s.fewEntries[:0]
	}
	if len(s.batch) == 0 && !s.unbatched {
		s.held = s.hub.watches.Latency.Hold()
	}
	s.batch, s.next = append(s.batch, e.Entry), e.Offset+1
	s.batchBytes += e.cost
	if s.credit.left -= e.cost; s.credit.left <= 0 || s.conn.Congested() {
		s.hub.watches.tally(coverage.WatcherPaused)
		s.fallBehind()
	}
}

// Unbatch has each turn's records sent in that turn. It is for a subscriber inside the node, whose messages cost nothing.
func (s *Subscription) Unbatch() { s.unbatched = true }

func (s *Subscription) flush() { s.flushTo(s.cursor()) }

// keptBatch is the most entries that a subscription keeps room for between batches.
const keptBatch = 64

func (s *Subscription) flushTo(next record.Offset) {
	if len(s.batch) == 0 {
		return
	}
	s.announce()
	if s.held.Sampled() {
		s.hub.watches.Latency.Sent(s.held, s.batch[0].Record.Fields().Time())
	}
	slabs, entries, bytes := &s.hub.watches.Slabs, s.batch, s.batchBytes
	if s.batchBytes = 0; cap(s.batch) > keptBatch {
		s.batch = nil
	} else {
		entries = append(slabs.Lists.Take(len(s.batch))[:0], s.batch...)
		clear(s.batch)
		s.batch = s.batch[:0]
	}
	clear(s.fewEntries[:])
	sendFlat(s.conn, slabs.Deliveries.New(flat.Delivery{ID: s.id, Next: uint64(next), Entries: entries}), bytes)
}

func sendFlat(to Conn, d *flat.Delivery, bytes int) {
	switch conn := to.(type) {
	case *Part:
		conn.deliver(d, bytes)
	case flat.Conn:
		conn.SendFlat(d, bytes)
	default:
		to.Send(d.Response())
	}
}

// Mark sends a progress mark.
func (s *Subscription) Mark() {
	if s.over() || s.transferring {
		return
	}
	s.settle()
	s.announce()
	s.conn.Send(s.position())
}

// settle sends what it has been offered, so that its cursor can be told.
func (s *Subscription) settle() {
	s.fallBehindIfStranded()
	s.flush()
}

// standing returns how stale a view from its cursor is, and why that may list the dead.
func (s *Subscription) standing() (stalenessUs uint64, held api.HoldReason) {
	if !s.live() {
		return api.UnknownStaleness, ""
	}
	if !s.ofEvents() {
		held = s.hub.log.ExpiryHeldFor(s.filter)
	}
	return api.Micros(s.hub.log.Staleness()), held
}

// position returns an answer with the cursor, and how stale a view from there is.
func (s *Subscription) position() *api.Response {
	staleness, held := s.standing()
	answer := &api.Response{Id: s.id, Next: uint64(s.cursor()), StalenessUs: staleness}
	answer.SetExpiryHeld(held)
	return answer
}

// Ended reports whether the subscription is over.
func (s *Subscription) Ended() bool { return s.ended }

// over reports whether it has ended, or only waits to be told so.
func (s *Subscription) over() bool { return s.ended || s.generation != s.hub.generation }

// Cancel ends the subscription without a word.
func (s *Subscription) Cancel() {
	if s.ended {
		return
	}
	if s.live() {
		s.leaveAudience()
	}
	s.ended, s.batch = true, nil
	clear(s.fewEntries[:])
	s.hub.all.remove(s.inAll)
	if s.hub.alike[s.filter]--; s.hub.alike[s.filter] == 0 {
		delete(s.hub.alike, s.filter)
	}
	s.hub.watches.count--
	s.hub.watches.leave(s.payer)
}

func (s *Subscription) end(why *api.Response) {
	s.flush()
	s.Cancel()
	why.Id = s.id
	s.conn.Send(why)
}
