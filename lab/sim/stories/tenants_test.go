package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about --max-bytes in a cluster with tokens.

const (
	busyTenant, quietTenant = 1, 2
	tenantsLimit            = 100_000
)

func beginWithTenants(t *testing.T, config sim.Config) *story {
	config.MaxBytes = tenantsLimit
	s := begin(t, config)
	s.WaiveLost() // The checkers know nothing of tokens.
	for _, id := range []access.TokenID{busyTenant, quietTenant} {
		s.ChangeTokens(access.Change{Create: &access.Token{Serial: id, Name: fmt.Sprint("tenant-", id), Rights: access.Rights{Write: []string{""}}}})
	}
	return s
}

// offerAs sends an event as a tenant, once.
func (s *story) offerAs(tenant access.Tenant, stream, event string) *api.Response {
	r := write(s.Rand.Uint64()|1, event)
	r.Shard, r.Write.Name = uint32(s.ShardOf(stream)), stream
	return s.DialWithToken(s.Writer(s.ShardOf(stream)), access.TokenID(tenant), tenant).Send(r).Wait()
}

func (s *story) appendAs(tenant access.Tenant, stream, event string) (answer *api.Response) {
	s.until(func() bool {
		answer = s.offerAs(tenant, stream, event)
		return answer.Code != api.Code_RETRY
	})
	return answer
}

func (s *story) flood(stream string) *api.Response { return s.floodAs(busyTenant, stream) }

// floodAs appends twice the limit, and returns the first refusal.
func (s *story) floodAs(tenant access.Tenant, stream string) (refusal *api.Response) {
	for i := 0; i < 2*tenantsLimit/1000 && refusal == nil; i++ {
		if answer := s.appendAs(tenant, stream, strings.Repeat(".", 1000)); answer.Code != api.Code_OK {
			refusal = answer
		}
		s.Run(20 * time.Millisecond)
	}
	s.Run(3 * time.Second) // Until the horizons have moved.
	return refusal
}

func TestOneTenantsFloodDoesNotEraseAnothersHistory(t *testing.T) {
	for name, shards := range map[string]int{"in its shard": 1, "in another shard": 2} {
		t.Run(name, func(t *testing.T) {
			s := beginWithTenants(t, sim.Config{Shards: shards})
			quiet, busy := s.NameIn(0), "busy"
			if shards > 1 {
				busy = s.NameIn(1)
			}
			s.appendAs(quietTenant, quiet, "kept for an hour")
			refusal := s.flood(busy)
			s.expectList(s.client.Read(quiet), "kept for an hour")
			s.expect(refusal.GetCode() == api.Code_FULL && strings.Contains(refusal.Message, "--max-bytes"), "the flood got %v", refusal)
			s.expect(s.appendAs(quietTenant, quiet, "more").Code == api.Code_OK, "the quiet tenant is refused too")
			s.untilSaid("the log is at --max-bytes")
			for _, n := range s.Nodes {
				status := n.Status()
				s.expect(status.DiskBytes <= tenantsLimit && !status.Trimming, "%v has %d bytes, and trimming is %t", n, status.DiskBytes, status.Trimming)
			}

			// A lower limit puts the log over it, which is no reason either.
			for _, n := range s.Nodes {
				n.Volume.MaxBytes = tenantsLimit / 4
			}
			s.Run(5 * time.Second)
			s.expectList(s.client.Read(quiet), "kept for an hour", "more")
		})
	}
}

// A restore with a node's certificate, and a recovery, leave history and no token.
func TestHistoryFromWhileThereWasNoTokenIsSafeFromTheNextOne(t *testing.T) {
	s := beginWithTenants(t, sim.Config{})
	s.ChangeTokens(access.Change{Revoke: busyTenant})
	s.ChangeTokens(access.Change{Revoke: quietTenant})
	s.appendAs(access.NoTenant, "restored", "kept for an hour")

	const next = quietTenant + 1
	s.ChangeTokens(access.Change{Create: &access.Token{Serial: next, Name: "next", Rights: access.Rights{Write: []string{""}}}})
	s.expect(s.floodAs(next, orders).GetCode() == api.Code_FULL, "the flood was not refused")
	s.expectList(s.client.Read("restored"), "kept for an hour")
}

func TestTheLimitIsARingOnlyOnRequestAndWithOneNamespace(t *testing.T) {
	s := beginWithTenants(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{WhenFull: api.WhenFull_TRIM})
	s.expect(s.flood(orders) == nil && s.Map().Shards[0].Shortened, "the ring doesn't turn")

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "quiet"})
	s.expect(s.appendAs(quietTenant, "quiet", "kept").Code == api.Code_OK, "the second tenant is refused")
	s.expect(s.flood(orders) != nil, "the flood goes on")
	s.expectList(s.client.Read("quiet"), "kept")

	unconfirmed := s.StartSettingNamespace(&api.SetNamespaceRequest{Prefix: "quiet", Remove: true})
	s.Run(time.Second)
	s.flood(orders)
	s.expectList(s.client.Read("quiet"), "kept")
	answer := unconfirmed.Answers[len(unconfirmed.Answers)-1]
	s.expect(answer.Code == api.Code_CONFLICT && strings.Contains(answer.Message, "--max-bytes"), "a removal that starts the ring got %v", answer)

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "quiet", Remove: true, Confirm: true})
	s.expect(s.flood(orders) == nil, "the flood is still refused")
}

func TestALimitThatIsSetLaterSparesWhatWasWrittenBefore(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	for _, id := range []access.TokenID{busyTenant, quietTenant} {
		s.ChangeTokens(access.Change{Create: &access.Token{Serial: id, Name: fmt.Sprint("tenant-", id)}})
	}
	s.expect(s.offerAs(quietTenant, "quiet", "kept").Code == api.Code_OK, "without a limit, a first event waited")
	s.expect(s.flood(orders) == nil, "without a limit, the flood was refused")
	for _, n := range s.Nodes {
		n.Volume.MaxBytes = tenantsLimit
	}
	s.Run(5 * time.Second)
	s.expectList(s.client.Read("quiet"), "kept")
}
