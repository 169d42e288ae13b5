package shard

import (
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

func (s *shard) lookup(session *Session, r *api.Request) {
	s.set.served.lookups++
	l, maxStalenessUs := r.Lookup, r.Lookup.MaxStalenessUs
	if record.Offset(l.GetSince()) > s.Applied() {
		maxStalenessUs = 0 // The client has seen more than this node has.
	}
	s.whenFreshAndUncongested(session, r, maxStalenessUs, func() {
		answer := &api.Response{Id: r.Id, Next: uint64(s.Applied()), StalenessUs: api.Micros(s.Staleness())}
		answer.SetExpiryHeld(s.ExpiryHeldFor(filterOf(l.Filter)))
		op := operation.Of(r)
		switch refusal := s.refusalOfLookup(op, l); {
		case refusal != "":
			session.Fail(r, api.Code_LOST, refusal)
		case l.Command.GetOperation() == api.OpUnsureTrims:
			s.listUnsure(session, r, answer, s.unsureTrims)
		case l.Command.GetOperation() == api.OpUnsureChanges:
			s.listUnsure(session, r, answer, s.unsureChanges)
		case l.Command.GetOperation() == api.OpRemoved:
			s.listRemoved(session, r, answer)
		case groups.AsksTheDriver(l) && !s.set.groups.Follow(session.Tenant(), l.Filter.Name):
			session.Fail(r, api.Code_BUSY, dispatch.TooManyUnknownGroups)
		case op.Machine == nil:
			s.lookUpStreams(session, r, answer)
		case op.Machine == cursors.Definition && l.Filter.Kind == api.Filter_STATE_PREFIX:
			sendList(session, r, answer, s.listValues(l.Filter.Name))
		case op.Machine != registry.Definition || l.Subset != nil:
			op.Lookup(s.machine(op.Machine), l, answer)
			session.SendIfAllowed(r, op, answer)
		case s.hasChangesSince(l):
			s.sendChanges(session, r, answer)
		default:
			sendList(session, r, answer, s.registry.List(l))
		}
	})
}

// sendList completes the answer to a look-up with a list, in pages if that is large.
func sendList(session *Session, r *api.Request, answer *api.Response, list watch.Snapshot) {
	session.SnapshotSender(r.Lookup.Pages)(&watch.Transfer{
		Snapshot: list, To: session, ID: r.Id, Wanted: session.IsOpen,
		Fail: func(code api.Code, message string) { session.Fail(r, code, message) },
		Finish: func(last [][]byte, aged time.Duration) {
			answer.Snapshot, answer.StalenessUs = last, watch.Aged(answer.StalenessUs, aged)
			session.Send(answer)
		},
	})
}

// hasChangesSince reports whether a look-up names an earlier state from which the retained log leads to the present one.
func (s *shard) hasChangesSince(l *api.Lookup) bool {
	if l.Since == nil {
		return false
	}
	since := record.Offset(*l.Since)
	_, diverges := s.diverges(&l.SinceHistory, l.Since)
	return !diverges && s.Horizon() <= s.PastSkipped(since) && since <= s.Applied() && !s.Diverged(since)
}

// sendChanges completes an answer with the records since the look-up's cursor. If they are
// many, slow to read or not all there, it answers as if the look-up had no cursor.
func (s *shard) sendChanges(session *Session, r *api.Request, answer *api.Response) {
	l, now := r.Lookup, s.set.host.Now
	q := record.Query{
		Range:  record.Range{From: record.Offset(*l.Since), To: s.Applied()},
		Filter: filterOf(l.Filter), OnlySure: true, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt,
	}
	if answer.OnlyChanges = true; q.Range.From == q.Range.To || s.hub.MissedNothing(q.Filter, q.Range.From) {
		session.Send(answer)
		return
	}
	if !session.BeginScan(r) {
		return
	}
	began, bytes := now(), 0
	wanted := func() bool { return session.IsOpen() && now()-began < timing.LongestScan && bytes < api.ScanBytes }
	var took func(record.Page, error)
	took = func(page record.Page, err error) {
		answer.Entries, bytes = append(answer.Entries, watch.Entries(page)...), bytes+page.Bytes
		session.ChargeSnapshot(page.Bytes)
		if err == nil && page.Next < q.Range.To && wanted() {
			s.History.ReadWhile(q.Rest(page.Next), wanted, took)
			return
		}
		if session.EndScan(); err == nil && page.Next == q.Range.To {
			answer.StalenessUs = watch.Aged(answer.StalenessUs, host.Padded(now()-began))
			session.Send(answer)
			return
		}
		whole := &api.Lookup{Filter: l.Filter, IncludeUnheard: l.IncludeUnheard, Pages: l.Pages, MaxStalenessUs: l.MaxStalenessUs}
		s.handle(session, &api.Request{Id: r.Id, Shard: r.Shard, Epoch: r.Epoch, Lookup: whole})
	}
	s.History.ReadWhile(q, wanted, took)
}
