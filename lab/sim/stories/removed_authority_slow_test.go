//go:build slow

package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// outwait runs until the revocation returns, which must be within the wait for a removed majority. None of the nodes may accept the token then.
func (s *story) outwait(running ...*sim.Node) {
	s.t.Helper()
	for end := s.Now() + timing.VoterWait; !enforces(2, s.Nodes...); s.Run(timing.TokenTrust / 2) {
		s.expect(s.Now() < end, "the members that are left can't revoke a token")
	}
	for _, n := range running {
		s.expect(!s.accepts(n, liveAdmin), "%v accepts the token", n.Addr)
	}
}

func TestRemovedNodesThatWereMostOfTheClusterMissNoRevocation(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5, Shards: 1})
	cutOff := s.Others(s.Voters()[:2]...)
	removed := s.removeFromCutOff(3)
	s.expect(s.accepts(removed, liveAdmin), "most members accept no token without the voters")
	s.outwait(cutOff...)
}

// The two voters see the same whether the three have died or run on, so both runs have the revocation return.
func TestARevocationReturnsThoughOnlySomeOfAMajorityAreRemoved(t *testing.T) {
	s := beginWithAdmins(t, sim.Config{Nodes: 5, Shards: 1})
	left, cutOff := s.Voters()[:2], s.Others(s.Voters()[:2]...)
	s.removeFromCutOff(2)
	s.outwait(cutOff...)

	const later = liveAdmin + 1 // Its revocation takes only the usual wait.
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: later, Name: "later"}}, cutOff...)
	s.ChangeTokens(access.Change{Revoke: later}, cutOff...)
	s.RunUntil(2*timing.RevocationWait, func() bool { return enforces(3, left...) })
}

func TestMostMembersTakeTokensForALimitedTimeWithoutTheVotersAndKeepTheirLeases(t *testing.T) {
	s := beginApart(t, sim.Config{}).withAdmins()
	s.Run(time.Second)
	s.client.Register(billing, "silent", timing.VoterTrust+10*time.Second).Must()
	writer, voters := s.Writer(0), s.Voters()[:2]
	s.Isolate(voters...)
	s.Run(timing.VoterTrust - time.Second)
	s.expect(s.accepts(writer, liveAdmin), "most members refuse a good token")
	warns := slices.ContainsFunc(writer.Status().Problems, func(p string) bool { return strings.Contains(p, "tokens work for at most") })
	s.expect(warns, "status says %q", writer.Status().Problems)
	s.Run(time.Second + 2*timing.TokenTrust)
	s.expect(!s.accepts(writer, liveAdmin), "most members accept tokens for ever")
	s.Run(20 * time.Second)
	s.expect(s.countExpiries() == 0, "a lease ran down while its holder's token was turned away")
	s.Heal()
	s.Run(3 * time.Second)
	s.expect(s.accepts(writer, liveAdmin), "the token is refused though the voters are back")
}
