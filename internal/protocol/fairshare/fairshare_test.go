package fairshare

import (
	"testing"

	"github.com/harborline/tideline/internal/access"
)

func TestEachTokenLeavesAsMuchAsItTakes(t *testing.T) {
	const limit = 1000
	var a Account
	takeAll := func(tenant access.Tenant) (taken int) {
		for a.Take(tenant, 1, limit) {
			taken++
		}
		return taken
	}
	for _, c := range []struct {
		tenant access.Tenant
		want   int
	}{{1, 500}, {2, 250}, {1, 0}, {3, 125}, {access.NoTenant, 125}, {4, 0}} {
		if got := takeAll(c.tenant); got != c.want {
			t.Errorf("token %d took %d, want %d", c.tenant, got, c.want)
		}
	}
	a.Add(1, -500)
	if got := takeAll(4); got != 250 {
		t.Errorf("after 500 were given back, a new token took %d", got)
	}
}
