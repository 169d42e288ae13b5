package node

import (
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// setNamespace proposes a change to the table that the client has seen, and succeeds once the map has it.
func (n *Node) setNamespace(s *Session, r *api.Request) {
	m, change := n.host.Map, r.Admin.SetNamespace
	to, danger, err := m.Namespaces().Resolve(change.GetRequest())
	if to.Removed && danger == "" && n.knowsOfALimit() && m.MayShortenWithout(to.Prefix) {
		danger = "the default namespace would be the only one, and --max-bytes then drops the oldest events for good instead of refusing new ones"
	}
	switch {
	case m.HasChange(change.Id):
		s.Send(&api.Response{Id: r.Id, Revision: m.TableRevision})
	case m.Finish.RefusesWrites():
		s.Fail(r, api.Code_INVALID, writesStopped)
	case change.Revision == nil || *change.Revision != m.TableRevision:
		s.Send(&api.Response{Id: r.Id, Code: api.Code_OVERTAKEN, Message: "the node has another revision of the namespaces", Revision: m.TableRevision})
	case err != nil:
		s.Fail(r, api.Code_INVALID, err.Error())
	case danger != "" && !change.Request.Confirm:
		s.Fail(r, api.Code_CONFLICT, danger)
	default:
		n.propose(s, shardmap.Command{Namespace: &shardmap.NamespaceChange{ID: change.Id, Revision: m.TableRevision, To: to}})
		s.Send(&api.Response{Id: r.Id, Code: api.Code_RETRY, Message: "the map does not have the change yet", Revision: m.TableRevision})
	}
}

func (n *Node) listNamespaces(s *Session, r *api.Request) {
	if n.log == nil {
		s.Fail(r, api.Code_RETRY, n.store.Problem())
	} else {
		s.Send(&api.Response{Id: r.Id, Namespaces: n.namespaces(*r.Admin.ListNamespaces)})
	}
}

// namespaces describes those under a prefix, with what they use of the shards that this node writes.
func (n *Node) namespaces(prefix string) *api.NamespaceTable {
	m := n.host.Map
	table := &api.NamespaceTable{Revision: m.TableRevision, Shards: uint32(len(n.shards))}
	for _, s := range n.shards {
		if s.Serving() {
			table.WrittenShards = append(table.WrittenShards, uint32(s.ID))
		}
	}
	for _, a := range n.quotas.Accounts() {
		if !strings.HasPrefix(a.Prefix, prefix) {
			continue
		}
		wire := a.Wire()
		used, known := n.quotas.Used(a, m, n.quotas.shards)
		wire.UsedBytes, wire.Partial, wire.AppendedEvents, wire.AppendedBytes = used, !known, a.Events, a.Bytes
		wire.RefusedForQuota, wire.RefusedForRate = a.RefusedForQuota, a.RefusedForRate
		table.Namespaces = append(table.Namespaces, wire)
	}
	return table
}
