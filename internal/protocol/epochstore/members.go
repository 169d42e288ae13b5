package epochstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// NeededToReplaceVoter reports whether the store would lose its quorum if this node
// stopped now, but would not once an absent voter has been replaced.
func (s *Store) NeededToReplaceVoter() bool {
	m, view := s.host.Map, s.view()
	quorumWith := view.Majority(votes, canSync)
	quorumWithout := view.Majority(votes, func(v *health.Member) bool { return canSync(v) && v.ID != s.host.ID() })
	replaceable := len(m.VoterList()) > shardmap.Voters || m.NextVoter(s.couldVote) != 0
	return quorumWith && !quorumWithout && replaceable
}

// AwaitsMoveOfVote reports whether this node, which is stopping, votes and can be replaced. If it
// exited first, another voter's crash would stop the store. A leader of release 0.4.0 won't replace it.
func (s *Store) AwaitsMoveOfVote() bool {
	m, view := s.host.Map, s.view()
	isOld := func(v *health.Member) bool {
		return v.Said.Leads && v.Reachable && v.Said.NewestVersion < api.ClusterVersion4
	}
	if s.raft == nil || view.Any(isOld) || !view.Majority(votes, canSync) {
		return false
	}
	return len(m.VoterList()) > shardmap.Voters || s.isVoter(m) && m.NextVoter(s.couldVote) != 0
}

// canSync reports whether a member could acknowledge an entry now.
func canSync(m *health.Member) bool { return m.Reachable && !m.Said.Stuck }

// couldVote reports whether a member is in a state to be given a vote, however slow it is.
func (s *Store) couldVote(n shardmap.Member) bool {
	m := s.view().Member(n.ID)
	return m.Usable && canSync(m) && m.Said.Term != 0 && !s.keepsRestarting(n.ID)
}

// couldVotePromptly reports whether a member could vote, and has no fault.
func (s *Store) couldVotePromptly(n shardmap.Member) bool {
	return s.couldVote(n) && s.view().Member(n.ID).Fault == health.None
}

// keepsVoteForZone reports whether a voter is only slow, and the voters would cover fewer
// zones without it. A zone that is far away is slow for good, and if it lost its vote,
// the loss of another zone would stop the store.
func (s *Store) keepsVoteForZone(voter *health.Member) bool {
	zones := map[string]bool{}
	for _, member := range s.host.Map.Members {
		if member.State == shardmap.Active && s.couldVotePromptly(member) {
			zones[member.Zone] = true
		}
	}
	return voter.IsSlow() && !zones[voter.Zone] && len(zones) < shardmap.Voters
}

// isFailing reports whether a voter should lose its vote. With one that is limping, every
// close would wait for it if a second failed.
func (s *Store) isFailing(n shardmap.Member) bool {
	voter := s.view().Member(n.ID)
	switch {
	case voter.State != shardmap.Active || s.keepsRestarting(n.ID):
		return true
	case voter.Fault == health.Silent:
		return voter.SeemsDead()
	case voter.Said.Leaving:
		return true
	}
	limping := (voter.Relieved || voter.Fault == health.SlowDisk) && voter.FaultFor > timing.ReplaceVoterAfter
	return limping && voter.ID != s.host.ID() && !s.keepsVoteForZone(voter)
}

// nextMemberChange returns the most pressing change that the members need.
func (s *Store) nextMemberChange() (shardmap.MemberChange, bool) {
	if change, ok := s.nextVoterChange(); ok {
		return change, true
	}
	for _, m := range s.view().Members {
		switch {
		case m.State == shardmap.Active && m.Fault == health.Silent && m.GoneFor > s.AwayAfter:
			return shardmap.MemberChange{Op: shardmap.MarkAway, ID: m.ID}, true
		case m.State == shardmap.Away && m.Usable:
			return shardmap.MemberChange{Op: shardmap.MarkBack, ID: m.ID}, true
		}
	}
	return shardmap.MemberChange{}, false
}

// proposeOwnChanges proposes what only this node knows that the map should say of it.
func (s *Store) proposeOwnChanges() {
	if !s.Available() {
		return
	}
	s.raiseOldMap()
	self, _ := s.host.Map.Member(s.host.ID())
	if zone, moves := s.NextZone(); moves {
		s.Propose(shardmap.Command{Member: &shardmap.MemberChange{Op: shardmap.Rezone, ID: self.ID, Zone: zone}})
	}
	s.noteSaved(self)
}

