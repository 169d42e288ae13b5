package registry

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// tenantServices has the services in which each tenant has registered an instance. With that, any
// replica can keep a warning about one tenant's leases from the services of others. It leaves out access.NoTenant.
type tenantServices struct {
	// names are in order.
	names     map[access.Tenant][]string
	instances map[tenantService]int
}

type tenantService struct {
	tenant  access.Tenant
	service string
}

// count adds a registration, or with -1 takes it out. It ignores nil.
func (ts *tenantServices) count(reg *Registration, n int) {
	if reg == nil || reg.tenant == access.NoTenant {
		return
	}
	if ts.names == nil {
		ts.names, ts.instances = map[access.Tenant][]string{}, map[tenantService]int{}
	}
	key := tenantService{reg.tenant, reg.Service}
	before := ts.instances[key]
	if ts.instances[key] = before + n; before != 0 && before+n != 0 {
		return
	}
	names := ts.names[reg.tenant]
	i, _ := slices.BinarySearch(names, reg.Service)
	if before == 0 {
		ts.names[reg.tenant] = slices.Insert(names, i, reg.Service)
		return
	}
	delete(ts.instances, key)
	if ts.names[reg.tenant] = slices.Delete(names, i, i+1); len(names) == 1 {
		delete(ts.names, reg.tenant)
	}
}

// Meets reports whether a filter picks one of some services.
func (t *Table) Meets(f record.Filter, services peer.Services) bool {
	if f.Class != record.Service && f.Class != record.Prefix {
		return len(services) > 0
	}
	return slices.ContainsFunc(services, func(span peer.Span) bool {
		names := t.names
		if span.Tenant != access.NoTenant {
			names = t.byTenant.names[span.Tenant]
		}
		i, _ := slices.BinarySearch(names, max(span.First, f.Name))
		return i < len(names) && names[i] <= span.Last && (names[i] == f.Name || f.Class == record.Prefix && strings.HasPrefix(names[i], f.Name))
	})
}
