package registry

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// charge returns what a registration, or nil, takes of the room that the registry shares with saved
// cursors. It is charged to the tenant that created it or last made it larger.
func (r *Registration) charge() machine.Charge {
	if r == nil {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: r.token, Bytes: api.StateEntryBytes + r.size}
}