// NextZone returns the zone that this member belongs in, and whether the map has it in another.
// A release that didn't trim the flag may have stored one with spaces round it.
func (s *Store) NextZone() (zone string, moves bool) {
	self, _ := s.host.Map.Member(s.host.ID())
	zone = cmp.Or(s.Zone, input.Trim(self.Zone))
	return zone, zone != self.Zone
}

// An unfitness says how badly a voter is placed to keep its vote. The worst goes first, or a
// slow spare that was given a dead voter's vote could lose it again in that one's place.
type unfitness int

const (
	fit unfitness = iota
	// crowded voters share a zone with another.
	crowded
	// absent voters have only just failed, at a time when there is one voter too many.
	absent
	// slow voters are failing, but only in that they are late.
	slow
	// leaving voters are failing in some other way, but still acknowledge entries.
	leaving
	// useless voters can't be counted on for a quorum.
	useless
)

func (s *Store) unfitness(n shardmap.Member) unfitness {
	voter := s.view().Member(n.ID)
	switch failing := s.isFailing(n); {
	case failing && (!canSync(voter) || s.keepsRestarting(n.ID)):
		return useless
	case failing && (n.State != shardmap.Active || voter.Said.Leaving || !voter.IsSlow()):
		return leaving
	case failing:
		return slow
	case !canSync(voter) && len(s.host.Map.VoterList()) > shardmap.Voters:
		return absent
	case n.ID != s.host.ID() && s.sharesZoneWithVoter(n):
		return crowded
	}
	return fit
}

func (s *Store) sharesZoneWithVoter(n shardmap.Member) bool {
	return slices.ContainsFunc(s.host.Map.Members, func(v shardmap.Member) bool { return v.Voter && v.Zone == n.Zone && v.ID != n.ID })
}

// worstVoter returns the first of the voters that are least fit. Where all are fit, it is not this node.
func (s *Store) worstVoter() (shardmap.Member, unfitness) {
	voters := s.host.Map.VoterList()
	worst := slices.MaxFunc(voters, func(a, b shardmap.Member) int { return cmp.Compare(s.unfitness(a), s.unfitness(b)) })
	if s.unfitness(worst) == fit && worst.ID == s.host.ID() {
		worst = voters[len(voters)-1]
	}
	return worst, s.unfitness(worst)
}

// nextVoterChange replaces a voter that is failing, or that shares its zone with
// another while some zone has none. It adds one first, so that the map is never
// on fewer disks, and fourth.go then takes the worst one's vote.
func (s *Store) nextVoterChange() (shardmap.MemberChange, bool) {
	voters := len(s.host.Map.VoterList())
	_, unfit := s.worstVoter()
	spare := s.spareFor(unfit, voters < shardmap.Voters)
	return shardmap.MemberChange{Op: shardmap.Promote, ID: spare}, spare != 0 && voters <= shardmap.Voters
}

// spareFor returns a member that would be better than a voter that is so unfit, or than a
// vacant seat. It returns 0 if there is none.
func (s *Store) spareFor(unfit unfitness, vacant bool) shardmap.NodeID {
	m := s.host.Map
	switch {
	case vacant || unfit > slow:
		return cmp.Or(m.NextVoter(s.couldVotePromptly), m.NextVoter(s.couldVote))
	case unfit == slow:
		return m.NextVoter(s.couldVotePromptly)
	case unfit == crowded:
		return m.NextVoter(func(n shardmap.Member) bool { return s.couldVote(n) && !s.isFailing(n) && !s.sharesZoneWithVoter(n) })
	}
	return 0
}

// restarts counts a member's boots since it last had one that lasted.
type restarts struct {
	boot  shardmap.Boot
	at    time.Duration
	count int
}

// crashLoop is how many short boots in a row cost a member its vote.
const crashLoop = 4

func (s *Store) watchBoots() {
	now := s.host.Now()
	for _, m := range s.view().Members {
		last := s.restarts[m.ID]
		if last.boot == m.Boot {
			continue
		}
		if now-last.at > timing.ShortBoot {
			last.count = 0
		}
		s.restarts[m.ID] = restarts{m.Boot, now, last.count + 1}
	}
}

// keepsRestarting reports whether a member is in a crash loop. It may never be silent for
// long, but it would not pass its restart check if a second voter failed.
func (s *Store) keepsRestarting(id shardmap.NodeID) bool {
	r := s.restarts[id]
	return r.count >= crashLoop && s.host.Now()-r.at <= timing.ShortBoot
}
