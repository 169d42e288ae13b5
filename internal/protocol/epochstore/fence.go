package epochstore

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// This file is what every node does so that another's restart check is safe (check.go).
// It honours that node's fence, and it keeps candidates from running ahead of a quorum.

// A fenceRequest is a StatusRequest whose fence this node has yet to sync.
type fenceRequest struct {
	from peer.Sender
	ask  peer.StatusRequest
}

// noteFence keeps a StatusRequest until its fence is synced, in the place of any earlier
// one from the same address.
func (s *Store) noteFence(from peer.Sender, ask peer.StatusRequest) {
	if ask.Fence <= s.log.savedTerm || s.host.Map == nil || !s.Heeds(from) {
		return
	}
	s.fenceRequests = slices.DeleteFunc(s.fenceRequests, func(r fenceRequest) bool { return r.from.Addr == from.Addr })
	s.fenceRequests = append(s.fenceRequests, fenceRequest{from, ask})
}

// honourFences moves to each term that was asked for, and answers again once it is synced.
func (s *Store) honourFences() {
	if s.raft != nil && s.awaitsMove() {
		return
	}
	requests := s.fenceRequests
	s.fenceRequests = nil
	for _, r := range requests {
		if r.ask.Fence <= s.log.savedTerm {
			s.onStatusRequest(r.from, r.ask)
		} else {
			s.moveTo(r.ask.Fence)
			// A fence is no election to leave time for. A node in a crash loop would put off all real ones.
			s.electionTerm = max(s.electionTerm, r.ask.Fence)
			s.fenceRequests = append(s.fenceRequests, r)
		}
	}
}

// moveTo takes this node to a term, if that is later than its own, and has it synced. It
// does nothing while Raft isn't running and another save is under way.
func (s *Store) moveTo(term uint64) {
	state := s.log.hardState
	if term <= state.GetTerm() {
		return
	}
	if s.raft != nil {
		// Raft has no call for this, but takes up the term of any message. It refuses only responses.
		_ = s.raft.Step(&raftpb.Message{Type: new(raftpb.MsgForgetLeader), Term: &term})
	} else if s.log.savingSince == 0 {
		s.log.save(&raftpb.HardState{Term: &term, Commit: state.Commit}, nil, nil, s.CompactAfter, s.check)
	}
}

// followCandidate moves to the present term of a node that asks for a pre-vote. A candidate
// stands only with a quorum's pre-votes, so it is never more than one term ahead of a quorum.
func (s *Store) followCandidate(preVote *raftpb.Message) { s.moveTo(preVote.GetTerm() - 1) }

// isStalePreVote reports whether a message grants a pre-vote for a term other than the
// next. Raft would count one for the present term, though its sender may still be a term
// behind, and the candidate would then stand two terms ahead of its quorum.
func (s *Store) isStalePreVote(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() && m.GetTerm() != s.raft.BasicStatus().GetTerm()+1
}
