package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A renewal is taken back, to time out or go another way, well before its answer is of no use, so that a lost one is soon
// replaced. If every answer is that slow, only these late ones can keep the lease. So a lease remembers a few such requests.
// That is all: they are never sent again, and count towards no node's silence.

// maxOverdue is how many a lease remembers.
const maxOverdue = 4

type overdueRenewal struct {
	id   uint64
	sent time.Duration
}

// keepOverdue takes an attempt that is being taken back, unless there are too many whose answers may still come in time.
func (l *Lease) keepOverdue(a *attempt) {
	if len(l.overdue) == maxOverdue {
		l.dropOverdue(l.s.world.Now() - l.config.TTL/2)
	}
	if len(l.overdue) < maxOverdue {
		l.overdue, l.s.overdue[a.id] = append(l.overdue, overdueRenewal{a.id, a.sent}), l
	}
}

// dropOverdue forgets those that were sent by a time.
func (l *Lease) dropOverdue(by time.Duration) {
	l.overdue = slices.DeleteFunc(l.overdue, func(o overdueRenewal) bool {
		if o.sent <= by {
			delete(l.s.overdue, o.id)
		}
		return o.sent <= by
	})
}

// receiveOverdue takes an answer that no attempt waits for.
func (s *Session) receiveOverdue(r *api.Response) {
	l := s.overdue[r.Id]
	if l == nil || r.Code != api.Code_OK {
		return
	}
	sent := l.overdue[slices.IndexFunc(l.overdue, func(o overdueRenewal) bool { return o.id == r.Id })].sent
	if sent > l.status.Renewed && s.world.Now() < l.heldUntil(sent) {
		l.extend(sent)
		l.notify(l.status)
	}
}
