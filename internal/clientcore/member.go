package clientcore

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// MemberConfig describes a member of a consumer group that has been registered.
type MemberConfig struct {
	Group string
	// Ref has the group's generation and streams, and the member's incarnation.
	Ref   *api.GroupRef
	Lease *Lease
	// Window bounds the Cost of what each node sends ahead of the handling.
	Window int
	// OnHeld, if set, is told of each change in that Cost. A node's last event may exceed the window.
	OnHeld func(change int)
	// Budget bounds the Cost of the batches in hand that take no room in a window. See budget.go.
	Budget int
	// Relays says that the driver passes its batches on, and then calls Relayed.
	Relays bool
}

// A Member gets its share of a group's events. It has a seat at every node (seat.go), and
// lets its driver take one batch of each stream at a time (runs.go, batches.go).
type Member struct {
	slot
	s       *Session
	config  MemberConfig
	history uint64
	// notify says that Take or Err may have something new.
	notify func()
	err    error

	seats []*seat
	// epochs has the latest epoch of each shard that it has heard from. It ignores the writers of earlier ones.
	epochs  map[uint32]uint64
	streams map[string]*memberStream
	// ready has the streams whose next events can be taken, and inHand those that have been.
	ready  []*memberStream
	inHand roster[*Batch]
	// barriers have yet to be answered.
	barriers []barrier
	acking   timer
	// suspects has the streams in quarantine that have had their turn in ready, in that order.
	suspects []suspectRun
	slots
	handBudget

	// left has those to call when it has finished leaving.
	leaving bool
	left    []func()
	leaveBy timer
}

// Join starts a member. The driver must call End when the lease ends, and Take again when that is no longer at risk.
func (s *Session) Join(config MemberConfig, notify func()) *Member {
	config.Window = min(config.Window, maxWindow)
	m := &Member{s: s, config: config, history: s.History(), notify: notify, epochs: map[uint32]uint64{}, streams: map[string]*memberStream{}}
	m.acking.fire, m.leaveBy.fire = m.sendAcks, func() { m.End(ErrClosed) }
	m.looking.fire = m.lookAtSlots
	s.groupMembers.add(m)
	s.armSweep()
	m.findNodes()
	return m
}

// Err returns why the member has ended, or nil. ErrConflict means that its generation of the group has.
func (m *Member) Err() error { return m.err }

// End ends the member at once. What it has handled and not yet acknowledged may be delivered again.
func (m *Member) End(cause error) {
	if m.err != nil {
		return
	}
	m.err = cause
	for _, seat := range m.seats {
		seat.close()
	}
	m.s.timers.stop(&m.acking)
	m.s.timers.stop(&m.leaveBy)
	m.s.timers.stop(&m.looking)
	m.s.groupMembers.remove(m)
	m.notify()
	m.continueLeaving()
}

// Leave drains the member. Once the batches in hand are done and all that it has handled is
// committed, it ends the member and calls left. The driver should then deregister it.
func (m *Member) Leave(left func()) {
	m.Drain()
	m.leaving, m.left = true, append(m.left, left)
	m.continueLeaving()
}

func (m *Member) continueLeaving() {
	if !m.leaving || len(m.inHand.items) > 0 {
		return
	}
	if m.err != nil {
		for ; len(m.left) > 0; m.left = m.left[1:] {
			m.left[0]()
		}
		return
	}
	if !m.leaveBy.armed {
		m.s.timers.set(&m.leaveBy, m.s.world.Now()+timing.LongestLeave)
		for _, seat := range m.seats {
			if seat.saving = seat.steerable(); seat.saving {
				seat.say(&api.RunAck{Kind: api.RunAck_LEAVING})
			}
		}
		m.ackSoon()
	}
	if !slices.ContainsFunc(m.seats, (*seat).delaysLeave) && !m.awaitsCommit() {
		m.s.timers.set(&m.leaveBy, m.s.world.Now())
	}
}

// findNodes gives the member a seat at each node that has a replica, so that it is there before any failover.
func (m *Member) findNodes() {
	for _, seat := range m.seats {
		seat.needed, seat.writes = false, false
	}
	for i := range m.s.shards {
		for place, n := range m.s.shards[i].replicas {
			seat := m.seatAt(n)
			seat.needed, seat.writes = true, seat.writes || place == 0
		}
	}
	m.seats = slices.DeleteFunc(m.seats, func(seat *seat) bool {
		if !seat.needed {
			seat.close()
		}
		return !seat.needed
	})
	m.resume()
}

func (m *Member) seatAt(n *node) *seat {
	for _, seat := range m.seats {
		if seat.at == n {
			return seat
		}
	}
	seat := &seat{m: m, at: n}
	seat.owner, seat.rest.fire, m.seats = seat, seat.resume, append(m.seats, seat)
	return seat
}

func (m *Member) ackSoon() {
	if !m.acking.armed {
		m.s.timers.set(&m.acking, m.s.world.Now()+timing.AckDelay)
	}
}

func (m *Member) sendAcks() {
	for _, seat := range m.seats {
		seat.flush()
	}
	if m.leaveBy.armed { // A shard's writer may have changed.
		for _, seat := range m.seats {
			seat.askAbout((*memberStream).awaitsCommit)
		}
		m.ackSoon()
	}
}

func (m *Member) resume() {
	for _, seat := range m.seats {
		seat.resume()
	}
	m.continueLeaving()
}

func (m *Member) linkLost(l *link) {
	for _, seat := range m.seats {
		if seat.link == l {
			seat.detach()
		}
	}
	m.continueLeaving()
}

func (m *Member) redirect() {
	for _, seat := range m.seats {
		// A member that leaves gives up a seat's acknowledgements only if it will learn whether they were committed.
		if seat.stuck() && (!seat.saving || m.learnsOfCommits()) || seat.needlessDetour() && !seat.saving {
			seat.close()
		}
	}
	m.resume()
}

func (m *Member) waitsFor(n *node) bool {
	return slices.ContainsFunc(m.seats, func(seat *seat) bool { return seat.at == n && seat.writes && !seat.link.healthy() })
}

func (m *Member) end(cause error) { m.End(cause) }

func (m *Member) sweep() {
	for _, seat := range m.seats {
		seat.sweep()
	}
	m.admitSuspects() // One may have been waiting behind a run that has ended with its seat or its epoch.
	m.forgetIdleStreams()
}

// Remembered returns how many streams the member keeps in memory.
func (m *Member) Remembered() int { return len(m.streams) }
