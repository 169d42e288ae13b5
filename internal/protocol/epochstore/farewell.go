package epochstore

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A voter that is stopped in good order need not wait for every other voter when it
// starts again. It first retires from Raft, and then tells one other voter, its keeper,
// its final term and last entry: its farewell. The keeper holds that in memory and hands
// it to the voter's next boot, which then knows all that it has ever voted for or
// acknowledged, whichever disk it was started on.
//
// A farewell would be dangerously stale if a later boot had taken part in Raft since.
// The keeper can rule that out, because such a boot must have spoken to it:
//
//   - With three voters, the restart check passes only once both others have answered,
//     or once the keeper has. There is one keeper, so it is asked in either case.
//     The next boot can't skip the check by a proof, since the noted term is emptied (proof.go).
//   - The keeper gives a farewell only to the first other boot that it hears from.
//   - While the retired voter is silent, the voters can't change without an entry in the
//     keeper's log, and on such an entry the keeper forgets every farewell.
//
// No farewell is written to a disk, so no copy of a disk can bring one back. If the
// keeper restarts too, the farewell is gone and the voter waits as it would after a power cut.
// A disk that proves old does note what it lacks, but that never shortens a check (blank.go).
//
// Only an operator can let a boot take part unseen, by vouching for its disk while the
// keeper runs but is cut off. That is why vouching requires absent nodes to be stopped.

// A retirement is this node's own way out of Raft.
type retirement struct {
	// began is when Retire was first called, or 0.
	began time.Duration
	// keeper is the address that the farewell goes to. It is set when the node
	// leaves Raft, and this boot never takes part again.
	keeper string
	// ticketed is set once the keeper has sent a ticket.
	ticketed bool
	done     bool
}

// A visit is what a keeper remembers of the boot of another voter that it heard last.
type visit struct {
	boot shardmap.Boot
	// ticket is random. A farewell must quote it, which proves that the keeper has
	// heard from no other boot since the sender was alive, however late it arrives.
	ticket uint64
	// left is this boot's farewell, and inherited that of the boot before. Either may be nil.
	left, inherited *peer.Farewell
}

// Retire takes a stopping voter out of Raft for good, and leaves its farewell with
// another. It is called at each tick until Retired is true.
func (s *Store) Retire() {
	r, now := &s.retirement, s.host.Now()
	if r.began == 0 {
		r.began = now
	}
	if now-r.began > timing.FarewellTimeout {
		r.done = true
	}
	if r.keeper != "" && !r.ticketed && !s.isFitToKeep(r.keeper) {
		s.changeKeeper()
	}
	// A farewell that told of an unsynced entry would make a good disk look old.
	if r.done || r.keeper != "" || s.log.savingSince != 0 {
		return
	}
	keeper := s.chooseKeeper()
	if keeper == "" || !s.votersSettled() {
		r.done = true
		return
	}
	s.host.Disk.NoteTerm(0)
	r.keeper, s.raft = keeper, nil
	s.askAt(keeper)
}

// Retiring reports whether Retire has been called.
func (s *Store) Retiring() bool { return s.retirement.began != 0 }

// Retired reports whether the farewell has been left, or given up.
func (s *Store) Retired() bool { return s.retirement.done }

// chooseKeeper returns the address of another voter that is likely to keep running, or "".
func (s *Store) chooseKeeper() string {
	for _, voter := range s.log.applied.VoterList() {
		if s.isFitToKeep(voter.Addr) {
			return voter.Addr
		}
	}
	return ""
}

func (s *Store) isFitToKeep(addr string) bool {
	voter, _ := s.log.applied.MemberAt(addr)
	m := s.view().Member(voter.ID)
	return m.ID != s.host.ID() && m.Reachable && m.Said.Term != 0 && !m.Said.Leaving
}

// changeKeeper turns to the other voter, since the first has failed before it sent a ticket.
// It can't hold the farewell without one, so there is still only one keeper.
func (s *Store) changeKeeper() {
	if keeper := s.chooseKeeper(); keeper != "" {
		s.retirement.keeper = keeper
		s.askAt(keeper)
	}
}

// votersSettled reports whether this node is one of exactly three voters, and has helped
// with no change of them that it has yet to apply. Both ends of a farewell must be.
func (s *Store) votersSettled() bool {
	return s.raft != nil && !s.behind && s.isVoter(s.log.applied) &&
		len(s.log.applied.VoterList()) == shardmap.Voters && len(s.log.pendingMemberChanges()) == 0
}

// farewellFor returns the farewell to send to addr, or nil if it is not this node's keeper.
func (s *Store) farewellFor(addr string) *peer.Farewell {
	if s.retirement.keeper == "" || addr != s.retirement.keeper {
		return nil
	}
	farewell := &peer.Farewell{Ticket: s.answers[addr].Ticket, Term: s.log.hardState.GetTerm()}
	farewell.LastTerm, farewell.LastIndex = s.log.last()
	return farewell
}

// onKeepersAnswer ends the retirement once the keeper holds the farewell, or
// won't take it. Otherwise the answer has brought the ticket to send it with. That is
// done at once only the first time, so that the two can't keep each other busy.
func (s *Store) onKeepersAnswer(standing peer.RaftStatus) {
	r := &s.retirement
	if standing.HoldsFarewell || standing.Ticket == 0 {
		r.done = true
	} else if !r.ticketed {
		r.ticketed = true
		s.askAt(r.keeper)
	}
}

// noteVisit records that a boot of another node has been heard from. It returns nil
// for a node that is not a voter, which keeps the visits few.
func (s *Store) noteVisit(from peer.Sender) *visit {
	last := s.visits[from.Node]
	if last != nil && last.boot == from.Boot {
		return last
	}
	if last == nil && !s.isOtherVoter(from.Node) {
		return nil
	}
	next := &visit{boot: from.Boot, ticket: s.host.Rand.Uint64() | 1}
	if last != nil {
		next.inherited = last.left
	}
	s.visits[from.Node] = next
	return next
}

func (s *Store) isOtherVoter(id shardmap.NodeID) bool {
	if s.log.applied == nil || id == s.host.ID() {
		return false
	}
	member, _ := s.log.applied.Member(id)
	return member.Voter
}

// keepFarewell takes any farewell in a StatusRequest, and fills in the keeper's part of the answer.
func (s *Store) keepFarewell(from peer.Sender, ask peer.StatusRequest, standing *peer.RaftStatus) {
	v := s.noteVisit(from)
	if v == nil {
		return
	}
	standing.Farewell = v.inherited
	if ask.Farewell == nil || ask.Addr != s.host.From.Addr || !s.votersSettled() || !s.isOtherVoter(from.Node) {
		return
	}
	if ask.Farewell.Ticket == v.ticket {
		v.left = ask.Farewell
	}
	standing.Ticket, standing.HoldsFarewell = v.ticket, v.left != nil
}

// inherit takes the farewell of this node's previous boot.
func (s *Store) inherit(farewell *peer.Farewell) {
	s.farewell = farewell
	s.host.Count(coverage.FarewellInherited)
	if term, index := s.log.last(); older(term, index, farewell.LastTerm, farewell.LastIndex) {
		s.host.Count(coverage.FarewellShowedOldDisk)
		s.host.Log.Warn("this disk lacks entries of the epoch store that it had when the node stopped: it is an old copy, or damaged")
		s.host.Disk.MarkDamaged()
		s.log.hadTerm, s.log.hadIndex = farewell.LastTerm, farewell.LastIndex // Saved with the term that Raft starts in.
	}
}
