package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A client can hear of a new epoch before this node is ready in it. Its requests
// are parked meanwhile, which is quicker than having it try again.
//
// A client that finds a writer silent also sends its requests to the shard's successor, as hedges. They
// are parked until this node takes the shard over, or until it hears from the writer, which is then alive.

// hedgesPart is the part of the room for parked requests beyond which hedges are turned away.
const hedgesPart = 4

type parkedRequest struct {
	session *Session
	request *api.Request
	bytes   int
	// since is when it was last parked, and arrived when it reached the node.
	since, arrived time.Duration
	// reason is what its client is told if it has to retry.
	reason string
}

// canAnswer reports whether the shard can answer a request now, as its writer or
// as any replica. Otherwise it parks the request or turns it away.
func (s *shard) canAnswer(session *Session, r *api.Request, asWriter bool, arrived time.Duration) bool {
	able, named := s.Ready(), s.IsReplica()
	if r.Hedge {
		able = s.Serving()
	} else if asWriter {
		able, named = s.Serving(), s.IsWriter()
	}
	switch behind := record.Epoch(r.Epoch) > s.Epoch(); {
	case able && !behind && (r.Write == nil || !s.holdsWrites()):
		if r.Hedge {
			session.NoteServedHedge()
			s.set.host.Count(coverage.HedgeServed)
		}
		return true
	case !named && !behind:
		session.LacksRoute(r)
		session.Fail(r, api.Code_MOVED, "")
	case r.Hedge && !s.set.hasRoomForHedge(r):
		session.Fail(r, api.Code_BUSY, "the node has no room for hedges")
	default:
		s.park(session, r, arrived, "the shard is between epochs, or waits for a backup")
	}
	return false
}

// park keeps a request until handleParked, or turns it away if there is no room.
func (s *shard) park(session *Session, r *api.Request, arrived time.Duration, reason string) {
	if s.set.parkedBytes > s.set.tuning.PendingBytes {
		session.Fail(r, api.Code_BUSY, "")
		return
	}
	const overhead = 256
	p := parkedRequest{session, r, api.HeldBytes(r, r.SizeVT()) + overhead, s.set.host.Now(), arrived, reason}
	s.parked = append(s.parked, p)
	session.Trace(r.Id).Enter(latency.Parked)
	s.set.parkedBytes += p.bytes
	if r.Hedge && !s.hasHedges {
		s.hasHedges, s.set.hedged = true, append(s.set.hedged, s)
	}
}

func (set *Set) hasRoomForHedge(r *api.Request) bool {
	needsCredit := set.sessions.IsRationing() && len(r.Write.GetEvents()) > 0
	return !needsCredit && set.parkedBytes <= set.tuning.PendingBytes/hedgesPart
}

// RefuseNeedlessHedges turns away the hedges whose writer has been heard well after they came.
// A client can't call a write refused while its hedge is parked, so they don't wait to expire.
func (set *Set) RefuseNeedlessHedges() {
	set.hedged = slices.DeleteFunc(set.hedged, func(s *shard) bool {
		writer := set.detector.View().Member(s.Info().Open().Writer().Node)
		code, stay := api.Code_RETRY, timing.HedgeStay
		if set.sessions.IsTooBusyForHedges() {
			code, stay = api.Code_BUSY, 0
		}
		s.hasHedges = false
		s.parked = slices.DeleteFunc(s.parked, func(p parkedRequest) bool {
			needless := p.request.Hedge && !s.IsWriter() && !writer.Relieved && writer.HeardAt > p.arrived+stay
			if needless {
				set.parkedBytes -= p.bytes
				set.host.Count(coverage.HedgeNeedless)
				p.session.Fail(p.request, code, "the shard's writer is alive")
			}
			s.hasHedges = s.hasHedges || (p.request.Hedge && !needless)
			return needless
		})
		return !s.hasHedges
	})
}

func (s *shard) unpark(n int) []parkedRequest {
	first := s.parked[:n]
	s.parked = slices.Clone(s.parked[n:])
	for _, p := range first {
		s.set.parkedBytes -= p.bytes
	}
	return first
}

func (s *shard) expireParked(now time.Duration) {
	if len(s.parked) == 0 {
		return
	}
	n := 0
	for n < len(s.parked) && now-s.parked[n].since > timing.LongestParking {
		n++
	}
	for _, p := range s.unpark(n) {
		p.session.Fail(p.request, api.Code_RETRY, p.reason)
	}
}
