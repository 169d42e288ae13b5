package histories

import (
	"errors"

	"github.com/harborline/tideline/lab/model"
)

// This models server/notices.go: an earlier history's node, a later history's that it can't reach, and a client that
// reaches both. The client carries a challenge from the first to the second, and a signed notice back. It may also keep
// a notice for later, make one up, or get one from a drill, which has another authority. Two things must hold:
//
//   - The earlier node stops when it is brought an answer to its present challenge.
//   - It stops only if the later history has run since that challenge was drawn. An operator who has
//     stopped the later history, and chosen the earlier, must not be overruled by what a client has kept.

// periods bounds how often the earlier node draws a challenge, which it does at each boot and as time passes.
const periods = 3

type signer uint8

const (
	nobody signer = iota
	laterNode
	outsider // a client, or a drill's node
)

type notice struct {
	by signer
	// period is that of the challenge which it answers.
	period uint8
}

type meeting struct {
	// period and boot say when the earlier node's present challenge was drawn, and when it last started.
	period, boot uint8
	stopped      bool
	// laterEnded is set once the operator has stopped the later history for good, and laterRan if that has run in this period.
	laterEnded, laterRan bool
	held                 notice
	// brought is set once the earlier node has been brought a true answer to its present challenge.
	brought bool
}

type noticeFlaw uint8

const (
	soundNotices noticeFlaw = iota
	noticesAreIgnored
	anyoneSigns
	noticesLast
	challengesLast
	challengesAreForeseen
)

func (f noticeFlaw) search(name string) model.Search {
	explore := model.Model[meeting]{Initial: meeting{laterRan: true}, Next: f.next, Invariant: checkMeeting}.Explore
	return model.Search{Name: "histories/" + name, Unsafe: f != soundNotices, Quick: true, Explore: explore}
}

func checkMeeting(m meeting) error {
	switch {
	case m.brought && !m.stopped:
		return errors.New("the earlier node has been told of the later history, and serves")
	case m.stopped && !m.laterRan:
		return errors.New("a client has stopped the only history that is left")
	}
	return nil
}

func (f noticeFlaw) next(m meeting, steps *model.Steps[meeting]) {
	if !m.laterEnded {
		next := m
		next.laterEnded = true
		steps.Add(next, "the operator stops the later history")
	}
	if m.period+1 < periods {
		next := meeting{period: m.period + 1, boot: m.boot, laterEnded: m.laterEnded, laterRan: !m.laterEnded, held: m.held}
		if !m.stopped {
			steps.Add(next, "the challenge expires")
		}
		next.boot = next.period
		steps.Add(next, "the operator starts the earlier node")
	}
	for period := range uint8(periods) {
		if period > m.period && f != challengesAreForeseen {
			break
		}
		next := m
		next.held = notice{outsider, period}
		steps.Add(next, "an outsider answers challenge %d", period)
		if !m.laterEnded {
			next.held = notice{laterNode, period}
			steps.Add(next, "the later node answers challenge %d", period)
		}
	}
	if m.held.by != nobody && !m.stopped {
		next := m
		next.brought = m.held == notice{laterNode, m.period}
		next.stopped = f.heeds(m)
		steps.Add(next, "the client brings its notice")
	}
}

func (f noticeFlaw) heeds(m meeting) bool {
	signed := m.held.by == laterNode || f == anyoneSigns
	fresh := m.held.period == m.period || f == noticesLast || f == challengesLast && m.held.period >= m.boot
	return signed && fresh && f != noticesAreIgnored
}
