package shard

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
	key := registry.Key{Service: w.Name, Instance: cmp.Or(stated.GetInstance(), w.Deregister.GetInstance())}
	// A producer is private to its token, so this is the token that had the right when it joined.
	return s.checkMember(w.session, key, stated.GetMeta(), func(present *registry.Registration) bool { return present.Holder == w.Producer })
}

// checkMembersRenewal judges a renewal. That names no producer, so its token must show that it is the holder's.
func (s *shard) checkMembersRenewal(session *Session, r *api.Renew) verdict {
	key := registry.Key{Service: r.Service, Instance: r.Instance}
	return s.checkMember(session, key, nil, func(present *registry.Registration) bool {
		return present.RegisteredWith(session.Tenant(), session.Token())
	})
}

// checkMember judges a request about an instance, which gives it meta unless that is nil.
func (s *shard) checkMember(session *Session, key registry.Key, meta map[string]string, isHolder func(*registry.Registration) bool) verdict {
	group, ok := api.GroupOfMembers(key.Service)
	if !ok || session.MayRead("") {
		return admitted
	}
	if present := s.registry.Table.Get(key); present != nil {
		v := s.checkGeneration(session, group, api.GenerationOf(present.Meta()))
		// A member's holder never waits, or it could lose the lease to an outage of the definition's shard.
		if v.code == api.Code_DENIED || v != admitted && !isHolder(present) {
			return v
		}
	}
	return s.checkGeneration(session, group, api.GenerationOf(meta))
}

func (s *shard) checkGeneration(session *Session, group string, generation uint64) verdict {
	if generation == 0 {
		return admitted
	}
	switch definition, known := s.set.groups.Definition(session.Tenant(), group, generation); {
	case !known:
		return turnAway(api.Code_RETRY, "the node has yet to hear of the member's generation of its group")
	case definition.GetGeneration() != generation || session.MayRead(definition.Streams):
		return admitted
	case s.set.auth.IsTooNew(session.Token()):
		return turnAway(api.Code_RETRY, access.ErrTooNew.Error())
	}
	return turnAway(api.Code_DENIED, api.NotAReaderOfTheGroup)
}
