package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A client can hear of a new epoch before this node is ready in it. Its requests
// are parked meanwhile, which is quicker than having it try again.

type parkedRequest struct {
	session *Session
	request *api.Request
	bytes   int
	// since is when it was last parked, and arrived when it reached the node.
	since, arrived time.Duration
}

// canAnswer reports whether the shard can answer a request now, as its writer or
// as any replica. Otherwise it parks the request or turns it away.
func (s *shard) canAnswer(session *Session, r *api.Request, asWriter bool, arrived time.Duration) bool {
	able, named := s.Ready(), s.IsReplica()
	if asWriter {
		able, named = s.Serving(), s.IsWriter()
	}
	switch behind := record.Epoch(r.Epoch) > s.Epoch(); {
	case able && !behind:
		return true
	case !named && !behind:
		session.fail(r, api.Code_MOVED, "")
	case s.node.parkedBytes > s.node.config.Tuning.PendingBytes:
		session.fail(r, api.Code_BUSY, "")
	default:
		const overhead = 256
		p := parkedRequest{session, r, api.HeldBytes(r, r.SizeVT()) + overhead, s.node.host.Now(), arrived}
		s.parked = append(s.parked, p)
		s.node.parkedBytes += p.bytes
	}
	return false
}

func (s *shard) unpark(n int) []parkedRequest {
	first := s.parked[:n]
	s.parked = slices.Clone(s.parked[n:])
	for _, p := range first {
		s.node.parkedBytes -= p.bytes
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
		p.session.fail(p.request, api.Code_RETRY, "the shard is between epochs")
	}
}
