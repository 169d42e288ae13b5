package registry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestServicesHaveAllThatWereAddedAndNoneOfOtherTenants(t *testing.T) {
	const tenants, named = 12, 8
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		table := NewTable()
		for i := range 300 {
			key := Key{fmt.Sprintf("%d/%d", random.IntN(12), random.IntN(12)), fmt.Sprint(random.IntN(2))}
			if live := table.Get(key); live != nil && i%2 == 0 {
				table.remove(key)
			} else {
				table.put(&Registration{Key: key, tenant: access.Tenant(1 + random.IntN(tenants))})
			}
		}
		var set peer.Services
		var all, added []*Registration
		flooding := access.Tenant(round % tenants)
		for _, name := range table.names {
			all = append(all, table.services[name].chunks[0].live...)
		}
		for _, reg := range all {
			if reg.tenant <= flooding && random.IntN(3) == 0 {
				set, added = set.Add(peer.Span{Tenant: reg.tenant, First: reg.Service, Last: reg.Service}), append(added, reg)
			}
		}
		if len(set) > int(flooding) || len(set) > named && slices.ContainsFunc(set[named:], func(s peer.Span) bool { return len(s.First)+len(s.Last) > 4 }) {
			t.Fatalf("%v is too long", set)
		}
		for _, reg := range all {
			for _, f := range []record.Filter{{Class: record.Service, Name: reg.Service}, {Class: record.Prefix, Name: reg.Service[:random.IntN(len(reg.Service)+1)]}} {
				picks := func(r *Registration) bool {
					return r.tenant <= flooding && (r.Service == f.Name || f.Class == record.Prefix && strings.HasPrefix(r.Service, f.Name))
				}
				must, may := slices.ContainsFunc(added, picks), slices.ContainsFunc(all, picks)
				if got := table.Meets(f, set); got && !may || must && !got {
					t.Fatalf("round %d: %v meets %v: %v", round, f, set, got)
				}
			}
		}
		for _, reg := range all {
			table.remove(reg.Key)
		}
		if left := table.byTenant; len(left.names)+len(left.instances) > 0 {
			t.Fatalf("an empty table has %v", left)
		}
	}
}
