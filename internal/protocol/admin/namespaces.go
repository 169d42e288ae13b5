package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shard"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// setNamespace proposes a change to the table that the client has seen, and succeeds once the map has it.
func (a *Admin) setNamespace(s *session.Session, r *api.Request) {
	m, change := a.host.Map, r.Admin.SetNamespace
	to, danger, err := m.Namespaces().Resolve(change.GetRequest())
	if to.Removed && danger == "" && a.knowsOfALimit() && m.MayShortenWithout(to.Prefix) {
		danger = "the default namespace would be the only one, and --max-bytes then drops the oldest events for good instead of refusing new ones"
	}
	switch {
	case m.HasChange(change.Id):
		s.Send(&api.Response{Id: r.Id, Revision: m.TableRevision})
	case m.Finish.RefusesWrites():
		s.Fail(r, api.Code_INVALID, shard.WritesStopped)
	case change.Revision == nil || *change.Revision != m.TableRevision:
		s.Send(&api.Response{Id: r.Id, Code: api.Code_OVERTAKEN, Message: "the node has another revision of the namespaces", Revision: m.TableRevision})
	case err != nil:
		s.Fail(r, api.Code_INVALID, err.Error())
	case danger != "" && !change.Request.Confirm:
		s.Fail(r, api.Code_CONFLICT, danger)
	default:
		a.propose(s, shardmap.Command{Namespace: &shardmap.NamespaceChange{ID: change.Id, Revision: m.TableRevision, To: to}})
		s.Send(&api.Response{Id: r.Id, Code: api.Code_RETRY, Message: "the map does not have the change yet", Revision: m.TableRevision})
	}
}

func (a *Admin) listNamespaces(s *session.Session, r *api.Request) {
	if a.log == nil {
		s.Fail(r, api.Code_RETRY, a.store.Problem())
	} else {
		s.Send(&api.Response{Id: r.Id, Namespaces: a.shards.Namespaces(*r.Admin.ListNamespaces)})
	}
}

// knowsOfALimit reports whether this node has a limit on retained bytes, or another says that it has reached its own.
func (a *Admin) knowsOfALimit() bool {
	return a.host.Disk.Usage().Limit > 0 || a.detector.View().Count(func(m *health.Member) bool { return m.Said.MarginOfLimit }) > 0
}
