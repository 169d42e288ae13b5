package check

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file checks the promises of long tasks that hold in any run. Those about promptness are in the stories.
//
//	G6  an event's attempt counts its failures, and no others, and it comes again no sooner than its handler asked (160)
//	G7  a member that drains begins no event (158)
//	G8  a death counts against an event only after four members have died with events of its stream (161)

const (
	// unblamedDeaths is how many members die with a stream's events before a death counts as a failure.
	unblamedDeaths = 4
	// failureSavedWithin is how long after a failure a fault may still undo it.
	failureSavedWithin = time.Second
)

// tries is the part of an event's fate that G6 needs.
type tries struct {
	// sentAt is when a node first sent it since it last failed, or 0.
	sentAt time.Duration
	// shown is the count of failures with which it was last taken.
	shown uint32
	last  *failure
}

// A failure is one that the next attempt must count, unless it is excused.
type failure struct {
	by          *Member
	shard       record.ShardID
	at, delay   time.Duration
	mayBeLost   bool
	earlierOnes uint32
}

// blames returns how many deaths of members may have counted as failures of a stream's events.
func (g *generation) blames(stream string) uint32 {
	deaths := uint32(0)
	for _, m := range g.members {
		if m.lease.ended != nil && !m.left && m.wasSent[stream] {
			deaths++
		}
	}
	return deaths - min(deaths, unblamedDeaths)
}

// sentRun notes the events that a node sends to a member.
func (c *consumption) sentRun(seat *api.Subscribe, r *api.Response) {
	g := c.generations[generationName{seat.Filter.Name, seat.Group.Generation}]
	if g == nil || r.Run == nil || r.Run.Kind != api.Run_EVENTS && r.Run.Kind != api.Run_PARKED {
		return
	}
	i := slices.IndexFunc(g.members, func(m *Member) bool { return m.incarnation == seat.Group.Incarnation })
	for _, e := range r.Entries {
		if i >= 0 {
			g.members[i].wasSent[e.Name] = true
		}
		if f := g.fate(c.at(record.ShardID(r.Run.Shard), record.Offset(e.Offset))); f.sentAt == 0 {
			f.sentAt = c.Now()
		}
	}
}

// excuseFailures excuses those of the last moment that match, and forgets the older ones, which stand.
func (c *consumption) excuseFailures(match func(*failure) bool) {
	c.recentFailures = slices.DeleteFunc(c.recentFailures, func(f *failure) bool {
		isRecent := c.Now()-f.at <= failureSavedWithin
		f.mayBeLost = f.mayBeLost || isRecent && match(f)
		return f.mayBeLost || !isRecent
	})
}

// changedEpoch notes that a shard has a new epoch, whose writer may not hear of failures in the last.
func (c *consumption) changedEpoch(shard record.ShardID) {
	c.epochBegan[shard] = c.Now()
	c.excuseFailures(func(f *failure) bool { return f.shard == shard })
}

// Upset notes that the member is ending, is being resumed, or can't run or reach a node, until the given time.
func (m *Member) Upset(until time.Duration) {
	m.upsetUntil = max(m.upsetUntil, until)
	m.excuseFailures(func(f *failure) bool { return f.by == m })
}

// Drained notes that the member has been told to drain.
func (m *Member) Drained() { m.draining = true }

// Began checks the count of failures with which the handler is given the first of some events, after Took.
func (m *Member) Began(kind api.Run_Kind, shard record.ShardID, first *api.Entry, failures uint32) {
	if m.waived {
		return
	}
	if m.draining {
		m.failf("G7", "%v began %v while it was draining", m.lease, first)
	}
	if kind != api.Run_EVENTS {
		return
	}
	e := m.at(shard, record.Offset(first.Offset))
	f := m.group.fate(e)
	if blames := m.group.blames(first.Name); failures > f.failures+blames {
		m.failf("G6", "%v was given %v with %d failures, and it has had %d, and %d deaths that may count", m.lease, e, failures, f.failures, blames)
	}
	if last := f.last; last != nil && !last.mayBeLost {
		const drift = 1000
		if failures <= last.earlierOnes {
			m.failf("G6", "%v was given %v with %d failures, which leaves out that at %v", m.lease, e, failures, last.at)
		}
		if waited := m.Now() - last.at; waited < last.delay-last.delay/drift {
			m.failf("G6", "%v was given %v after %v, and its handler had asked for %v", m.lease, e, waited, last.delay)
		}
	}
	f.shown, f.last = failures, nil
}

// Failed notes the delay that the handler asks for with an event's failure, after Finished.
func (m *Member) Failed(kind api.Run_Kind, shard record.ShardID, failed *api.Entry, delay time.Duration) {
	if m.waived || kind != api.Run_EVENTS {
		return
	}
	f := m.group.fate(m.at(shard, record.Offset(failed.Offset)))
	disturbed := max(m.expiry.calm, m.upsetUntil, m.epochBegan[shard]) >= f.sentAt || m.lease.ended != nil
	f.last = &failure{by: m, shard: shard, at: m.Now(), delay: delay, earlierOnes: f.shown, mayBeLost: disturbed}
	f.sentAt = 0
	m.excuseFailures(func(*failure) bool { return false })
	m.recentFailures = append(m.recentFailures, f.last)
}
