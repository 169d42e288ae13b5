package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// Four of six nodes are cut off, and are still most of their own map when two of them are removed.
func TestMembersThatAreCutOffWithRemovedNodesMissNoRevocation(t *testing.T) {
	if knownbug.Expect(t, "removed-nodes-keep-a-revoked-token-working", `the revocation counts as enforced`) {
		return
	}
	s := beginApart(t, sim.Config{}).withAdmins()
	s.WaivePromises() // The operator is wrong that the disks are gone.
	s.Run(time.Second)
	member, a, b := s.cast()
	s.revokeDuringCut(s.Others(s.Voters()[:2]...)...)
	for _, n := range []*sim.Node{a, b} {
		s.insist(&api.Admin{Remove: n.Addr, Force: true}, func() bool { return !s.Map().Has(n.ID()) })
	}
	s.Run(3 * timing.RevocationWait)
	s.expect(!s.accepts(member, liveAdmin) || !enforces(2, s.Nodes...), "the revocation counts as enforced, and a member accepts the token")
}
