package node

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// claimArchive takes an operator's word that no copy of the cluster needs the archive. See shardmap/eras.go.
func (s *Session) claimArchive(r *api.Request) {
	switch hold := s.node.host.Map.Eras.Hold(); hold {
	case 0:
		s.Send(&api.Response{Id: r.Id})
	case r.Admin.ClaimArchive:
		s.propose(shardmap.Command{ClaimArchive: hold})
		s.fail(r, api.Code_RETRY, "the map does not have the claim yet")
	default:
		s.fail(r, api.Code_CONFLICT, "the cluster has restarted, or found another copy's objects, since its status was read")
	}
}
