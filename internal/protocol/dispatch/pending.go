package dispatch

import (
	"slices"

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
	for b := range d.backlogs {
		if b.From < b.End {
			list.Streams = append(list.Streams, d.describe(b))
		}
	}
	slices.SortFunc(list.Streams, api.ComparePending)
	list.Streams = list.Streams[:min(len(list.Streams), api.MaxPending)]
	return list, code
}

func (d *dispatcher) describe(b groups.Backlog) *api.PendingStream {
	p := &api.PendingStream{Stream: b.Stream, OldestMs: b.TimeMs, Attempts: b.Failures, Events: b.Count}
	s := d.streams[b.Stream]
	if b.Failures > 0 {
		p.State = api.PendingStream_FAILING
	}
	if s == nil {
		return p
	}
	if b.Failures > 0 {
		p.LastError = s.lastError
	}
	if s.holder != nil {
		p.Member = s.holder.name
	} else if owner := s.findOwner(); owner != nil {
		p.Member = owner.name
	}
	if s.holder != nil && !s.run.waits && (!s.guarded || s.begun) {
		p.State = api.PendingStream_RUNNING
		p.Attempts++
	}
	return p
}
