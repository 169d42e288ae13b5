package timers

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A timer that is due may have to wait for its namespace or its tenant. So the writer sorts the due timers into a
// line for each of those, and the lines take turns. A million that wait then cost nothing, and hold up no other line.

const (
	// weightBytes is how much of an event counts as one more towards a limit on firing.
	weightBytes = 512
	// mostFiring bounds the weight of a shard's uncommitted events, which would otherwise fill the memory that appends need.
	mostFiring = 2048
	// mostStale is how many timers that have ended the lines may have, beyond as many as are pending.
	mostStale = 1024
	// jitterMs is how far the time may go back before the lines are made anew. Until then their first timers just wait.
	jitterMs = 1000
)

// A Log takes the events of a shard's timers.
type Log interface {
	// NamespaceOf returns the prefix of a stream's namespace.
	NamespaceOf(stream string) string
	// Fire appends a timer's event, or says why it must wait.
	Fire(Timer) (_ record.Offset, reason string)
}

// dueTimers has the writer's lines. With the zero value it begins again at the earliest timer.
type dueTimers struct {
	// Every timer up to reached has joined a line, or is among the behind, which were set afterwards.
	reached place
	behind  []place
	lines   []*line
	byOwner map[owner]*line
	// inLine counts the lines' places, of which some may have ended since.
	inLine int
	// nowMs is the time that LineUp was last given.
	nowMs int64
}

type owner struct {
	namespace string
	tenant    access.Tenant
}

type line struct {
	owner
	places []place
	// reason says why its first timer could not fire, which is tried again at retryAt.
	reason  string
	retryAt time.Duration
}

// noteSet follows a timer's addition to the table. Replacements must not make the lines grow without bound while they wait.
func (m *Machine) noteSet(p place) {
	switch d := &m.due; {
	case d.inLine+len(d.behind) > 2*m.Len()+mostStale:
		*d = dueTimers{}
	case p <= d.reached:
		d.behind = append(d.behind, p)
	}
}

// at returns the timer that has a place, or "" if that has ended or moved.
func (m *Machine) at(p place) entry {
	if e := m.find(p.key()); e != "" && e.decode().AtMs == timeOf(p) {
		return e
	}
	return ""
}

func (m *Machine) join(p place, log Log) {
	e := m.at(p)
	if e == "" {
		return
	}
	d, t := &m.due, e.decode()
	o := owner{log.NamespaceOf(t.Stream), t.Tenant}
	l := d.byOwner[o]
	if l == nil {
		if d.byOwner == nil {
			d.byOwner = map[owner]*line{}
		}
		l = &line{owner: o}
		d.byOwner[o] = l
		d.lines = append(d.lines, l)
	}
	l.places = append(l.places, p)
	d.inLine++
}

// LineUp puts the timers whose time is at most unixMs in line, up to a number of them, and returns how many it has.
func (m *Machine) LineUp(unixMs int64, most int, log Log) (joined int) {
	d := &m.due
	if unixMs < timeOf(d.reached)-jitterMs { // The clocks have gone back.
		*d = dueTimers{}
	}
	d.nowMs = unixMs
	for _, p := range d.behind {
		m.join(p, log)
	}
	d.behind = nil
	for p := range m.byTime.from(string(d.reached)) {
		if timeOf(p) > unixMs || joined >= most {
			break
		}
		if string(p) != string(d.reached) {
			d.reached = place(p)
			m.join(d.reached, log)
			joined++
		}
	}
	return joined
}

// Fire offers the timers in line to the log, up to about some weight, and returns what it has used of that.
// LineUp must have been called just before.
func (m *Machine) Fire(now time.Duration, most int, log Log) (used int) {
	d := &m.due
	for turns := len(d.lines); turns > 0 && used < most && m.proposals.firing < mostFiring; turns-- {
		l := d.lines[0]
		d.lines = d.lines[1:]
		if now >= l.retryAt {
			used += m.fireLine(l, now, max((most-used)/turns, 1), log)
		}
		if len(l.places) > 0 {
			d.lines = append(d.lines, l)
		} else {
			delete(d.byOwner, l.owner)
		}
	}
	return used
}

func (m *Machine) fireLine(l *line, now time.Duration, most int, log Log) (used int) {
	for l.reason = ""; len(l.places) > 0 && used < most; {
		p := l.places[0]
		if timeOf(p) > m.due.nowMs {
			return used
		}
		used++
		e, key := m.at(p), p.key()
		t := e.decode()
		// An uncommitted change ends this one. If the epoch ends first, the next writer begins new lines.
		if _, changed := m.proposals.of(t.Stream, key); !changed && e != "" {
			var offset record.Offset
			offset, l.reason = log.Fire(t)
			if l.reason != "" {
				l.retryAt = now + timing.Sweep
				return used
			}
			m.proposals.begin(offset)
			m.proposals.end(key, offset, 1+len(e)/weightBytes)
			used += len(e) / weightBytes
		}
		l.places[0] = ""
		l.places = l.places[1:]
		m.due.inLine--
	}
	return used
}

// Waits returns why some line's timers can't fire, or "".
func (m *Machine) Waits() string {
	if i := slices.IndexFunc(m.due.lines, func(l *line) bool { return l.reason != "" }); i >= 0 {
		return m.due.lines[i].reason
	}
	return ""
}
