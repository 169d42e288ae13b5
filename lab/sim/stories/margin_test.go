package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about the last eighth of a --max-bytes that refuses events.

// beginNearTheLimit has lasting events take just over seven eighths, beside a namespace whose events soon go.
func beginNearTheLimit(t *testing.T) *story {
	s := begin(t, sim.Config{MaxBytes: tenantsLimit})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "logs/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	for !s.Nodes[0].Status().RefusingAtLimit {
		s.appendAs(access.NoTenant, orders, strings.Repeat(".", 1000))
	}
	s.Run(time.Second)
	return s
}

func TestAppendsResumeOnceABurstHasAgedOutOfTheLastEighth(t *testing.T) {
	s := beginNearTheLimit(t)
	s.expect(s.floodAs(access.NoTenant, "logs/burst").GetCode() == api.Code_FULL, "the burst was not refused")
	s.Run(20 * time.Second)
	s.expect(s.Nodes[0].Status().RefusingAtLimit, "the log has left the last eighth")
	answer := s.appendAs(access.NoTenant, "logs/next", strings.Repeat(".", 1000))
	s.expect(answer.Code == api.Code_OK, "with %d bytes in the log, an append got %v", s.Nodes[0].Status().DiskBytes, answer)
}

func TestASteadyLoadThatFitsTheLastEighthIsNeverRefused(t *testing.T) {
	s := beginNearTheLimit(t)
	for i := range 30 {
		answer := s.appendAs(access.NoTenant, "logs/steady", strings.Repeat(".", 500))
		s.expect(answer.Code == api.Code_OK, "append %d got %v", i, answer)
		s.Run(5 * time.Second)
	}
}

func TestRestartsLetALogGrowNoFurtherThanItsLimit(t *testing.T) {
	s := beginNearTheLimit(t)
	for range 4 {
		s.floodAs(access.NoTenant, orders)
		for _, n := range s.Nodes {
			n.Restart()
			s.Run(5 * time.Second)
		}
	}
	for _, n := range s.Nodes {
		s.expect(n.Status().DiskBytes <= tenantsLimit, "%v has %d bytes", n, n.Status().DiskBytes)
	}
}

func TestATenantGetsHalfOfTheLastEighthThoughItFloodsOneWriterAfterAnother(t *testing.T) {
	s := beginWithTenants(t, sim.Config{Shards: 3})
	const limit = 1_000_000
	for _, n := range s.Nodes {
		n.Volume.MaxBytes = limit
	}
	for !s.Nodes[0].Status().RefusingAtLimit {
		s.appendAs(access.NoTenant, orders, strings.Repeat(".", 2000))
	}
	s.Run(time.Second)
	before := s.Nodes[0].Status().DiskBytes
	for shard := range record.ShardID(3) {
		for s.appendAs(busyTenant, s.NameIn(shard), strings.Repeat(".", 600)).Code == api.Code_OK {
			s.Run(200 * time.Millisecond)
		}
	}
	taken := s.Nodes[0].Status().DiskBytes - before
	s.expect(taken > limit/32 && taken <= limit/16, "the tenant took %d bytes", taken)
}
