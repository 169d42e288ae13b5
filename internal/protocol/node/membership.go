package node

import (
	"cmp"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/registry"
)

// A group's members are the instances of a service, and each holds a share of its streams. So making, changing,
// renewing or ending one takes the right to read those. Only the definition names them, which the guard doesn't have.

// checkMembership judges a write to the registry.
func (s *shard) checkMembership(w *write) verdict {
	stated := cmp.Or(w.Register, w.Update)
	return s.checkMember(w.session, registry.Key{Service: w.Name, Instance: cmp.Or(stated.GetInstance(), w.Deregister.GetInstance())}, stated.GetMeta())
}

// checkMember judges a request about an instance, which gives it meta unless that is nil.
func (s *shard) checkMember(session *Session, key registry.Key, meta map[string]string) verdict {
	group, ok := api.GroupOfMembers(key.Service)
	if !ok || session.mayRead("") {
		return admitted
	}
	if present := s.registry.Table.Get(key); present != nil {
		v := session.checkGeneration(group, api.GenerationOf(present.Meta()))
		// A member's own tenant never waits, or it could lose the lease to an outage of the definition's shard.
		if v.code == api.Code_DENIED || v != admitted && present.Tenant() != session.tenant {
			return v
		}
	}
	return session.checkGeneration(group, api.GenerationOf(meta))
}

func (s *Session) checkGeneration(group string, generation uint64) verdict {
	if generation == 0 {
		return admitted
	}
	switch definition, known := s.node.groups.Definition(group, generation); {
	case !known:
		return turnAway(api.Code_RETRY, "the node has yet to hear of the member's generation of its group")
	case definition.GetGeneration() != generation || s.mayRead(definition.Streams):
		return admitted
	case s.token > s.node.host.Map.Tokens.Issued: // Its forwarder has a newer map.
		return turnAway(api.Code_RETRY, access.ErrTooNew.Error())
	}
	return turnAway(api.Code_DENIED, api.NotAReaderOfTheGroup)
}
