package dispatch

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
)

// parking is a stream's part in parking events, and in delivering them again.
type parking struct {
	// awaitsParking is set until the parking of the event at parkedAt is committed. If the stream went on and a
	// failover lost that record, the event would come again after later ones, and its member would skip it as a repeat.
	awaitsParking bool
	parkedAt      record.Offset
	// replays has the parked events to deliver again, each in a run of its own. replay is the first, if it has just been read.
	replays []record.Offset
	replay  *api.Entry
	// These are the first's too. See failures.go.
	replayFailures uint32
	replayFailure  failure
}

func (s *stream) key(offset record.Offset) groups.ParkedKey {
	return groups.ParkedKey{Stream: s.Stream, Offset: offset}
}

// isParked is false from the moment that an event's discarding is proposed.
func (s *stream) isParked(offset record.Offset) bool {
	_, parked := s.d.progress().Parked[s.key(offset)]
	return parked && !slices.Contains(s.d.unparked, s.key(offset))
}

func (s *stream) mayPark(failures uint32) bool {
	after := s.d.group.definition.ParkAfter
	return after > 0 && failures >= after && s.Stream != groups.NoticeStream
}

// park sets an event aside, or back. Without room for that it changes nothing.
func (s *stream) park(e sent, isReplay bool, text string) {
	d := s.d
	if !isReplay && len(d.progress().Parked) >= api.MaxParked {
		return
	}
	backlog, unread, counted, others := s.Backlog, s.unread, s.counted, d.parked
	d.parked = append(d.parked, groups.Parked{Key: s.key(e.offset), Error: api.FailureText(text)})
	if !isReplay {
		s.pass(e, 1)
	}
	if !d.save() {
		s.Backlog, s.unread, s.counted, d.parked = backlog, unread, counted, others
		return
	}
	d.groups.Count(coverage.GroupParked)
	s.awaitsParking, s.parkedAt = true, e.offset
	s.forgetReplay(e.offset)
	s.suspicion = suspicion{}
}

// noteParked takes the committed changes to parked events.
func (d *dispatcher) noteParked(c *groups.Change) {
	for _, p := range c.Parked {
		if s := d.streams[p.Key.Stream]; s != nil && s.parkedAt == p.Key.Offset {
			s.awaitsParking = false
			s.wake()
		}
		if p.Key.Stream == groups.NoticeStream {
			d.lastGap = max(d.lastGap, p.Key.Offset)
		}
		if p.Retry {
			s := d.stream(p.Key.Stream)
			s.replays = append(s.replays, p.Key.Offset)
			s.wake()
		}
	}
	for _, key := range c.Unparked {
		if s := d.streams[key.Stream]; s != nil {
			s.forgetReplay(key.Offset)
		}
	}
}

func (s *stream) forgetReplay(offset record.Offset) {
	if i := slices.Index(s.replays, offset); i >= 0 {
		if s.replays = slices.Delete(s.replays, i, i+1); i == 0 {
			s.replay, s.replayFailures = nil, 0
		}
		s.wake()
	}
}

func (s *stream) unpark(offset record.Offset) {
	s.d.unpark(s.key(offset))
	s.forgetReplay(offset)
}

func (s *stream) sendReplay(to *member) {
	switch {
	case s.Stream == groups.NoticeStream:
		s.send(to, api.Run_GAP, s.replayFailures, []*api.Entry{{Offset: uint64(s.replays[0])}})
	case s.replay == nil:
		s.wantRead()
	default:
		s.send(to, api.Run_PARKED, s.replayFailures, []*api.Entry{s.replay})
	}
}

// takeReplay takes what the log has of the first parked event to deliver again. If it is gone, that is a gap.
func (s *stream) takeReplay(found []*api.Entry) {
	if len(found) > 0 {
		s.replay = found[0]
		return
	}
	offset := s.replays[0]
	s.unpark(offset)
	s.d.noteGap(offset + 1)
}
