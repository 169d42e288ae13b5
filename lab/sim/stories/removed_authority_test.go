package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// removeFromCutOff cuts all but two voters off, removes some of those, and revokes a token. It returns the last that is cut off.
func (s *story) removeFromCutOff(count int) *sim.Node {
	s.Run(time.Second)
	cutOff := append(s.Others(s.Voters()...), s.Voters()[2])
	s.Isolate(cutOff...)
	for _, n := range cutOff[:count] {
		s.insist(&api.Admin{Remove: n.Addr, Force: true}, func() bool { return !s.Map().Has(n.ID()) })
	}
	s.revokeDuringCut(cutOff...)
	s.Run(3 * timing.RevocationWait)
	return cutOff[len(cutOff)-1]
}

func TestMembersThatAreCutOffWithARemovedNodeMissNoRevocation(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	member := s.removeFromCutOff(1)
	s.expect(s.accepts(member, liveAdmin) && !enforces(2, s.Nodes...), "the revocation counts as enforced")
	s.Heal()
	s.until(func() bool { return enforces(2, s.Nodes...) })
	s.expect(!s.accepts(member, liveAdmin), "the member still accepts the token")
}

func TestARevocationWaitsOutTheLeaseOfARemovedNode(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 4})
	s.Run(time.Second)
	n := s.Others(s.Voters()...)[0]
	s.Isolate(n)
	s.insist(&api.Admin{Remove: n.Addr, Force: true}, func() bool { return !s.Map().Has(n.ID()) })
	s.ChangeTokens(access.Change{Revoke: liveAdmin}, n)
	s.expect(s.accepts(n, liveAdmin), "the story is not staged")
	s.until(func() bool { return enforces(2, s.Nodes...) })
	s.expect(!s.accepts(n, liveAdmin), "the removed node accepts the token")
}

func TestARevocationNeedsOnlyHalfOfAClusterThatHasShrunk(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	s.Run(time.Second)
	spare := s.Others(s.Voters()...)
	spare[0].Crash()
	s.remove(spare[0])
	s.Run(5 * time.Second)
	s.revokeDuringCut(spare[1], s.Voters()[2])
	s.RunUntil(timing.RevocationWait, func() bool { return enforces(2, s.Nodes...) })
}

// The two voters can't tell three nodes that run on together from three that have died.
// removed_authority_slow_test.go goes on until the revocation returns.
func TestARevocationNamesTheMemberThatItWaitsForAndThenTheRemovedNodes(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	member := s.removeFromCutOff(2)
	s.expect(s.accepts(member, liveAdmin) && !enforces(2, s.Nodes...), "the revocation counts as enforced")
	awaited := s.Leader().UnawareOfRevocations()
	s.expect(slices.Equal(awaited, []string{member.Addr}), "the revocation is said to wait for %v", awaited)
	s.insist(&api.Admin{Remove: member.Addr, Force: true}, func() bool { return !s.Map().Has(member.ID()) })
	s.Run(3 * timing.RevocationWait)
	s.expect(s.accepts(member, liveAdmin) && !enforces(2, s.Nodes...), "the revocation counts as enforced, though the removed nodes run on")
	awaited = s.Leader().UnawareOfRevocations()
	s.expect(len(awaited) == 3 && slices.Contains(awaited, member.Addr), "the revocation is said to wait for %v", awaited)
}

// The others see the same if the node runs on among those that are cut off, and its name has gone to a new machine.
func TestARevocationCountsANodeThatWasReplacedWhileOthersAreCutOff(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5})
	s.Run(time.Second)
	spare := s.Others(s.Voters()...)
	s.Isolate(spare[1], s.Voters()[2])
	old := spare[0].ID()
	spare[0].Crash()
	spare[0].Wipe()
	spare[0].Start()
	s.until(func() bool { return !s.Map().Has(old) && spare[0].Map() != nil })
	s.revokeDuringCut(spare[1], s.Voters()[2])
	s.Run(3 * timing.RevocationWait)
	s.expect(!enforces(2, s.Nodes...), "the revocation counts as enforced")
	s.Heal()
	s.until(func() bool { return enforces(2, s.Nodes...) })
}
