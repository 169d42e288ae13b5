package shard

import (
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An unexplained stub is one that no floor or trim explains. A disk that is put back after a recovery has them, if it had obeyed
// a trim or a floor that was then given up. The state will never learn of that, so unless a member has the events
// (history/refill.go), a read from a stream's start must find their end itself.

// maxUnexplainedStreams bounds shard.unexplained.
const maxUnexplainedStreams = 1024

// A stubsKey has its epoch, since a rebuilt map may give the same offsets to other records.
// It counts the refills before its read, since each may have put events in the place of such stubs.
type stubsKey struct {
	epoch   record.Epoch
	refills uint64
	stream  string
}

func (s *shard) stubsKeyOf(q record.Query) stubsKey {
	return stubsKey{s.Epoch(), s.History.Refills(), q.Filter.Name}
}

// passUnexplainedStubs ends a scan that has met unexplained stubs before an offset. It notes how far they go, or how far it has got
// in its time, and has the client try again. That read goes on from there, with a state that has any trim which was only late.
func (s *shard) passUnexplainedStubs(session *Session, r *api.Request, key stubsKey, q record.Query, next record.Offset, end time.Duration) {
	wanted := func() bool { return session.IsOpen() && s.set.host.Now() < end && s.Epoch() == key.epoch }
	q.Range.From, q.MaxRecords = next, math.MaxInt
	s.History.ReadWhile(q, wanted, func(_ record.Page, err error) {
		if further := history.ResumeAt(err); further > next && wanted() {
			s.passUnexplainedStubs(session, r, key, q, further, end)
			return
		}
		if _, known := s.unexplained[key]; !known && (s.unexplained == nil || len(s.unexplained) >= maxUnexplainedStreams) {
			s.unexplained = map[stubsKey]record.Offset{}
		}
		s.unexplained[key] = max(s.unexplained[key], next)
		session.EndScan()
		session.Fail(r, api.Code_RETRY, "the stream's first events are gone, and the read will begin after them")
	})
}
