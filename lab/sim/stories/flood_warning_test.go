package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories the writer is behind on some tenants' renewals, which is no reason to warn the others.

func (s *story) registerAs(tenant access.Tenant, service string, ttl time.Duration) {
	r := write(s.Rand.Uint64()|1, "")
	r.Write.Name, r.Write.Events, r.Write.Register = service, nil, &api.Instance{Service: service, Instance: "a", TtlMs: uint32(ttl.Milliseconds())}
	s.expectCode(s.DialWithToken(s.Writer(0), access.TokenID(tenant), tenant).Send(r), api.Code_OK)
}

func (s *story) lookUpAt(n *sim.Node, service string) *api.Response {
	answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(service)}}).Wait()
	s.expect(answer.Code == api.Code_OK, "a look-up of %s at %v got %v", service, n, answer)
	return answer
}

func TestAFloodPutsNoWarningOnAnothersServiceAfterAHandover(t *testing.T) {
	for name, follows := range map[string]bool{"the flood ends": false, "the flood follows": true} {
		t.Run(name, func(t *testing.T) {
			s := beginWithTenants(t, sim.Config{})
			s.Run(10 * time.Second)
			s.registerAs(quietTenant, "quiet", 10*time.Minute)
			s.registerAs(busyTenant, "busy", 4*time.Second)
			old := s.Writer(0)
			for _, n := range s.Nodes {
				if n == old || follows {
					n.TenantLags = map[access.Tenant]time.Duration{busyTenant: time.Second}
				}
			}
			s.Run(10 * time.Second)
			old.Terminate()
			s.until(func() bool { return !old.Running() })
			for range 10 {
				for _, n := range s.Others(old) {
					quiet, busy := s.lookUpAt(n, "quiet"), s.lookUpAt(n, "busy")
					s.expect(!quiet.ExpiryHeld, "another tenant's service is warned of %q at %v", quiet.ExpiryHeldReason, n)
					s.expect(busy.ExpiryHeld, "the late lease is listed without a warning at %v", n)
				}
				s.Run(100 * time.Millisecond)
			}
		})
	}
}

func TestEightTenantsFloodsPutNoWarningOnAnothersService(t *testing.T) { floodAround(t, 8) }

func TestNineTenantsFloodsPutNoWarningOnAnothersService(t *testing.T) { floodAround(t, 9) }

func TestAHundredTenantsFloodsPutNoWarningOnAnothersService(t *testing.T) { floodAround(t, 100) }

// floodAround has so many tenants flood, whose services sort on both sides of a quiet one's.
func floodAround(t *testing.T, tenants int) {
	s := beginWithTenants(t, sim.Config{})
	s.Run(10 * time.Second)
	s.registerAs(quietTenant, "m", 10*time.Minute)
	lags := map[access.Tenant]time.Duration{}
	for i := range tenants {
		tenant := access.Tenant(100 + i)
		s.registerAs(tenant, fmt.Sprint("a", i), 4*time.Second)
		s.registerAs(tenant, fmt.Sprint("z", i), 4*time.Second)
		lags[tenant] = time.Second
	}
	s.Writer(0).TenantLags = lags
	s.Run(10 * time.Second)
	for _, n := range s.Nodes {
		for i := range tenants {
			for _, service := range []string{fmt.Sprint("a", i), fmt.Sprint("z", i)} {
				s.expect(s.lookUpAt(n, service).ExpiryHeld, "the late lease of %s is listed without a warning at %v", service, n)
			}
		}
		s.expect(!s.lookUpAt(n, "m").ExpiryHeld, "another tenant's service is warned at %v", n)
	}
}
