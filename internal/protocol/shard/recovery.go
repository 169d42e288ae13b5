package shard

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/streams"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A recovery removes no event on a guess. This file lists what it has left out, for the operator to confirm.

// listUnsure answers api.OpUnsureTrims or api.OpUnsureChanges with what it picks from one page of the unsure records.
func (s *shard) listUnsure(session *Session, r *api.Request, answer *api.Response, pick func(record.Page) []*api.Entry) {
	asked, _ := binary.Uvarint(r.Lookup.Command.Args)
	from, unsure := max(record.Offset(asked), s.Horizon()), s.Info().Unsure
	i := slices.IndexFunc(unsure, func(u record.Range) bool { return u.To > from })
	if i < 0 {
		session.Send(answer)
		return
	}
	if !session.BeginScan(r) {
		return
	}
	began := s.set.host.Now()
	q := record.Query{Range: record.Range{From: max(from, unsure[i].From), To: unsure[i].To}, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}
	s.History.Read(q, func(page record.Page, err error) {
		session.EndScan()
		if outcome, lost := history.OutcomeOf(err); outcome == history.Lost && lost.Accepted {
			page.Next = lost.Range.To
		} else if err != nil {
			session.Fail(r, api.Code_RETRY, err.Error())
			return
		}
		answer.Entries, answer.Revision = pick(page), uint64(page.Next)
		answer.StalenessUs = watch.Aged(answer.StalenessUs, host.Padded(s.set.host.Now()-began))
		session.Send(answer)
	})
}

// unsureTrims leaves out those that have been repeated since, or that retention has overtaken.
func (s *shard) unsureTrims(page record.Page) (trims []*api.Entry) {
	for _, e := range page.Entries {
		if !s.Info().IsVoid(e) {
			continue
		}
		if name, before := string(e.Record.Name()), streams.Asked(e); before > s.Start(record.Filter{Class: record.Stream, Name: name}) {
			trims = append(trims, &api.Entry{Name: name, Offset: uint64(e.Offset), Data: binary.AppendUvarint(nil, uint64(before))})
		}
	}
	return trims
}

// unsureChanges leaves out those that the state no longer differs from.
func (s *shard) unsureChanges(page record.Page) (changes []*api.Entry) {
	for _, e := range page.Entries {
		change, lock := s.fences.LeftOut(e)
		if change == 0 {
			change = groups.LeftOut(s.machine(groups.Definitions), e)
		}
		if change != 0 {
			changes = append(changes, &api.Entry{Name: string(e.Record.Name()), Offset: uint64(e.Offset), Data: append([]byte{byte(change)}, lock...)})
		}
	}
	return changes
}
