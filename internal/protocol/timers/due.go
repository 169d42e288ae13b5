package timers

import (
	"cmp"
	"strings"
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
	Fire(Timer) (record.Offset, Wait)
	// Namespaces returns a number that changes when NamespaceOf may have.
	Namespaces() uint64
}

// A Wait says why a timer can't fire yet. It has no Reason if the timer has fired.
type Wait struct {
	Reason string
	For    Obstacle
}

// An Obstacle says which other timers of a line would have to wait too.
type Obstacle uint8

const (
	// ItsLine holds up all of them, ItsSize those that are as large, and ItsStream those of its stream.
	ItsLine Obstacle = iota
	ItsSize
	ItsStream
)

// dueTimers has the writer's lines. With the zero value it begins again at the earliest timer.
type dueTimers struct {
	// Every timer up to reached has joined a line, or is among the behind, which were set afterwards.
	reached place
	behind  []place
	lines   []*line
	byOwner map[owner]*line
	// inLine counts the lines' places, of which some may have ended since.
	inLine int
	// tooLarge has each held stream that waits for room, by the key of its first timer.
	tooLarge map[string]*heldStream
	// nowMs is the time that LineUp was last given.
	nowMs int64
	// namespaces is the Log's number for those that the lines were made by.
	namespaces uint64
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
	aside   aside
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
	if unixMs < timeOf(d.reached)-jitterMs || d.namespaces != log.Namespaces() { // The clocks have gone back, or streams have other lines.
		*d = dueTimers{}
	}
	d.nowMs, d.namespaces = unixMs, log.Namespaces()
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
		share := max((most-used)/turns, 2)
		held := m.fireAside(&l.aside, now, share/2, log)
		if used += held; now >= l.retryAt {
			used += m.fireLine(l, now, max(share-held, 1), log)
		}
		if len(l.places) > 0 || len(l.aside.byStream) > 0 {
			d.lines = append(d.lines, l)
		} else {
			delete(d.byOwner, l.owner)
		}
	}
	return used
}

func (m *Machine) fireLine(l *line, now time.Duration, most int, log Log) (used int) {
	for l.reason = ""; len(l.places) > 0 && used < most && timeOf(l.places[0]) <= m.due.nowMs; {
		p := l.places[0]
		stream, _, _ := strings.Cut(p.key(), " ")
		if s := l.aside.byStream[stream]; s != nil {
			s.places, l.places = append(s.places, p), l.places[1:]
			used++
			continue
		}
		e := m.at(p)
		weight, wait := m.fireOne(e, log)
		switch used += weight; {
		case wait.Reason == "":
			l.places = m.due.dropFirst(l.places)
		case wait.For == ItsLine:
			l.reason, l.retryAt = wait.Reason, now+timing.Sweep
			return used
		default:
			m.due.hold(&l.aside, &heldStream{stream: stream, places: []place{p}, wait: wait, bytes: len(e)})
			l.places = l.places[1:]
		}
	}
	return used
}

// fireOne is done with a place's timer, which is "" if that has ended, unless it says why that must wait.
func (m *Machine) fireOne(e entry, log Log) (weight int, _ Wait) {
	if e == "" {
		return 1, Wait{}
	}
	t, key := e.decode(), e.key()
	// An uncommitted change ends this one. If the epoch ends first, the next writer begins new lines.
	if _, changed := m.proposals.of(t.Stream, key); changed {
		return 1, Wait{}
	}
	offset, wait := log.Fire(t)
	if wait.Reason != "" {
		return 1, wait
	}
	weight = 1 + len(e)/weightBytes
	m.proposals.begin(offset)
	m.proposals.end(key, offset, weight)
	return weight, Wait{}
}

func (d *dueTimers) dropFirst(places []place) []place {
	places[0] = ""
	d.inLine--
	return places[1:]
}

// Waits returns why some line's timers can't fire, or "".
func (m *Machine) Waits() string {
	for _, l := range m.due.lines {
		if reason := cmp.Or(l.reason, l.aside.reason()); reason != "" {
			return reason
		}
	}
	return ""
}
