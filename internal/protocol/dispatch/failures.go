package dispatch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A failure belongs to an event, and not to its stream. Two events of a stream can have one: the first of its backlog, and the
// first parked event that is to be delivered again. The stream waits only while the event that is next in line does.

// A failure is an event's last. It means nothing while that event's count of failures is 0.
type failure struct {
	text string
	// delayMs is the pause that the handler asked for, or 0.
	delayMs uint32
	// retryAt ends the pause. Until then, a read shows at checkAt whether the event is still there.
	retryAt, checkAt time.Duration
}

// failureAt returns the last of so many failures, which happened at a time.
func failureAt(at time.Duration, failures, delayMs uint32) failure {
	const mostDoublings = 16
	pause := min(timing.FirstRetry<<min(failures-1, mostDoublings), timing.LongestRetry)
	if delayMs > 0 {
		pause = time.Duration(delayMs) * time.Millisecond
	}
	return failure{delayMs: delayMs, retryAt: at + pause, checkAt: at + timing.LongestRetry}
}

// savedFailure returns that of a backlog as an earlier writer has left it.
func (d *dispatcher) savedFailure(b groups.Backlog) failure {
	return failureAt(b.FailedAt, b.Failures, d.progress().Delays[b.Stream])
}

// next returns the event that is next in line, with its count of failures and the last of them.
func (s *stream) next() (record.Offset, uint32, *failure) {
	if len(s.replays) > 0 {
		return s.replays[0], s.replayFailures, &s.replayFailure
	}
	return s.From, s.Failures, &s.firstFailure
}

// retryAt returns when the event that is next in line may be tried, or 0 if it has not failed.
func (s *stream) retryAt() time.Duration {
	if _, failures, last := s.next(); failures > 0 {
		return last.retryAt
	}
	return 0
}

// fail has the first event that is not acknowledged tried again, or parks it. Nobody may hold the stream.
func (s *stream) fail(failed sent, isReplay bool, text string, delayMs uint32) {
	failures, last := &s.Failures, &s.firstFailure
	if isReplay && !s.isParked(failed.offset) {
		s.forgetReplay(failed.offset)
		return
	} else if isReplay {
		failures, last = &s.replayFailures, &s.replayFailure
	}
	*failures++
	*last = failureAt(s.d.groups.Now(), *failures, min(delayMs, uint32(api.MaxRetryAfter.Milliseconds())))
	last.text = api.FailureText(text)
	s.d.noteChange(s)
	s.d.unsaved = s.d.unsaved || *failures == 1 || !s.d.sparing
	if s.mayPark(*failures) {
		s.park(failed, isReplay, text)
	}
	s.wake()
}

// failUnsent is fail for an event that may be in memory, where parking would not pass it.
func (s *stream) failUnsent(failed sent, isReplay bool, text string, delayMs uint32) {
	s.dropCache()
	s.unread = s.From
	s.fail(failed, isReplay, text, delayMs)
}

// restsUntil reports whether a time has yet to come. If so, the stream is woken then.
func (s *stream) restsUntil(at time.Duration) bool {
	rests := at > s.d.groups.flushedAt
	if rests && !s.rests {
		s.rests, s.d.resting = true, append(s.d.resting, s)
	}
	return rests
}

// sweepResting wakes the streams whose times have come.
func (d *dispatcher) sweepResting(now time.Duration) {
	d.resting = slices.DeleteFunc(d.resting, func(s *stream) bool {
		if s.rereadAt != 0 && now >= s.rereadAt {
			s.rereadAt = 0
			s.wake()
		}
		if s.rests = now < max(s.retryAt(), s.rereadAt); s.rests {
			s.checkFailedEvent(now)
		} else {
			s.wake()
		}
		return !s.rests
	})
}

// checkFailedEvent reads an event in a long pause again, if it may have been removed. That would end the pause.
func (s *stream) checkFailedEvent(now time.Duration) {
	offset, failures, last := s.next()
	if failures == 0 || now < last.checkAt || s.reading || s.run.id != 0 || s.Stream == groups.NoticeStream {
		return
	}
	last.checkAt = now + timing.LongestRetry
	if offset < s.d.shard.log.Start(record.Filter{Class: record.Stream, Name: s.Stream}) {
		s.dropCache()
		s.unread = s.From
		s.wantRead()
	}
}
