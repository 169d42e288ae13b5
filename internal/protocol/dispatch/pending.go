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
		if b.From < b.End {
			list.Streams = append(list.Streams, describe(b, s))
		}
	}
	slices.SortFunc(list.Streams, api.ComparePending)
	list.Streams = list.Streams[:min(len(list.Streams), api.MaxPending)]
	return list, code
}

// describe takes a nil stream for a dormant backlog.
func describe(b groups.Backlog, s *stream) *api.PendingStream {
	p := &api.PendingStream{Stream: b.Stream, OldestMs: b.TimeMs, Attempts: b.Failures, Events: b.Count}
	if b.Failures > 0 {
		p.State = api.PendingStream_FAILING
	}
	if s == nil {
		return p
	}
	if b.Failures > 0 {
		p.LastError = s.firstFailure.text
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

// addLag counts one stream's backlog. s is nil if that is dormant.
func (d *dispatcher) addLag(to *api.GroupLag, b groups.Backlog, s *stream, now time.Time) {
	lag := api.GroupLag{Events: b.Count, Streams: 1, OldestMs: b.TimeMs, FailingStreams: uint64(min(b.Failures, 1))}
	waited := lag.Age(now)
	if s.isRunning() {
		ran := d.groups.flushedAt - s.beganAt
		lag.RunningStreams, lag.RunningMs = 1, uint64(ran.Milliseconds())
		switch {
		case b.Failures > 0:
		case b.Count == 1:
			waited = 0
		default: // A busy stream is always running, however far behind it is. That shows in how long its first event waited.
			waited = max(waited-ran, 0)
		}
	} else if b.Failures == 0 {
		lag.WaitingStreams = 1
	}
	lag.WaitingMs = uint64(waited.Milliseconds())
	to.Add(&lag)
}
