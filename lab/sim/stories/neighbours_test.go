package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a stranger or a tenant takes what is meant for others.

func TestADeadLeaseExpiresThoughStrangersKeepHandshakesWaiting(t *testing.T) {
	const awayAfter = 6 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.WaiveLost() // The checkers know nothing of handshakes.
	s.client.Register(billing, "dead", time.Second).Must()
	s.Writer(0).HandshakeLag = time.Second
	s.Run(awayAfter)
	s.expectList(s.unheardIn(billing), "dead")
	s.Run(awayAfter)
	s.expectList(s.client.Discover(billing))
}

func TestOneTenantsFloodOfRenewalsPutsNoWarningOnAnothersService(t *testing.T) {
	s := beginWithTenants(t, sim.Config{})
	s.Run(10 * time.Second)
	r := write(1, "")
	r.Write.Name, r.Write.Events, r.Write.Register = "busy", nil, &api.Instance{Service: "busy", Instance: "dead", TtlMs: 1000}
	s.expectCode(s.DialWithToken(s.Writer(0), busyTenant, busyTenant).Send(r), api.Code_OK)
	s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
	s.Writer(0).TenantLags = map[access.Tenant]time.Duration{busyTenant: time.Second}
	s.Run(10 * time.Second)
	answer := s.client.Lookup(0, sim.Service(billing), 0).Must().Response
	s.expect(!answer.ExpiryHeld, "another service is warned of %q", answer.ExpiryHeldReason)
	prefix := func(name string) *api.Filter { return &api.Filter{Kind: api.Filter_PREFIX, Name: name} }
	for _, n := range s.Nodes {
		for _, c := range []struct {
			filter *api.Filter
			warned bool
		}{{sim.Service(billing), false}, {prefix("bi"), false}, {sim.Service("busy"), true}, {prefix("b"), true}, {prefix(""), true}} {
			answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: c.filter, MaxStalenessUs: api.Micros(time.Second)}}).Wait()
			s.expect(answer.Code == api.Code_OK && answer.ExpiryHeld == c.warned, "a look-up of %v got %v", c.filter, answer)
		}
	}
}

func TestAFloodPutsNoWarningOnAnothersServicesThatSortAmongItsOwn(t *testing.T) {
	s := beginWithTenants(t, sim.Config{})
	s.Run(10 * time.Second)
	register := func(tenant access.Tenant, service, instance string, ttlMs uint32) {
		r := write(s.Rand.Uint64()|1, "")
		r.Write.Name, r.Write.Events, r.Write.Register = service, nil, &api.Instance{Service: service, Instance: instance, TtlMs: ttlMs}
		s.expectCode(s.DialWithToken(s.Writer(0), access.TokenID(tenant), tenant).Send(r), api.Code_OK)
	}
	warned := map[string]bool{"app/a": true, "app/m": false, "app/shared": true, "app/z": true, "h/quiet": false}
	for _, service := range []string{"app/m", "app/shared", "h/quiet"} {
		register(quietTenant, service, "live", 600_000)
	}
	for _, service := range []string{"app/a", "app/shared", "app/z", "b/", "c/", "d/", "e/", "f/", "g/", "h/busy", "i/"} {
		register(busyTenant, service, "dead", 2000)
	}
	s.Writer(0).TenantLags = map[access.Tenant]time.Duration{busyTenant: time.Second}
	s.Run(10 * time.Second)
	for _, n := range s.Nodes {
		for name, want := range warned {
			for _, filter := range []*api.Filter{sim.Service(name), {Kind: api.Filter_PREFIX, Name: name}} {
				answer := s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: filter, MaxStalenessUs: api.Micros(time.Second)}}).Wait()
				s.expect(answer.Code == api.Code_OK && answer.ExpiryHeld == want, "a look-up of %v got %v", filter, answer)
			}
		}
	}
}

func TestEveryWriteCountsTowardsItsNamespacesQuota(t *testing.T) {
	name := "busy/" + strings.Repeat("n", 200)
	for kind, send := range map[string]func(*sim.Client) *sim.Op{
		"values":                      func(cl *sim.Client) *sim.Op { return cl.Write(&api.Write{Name: name, Cursor: []byte(cl.Unique())}) },
		"registrations":               func(cl *sim.Client) *sim.Op { return cl.Register(name, "a", time.Minute) },
		"refused conditional appends": func(cl *sim.Client) *sim.Op { return cl.AppendIf(name, 0, cl.Unique()) },
	} {
		t.Run(kind, func(t *testing.T) {
			if knownbug.Expect(t, "writes-that-count-towards-no-quota", `bytes in the log, with a quota of`) {
				return
			}
			const quota = 10_000
			s := begin(t, sim.Config{})
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(uint64(quota))})
			s.client.Append(name, "first").Must()
			for range 300 {
				send(s.client).Wait()
				s.Run(100 * time.Millisecond)
			}
			bytes := 0
			for _, r := range s.Log(0)[s.Map().Shards[0].Horizon:] {
				bytes += len(r.Record)
			}
			s.expect(bytes <= 2*quota, "the namespace has %d bytes in the log, with a quota of %d", bytes, quota)
		})
	}
}
