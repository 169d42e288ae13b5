package shard

import (
	"encoding/binary"
	"math"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file has the nodes' part in backing up and restoring the streams whose first events are gone. See backup/heads.go.

// listRemoved answers api.OpRemoved from one page of the log.
func (s *shard) listRemoved(session *Session, r *api.Request, answer *api.Response) {
	from, n := binary.Uvarint(r.Lookup.Command.Args)
	to, _ := binary.Uvarint(r.Lookup.Command.Args[max(n, 0):])
	q := record.Query{
		Range:  record.Range{From: max(record.Offset(from), s.Info().Base()), To: record.Offset(to)},
		Filter: record.Filter{Class: record.Streams}, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt,
	}
	if !s.withinLog(session, r, to) {
		return
	}
	if !session.BeginScan(r) {
		return
	}
	s.History.Read(q, func(page record.Page, err error) {
		session.EndScan()
		if outcome, lost := history.OutcomeOf(err); outcome == history.Lost { // The backup has met it among the events.
			page.Next = lost.Range.To
		} else if err != nil {
			session.Fail(r, api.Code_RETRY, err.Error())
			return
		}
		answer.Floors, answer.Revision = s.removedIn(page, true), uint64(page.Next)
		session.Send(answer)
	})
}

func (s *shard) deletionFields(fields record.Fields, w *write) record.Fields {
	if w.Command.Operation == api.OpInheritTrim { // With a time, it would keep the restored events from having theirs.
		return fields.With(record.TagInherited, nil)
	}
	return s.eventFields(fields, w)
}
