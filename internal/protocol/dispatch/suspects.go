package dispatch

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An event that ends its member's process reports no failure. But nor does one that was merely in hand at a kill or a
// partition. So a death counts against an event only after earlier ones have set it apart from the others that were in hand:
// its member then has fewer and fewer such suspects at a time, and at last only one. The member's other work goes on.
//
// Only a group that parks events does this. A new writer counts the deaths anew, but keeps the failures.

// quarantines has, by a stream's count of deaths, how many suspects its member may have in hand. 0 is no limit.
var quarantines = [...]uint32{0, 0, 16, 4, 1}

const diedText = "its member died while handling it, as earlier ones had"

// suspicion is a stream's part in that.
type suspicion struct {
	// deaths counts the members that have died with its events below suspectEnd.
	deaths     int
	suspectEnd record.Offset
	exposure
}

// An exposure is what a stream's holder has been sent. It outlasts the run, since a process that dies ends its subscription first.
type exposure struct {
	// exposedTo is the offset after the last event, or 0.
	exposedTo record.Offset
	// guarded is set if that event was sent in quarantine, and begun once the member has been told to proceed with it.
	guarded, begun bool
	suspect        sent
	isReplay       bool
}

func (s *stream) quarantine() uint32 { return quarantines[min(s.deaths, len(quarantines)-1)] }

// expose notes events that are being sent in a run.
func (s *stream) expose(m *api.Run, entries []*api.Entry) {
	if m.Kind == api.Run_GAP || s.d.group.definition.ParkAfter == 0 {
		return
	}
	if !s.run.seat.tells {
		s.deaths = 0 // It would acknowledge each lone event only after a delay.
	}
	m.Quarantine = s.quarantine()
	s.exposedTo, s.guarded = record.Offset(entries[len(entries)-1].Offset+1), m.Quarantine > 0
}

// proceed answers a member that is about to begin a suspect.
func (s *stream) proceed() {
	if len(s.run.sent) == 0 {
		return
	}
	s.begun, s.suspect, s.isReplay = true, s.run.sent[0], s.run.kind != api.Run_EVENTS
	s.beganAt = s.d.groups.flushedAt
	answer := s.d.newRun(api.Run_PROCEED)
	answer.Id = s.run.id
	s.run.seat.send(answer, nil)
}

// acquit notes that the event at an offset has been handled.
func (s *stream) acquit(offset record.Offset) {
	if offset+1 >= s.suspectEnd {
		s.deaths, s.suspectEnd = 0, 0
	}
}

// outliveHolder takes the stream from a member that has ended.
func (s *stream) outliveHolder() {
	had, died := s.exposure, !s.holder.leaves
	s.release()
	if !died || had.exposedTo == 0 || had.guarded && !had.begun {
		return
	}
	alone := s.quarantine() == 1
	s.deaths, s.suspectEnd = s.deaths+1, max(s.suspectEnd, had.exposedTo)
	if !alone || !had.begun || !had.isReplay && had.suspect.offset != s.From {
		return
	}
	s.failUnsent(had.suspect, had.isReplay, diedText, 0)
}
