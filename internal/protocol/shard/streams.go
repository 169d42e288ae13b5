package shard

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/streams"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// startStreams joins the machine that has the trims to the shard's history, which obeys them.
func (s *shard) startStreams() {
	trims := s.machine(streams.Definition).(*streams.Machine)
	trims.Retained = func() (record.Floors, record.Offset) { return s.Floors(), s.Info().Purged }
	trims.OnRemoval, trims.IsBeingRestored = s.oweCommitNote, func() bool { return s.set.host.Map.IsBeingRestored() }
	s.History.Trims, s.History.Remember = trims, s.set.tuning.Remember
}

// describeTrims gives advice and reports no problem, which would hold up a rolling restart for one tenant's trouble.
func (set *Set) describeTrims(status *api.NodeStatus) {
	nearlyFull := func(s *shard) bool {
		return s.IsWriter() && s.machine(streams.Definition).(*streams.Machine).NearlyFull()
	}
	if slices.ContainsFunc(set.shards, nearlyFull) {
		status.Advice = append(status.Advice, streams.NearlyFullAdvice)
	}
}

// Floors implements watch.Log.
func (s *shard) Floors() record.Floors { return s.Info().Floors() }

// Purged implements watch.Log.
func (s *shard) Purged() record.Offset { return s.Info().Purged }

// Start implements watch.Log.
func (s *shard) Start(f record.Filter) record.Offset { return s.History.Start(f) }

// Hidden implements watch.Log.
func (s *shard) Hidden() *record.Removal { return s.History.Hidden() }

// lookUpStreams answers a look-up that only the history can: a page of streams, or a stream's head.
func (s *shard) lookUpStreams(session *Session, r *api.Request, answer *api.Response) {
	var list api.ListStreamsRequest
	if err := list.UnmarshalVT(r.Lookup.Command.Args); err != nil {
		session.Fail(r, api.Code_INVALID, err.Error())
		return
	}
	if !session.BeginScan(r) {
		return
	}
	now, name := s.set.host.Now, r.Lookup.Filter.GetName()
	began, staleness := now(), s.Staleness()
	wanted := func() bool { return session.IsOpen() && now()-began < timing.LongestScan }
	finish := func(err error) {
		session.EndScan()
		if outcome, lost := history.OutcomeOf(err); outcome == history.Lost {
			session.Send(&api.Response{Id: r.Id, Code: api.Code_LOST, Message: err.Error(), Next: uint64(lost.Range.To)})
		} else if err != nil {
			session.Fail(r, api.Code_RETRY, err.Error())
		} else {
			answer.StalenessUs = api.Micros(staleness + host.Padded(now()-began))
			session.Send(answer)
		}
	}
	if r.Lookup.Command.Operation == api.OpStreamHead {
		s.History.Last(record.Filter{Class: record.Stream, Name: name}, s.Applied(), wanted, func(last record.Entry, err error) {
			var h head
			h.advance(last)
			answer.End = uint64(h.next)
			if h = s.headToName(h); !h.is(0, s.Info().Base()) {
				answer.Revision = uint64(h.next)
			}
			finish(err)
		})
		return
	}
	s.History.Streams(name, list.After, int(min(max(list.Limit, 1), api.MaxListedStreams)), wanted, func(last []record.Entry, through string, err error) {
		page := &api.ListStreamsResponse{Next: through}
		for _, e := range last {
			page.Streams = append(page.Streams, s.listed(e))
		}
		answer.Result, _ = page.MarshalVT() // It can't fail.
		finish(err)
	})
}

// listed describes a stream by its last event. Of an unsure one it gives only the head that a condition must name.
func (s *shard) listed(last record.Entry) *api.StreamInfo {
	name := string(last.Record.Name())
	if s.Info().Unsure.Has(last.Offset) {
		return &api.StreamInfo{Stream: name, Offset: uint64(s.headToName(head{next: last.Offset + 1}).next) - 1, Unsure: true}
	}
	return &api.StreamInfo{Stream: name, Offset: uint64(last.Offset), TimeMs: last.Record.Fields().Time()}
}

// leaveOutRemoved takes from a scan's page what its client is not to get. It returns an offset above every record
// that the page lacks because it was removed, or 0 if there is none.
func (s *shard) leaveOutRemoved(m *api.Scan, q record.Query, page *record.Page) (thinned record.Offset) {
	if _, highest := s.Floors().Under(q.Filter.Name); q.Filter.Class != record.Stream && min(q.Start(), page.Next) < highest {
		thinned = min(highest, max(q.Start(), page.Next))
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(e record.Entry) bool {
		removed := e.Record.Kind() == record.Removed || m.SkipTrimmed && s.isTrimmed(e)
		if removed {
			thinned = max(thinned, e.Offset+1)
		}
		return removed
	})
	return thinned
}

func (s *shard) isTrimmed(e record.Entry) bool {
	return e.Record.Kind() == record.Event && e.Offset < s.History.Trims.Of(string(e.Record.Name())).Before
}

// floorsForCopy returns api.Response.Floors. Without them, a stream that is trimmed while it is being copied would get a gap.
func (s *shard) floorsForCopy(m *api.Scan, page record.Page) []*api.BackupPart_Floor {
	if !m.SkipTrimmed && !m.ListRemoved || m.Filter.GetKind() != api.Filter_SHARD {
		return nil
	}
	return append(wireFloors(s.Floors()), s.removedIn(page, m.SkipTrimmed)...)
}

// removedIn returns a floor for each stub and deletion, and for each trimmed event if those count.
func (s *shard) removedIn(page record.Page, trimmed bool) (floors []*api.BackupPart_Floor) {
	for _, e := range page.Entries {
		if history.IsRemoved(e) || trimmed && s.isTrimmed(e) || e.Record.Kind() == record.Deleted && !s.Info().IsVoid(e) {
			floors = append(floors, &api.BackupPart_Floor{Name: string(e.Record.Name()), Offset: uint64(e.Offset) + 1, Deleted: e.Record.EndsStream()})
		}
	}
	return floors
}

func wireFloors(namespaces record.Floors) (floors []*api.BackupPart_Floor) {
	for _, f := range namespaces {
		floors = append(floors, &api.BackupPart_Floor{Name: f.Prefix, IsPrefix: true, Offset: uint64(f.Offset)})
	}
	return floors
}

// PastSkipped implements watch.Log.
func (s *shard) PastSkipped(offset record.Offset) record.Offset {
	return s.History.PastSkipped(offset, record.Range{To: s.Applied()}, false)
}

// RecordsIn implements dispatch.Log.
func (s *shard) RecordsIn(r record.Range) uint64 { return s.History.RecordsIn(r) }

// Skip implements shardlog.App.
func (s *shard) Skip(skipped record.Range) { s.hub.Skip(skipped) }
