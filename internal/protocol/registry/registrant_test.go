package registry

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestAMembersTokenOutlastsAnUpdateAndACheckpointAndOldDataGoesByTheTenant(t *testing.T) {
	const tenant, token, sibling = 1, 2, 3
	for recorded, siblingMay := range map[access.TokenID]bool{token: false, access.NoToken: true} {
		table := NewTable()
		leases := NewLeases(table, 0, 0)
		commit := func(c Change) {
			table.Apply(record.New(c.Kind, api.MembersOf("g"), record.Origin{Producer: 1, Tenant: tenant}, false, c.Data))
		}
		in := &api.Instance{Service: api.MembersOf("g"), Instance: "a", TtlMs: 1000, Incarnation: 1, Registrant: sibling}
		commit(leases.Register(in, false, Caller{Producer: 1, Tenant: tenant, Token: recorded}, 0, 0))
		commit(leases.Update(in, tenant, 1))
		loaded, err := Decode(table.Capture()())
		if err != nil {
			t.Fatal(err)
		}
		reg := loaded.Get(Key{in.Service, in.Instance})
		if reg.Revision != 2 || !reg.RegisteredWith(tenant, token) || reg.RegisteredWith(tenant+1, token) || reg.RegisteredWith(tenant, sibling) != siblingMay {
			t.Errorf("registered with token %d, it is %+v", recorded, reg)
		}
	}
}
