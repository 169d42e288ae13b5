package dispatch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
)

// Pending implements groups.Driver.
func (s *Shard) Pending(name string, ref *api.GroupRef) (*api.PendingStreams, api.Code) {
	list := new(api.PendingStreams)
	_, code := s.Lag(name, ref)
	d := s.byGroup[name]
	if code != api.Code_OK || d == nil {
		return list, code
	}
	for b, s := range d.backlogs {
		if b.From < b.End || s.retriesParked() {
			list.Streams = append(list.Streams, describe(b, s))
		}
	}
	slices.SortFunc(list.Streams, api.ComparePending)
	list.Streams = list.Streams[:min(len(list.Streams), api.MaxPending)]
	return list, code
}

// retriesParked reports whether a parked event is next in line. s may be nil.
func (s *stream) retriesParked() bool {
	return s != nil && len(s.replays) > 0 && s.Stream != groups.NoticeStream
}

// describe takes a nil stream for a dormant backlog.
func describe(b groups.Backlog, s *stream) *api.PendingStream {
	p := &api.PendingStream{Stream: b.Stream, OldestMs: b.TimeMs, Attempts: b.Failures, Events: b.Count}
	if s != nil {
		_, failures, last := s.next()
		if p.Attempts, p.Events = failures, b.Count+uint64(len(s.replays)); failures > 0 {
			p.LastError = last.text
		}
	}
	if p.Attempts > 0 {
		p.State = api.PendingStream_FAILING
	}
	if s == nil {
		return p
	}
	if s.holder != nil {
		p.Member = s.holder.name
	} else if owner := s.findOwner(); owner != nil {
		p.Member = owner.name
	}
	if s.isRunning() {
		p.State = api.PendingStream_RUNNING
		p.Attempts++
	}
	return p
}

// isRunning reports whether a handler has the stream's first event, as far as the node knows. s may be nil.
func (s *stream) isRunning() bool {
	return s != nil && s.holder != nil && !s.run.waits && (!s.guarded || s.begun)
}

// addLag counts one stream. s is nil if its backlog is dormant. A parked event that is retried wants a slot, but is no lag.
func (d *dispatcher) addLag(to *api.GroupLag, b groups.Backlog, s *stream, now time.Time) {
	var lag api.GroupLag
	if b.Count > 0 {
		lag = api.GroupLag{Events: b.Count, Streams: 1, OldestMs: b.TimeMs}
	}
	failures, retryAt := b.Failures, time.Duration(0)
	if s != nil {
		_, failures, _ = s.next()
		retryAt = s.retryAt()
	} else if failures > 0 {
		retryAt = d.savedFailure(b).retryAt
	}
	waited := lag.Age(now)
	if lag.FailingStreams = uint64(min(failures, 1)); s.isRunning() {
		ran := d.groups.flushedAt - s.beganAt
		lag.RunningStreams, lag.RunningMs = 1, uint64(ran.Milliseconds())
		// A busy or failing stream may always be running, however far behind it is. That shows in how long its first event waited.
		if waited = max(waited-ran, 0); b.Count == 1 && b.Failures == 0 {
			waited = 0
		}
	} else if retryAt <= d.groups.flushedAt {
		lag.WaitingStreams = 1
	}
	lag.WaitingMs = uint64(waited.Milliseconds())
	to.Add(&lag)
}
