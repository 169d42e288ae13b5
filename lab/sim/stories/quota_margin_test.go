package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestAQuotaIsPassedByTwoSecondsWorthAtMostWithoutAQuorum(t *testing.T) {
	if knownbug.Expect(t, "faults-let-a-quota-be-passed", `events were stored, with room for`) {
		return
	}
	const perSecond = 10
	s := begin(t, sim.Config{Nodes: 5, Shards: 8})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	p := s.press(perSecond, 32, clientcore.ErrOverQuota)
	s.Run(15 * time.Second)
	for _, n := range s.Voters()[:2] {
		n.Crash()
	}
	s.Run(time.Minute)
	s.expect(p.stored <= quotaEvents+2*perSecond, "%d events were stored, with room for %d", p.stored, quotaEvents)
}
