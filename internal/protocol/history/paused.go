package history

import "github.com/harborline/tideline/internal/protocol/record"

// A read of a stream from below its floor has no answer until it has got to the floor: see stopsShortOfStub.
// No page can say how far it has come, so one that is cut short leaves that here, and the next try goes on from there.

// maxPausedReads bounds Shard.paused.
const maxPausedReads = 1024

// A pausedRead has its history, since a rebuilt map may give the same offsets to other records.
type pausedRead struct {
	history  uint64
	stream   string
	from     record.Offset
	onlySure bool
}

func (s *Shard) pausedAs(q record.Query) pausedRead {
	return pausedRead{s.all.Map.History(), q.Filter.Name, q.Range.From, q.OnlySure}
}

// pause notes that a read has found nothing below next.
func (s *Shard) pause(q record.Query, next record.Offset) {
	read := s.pausedAs(q)
	if _, known := s.paused[read]; s.paused == nil || !known && len(s.paused) >= maxPausedReads {
		s.paused = map[pausedRead]record.Offset{}
	}
	s.paused[read] = max(next, s.paused[read])
}

// resume returns where a read's search begins.
func (s *Shard) resume(q record.Query) record.Offset {
	if len(s.paused) == 0 || q.Filter.Class != record.Stream || q.Backward || q.Range.From < s.reach(q) {
		return q.Start()
	}
	return max(q.Start(), min(s.paused[s.pausedAs(q)], q.Range.To, s.replica.Progress().Applied))
}
