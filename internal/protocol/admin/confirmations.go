package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A recovery removes no event on a guess. This file takes the confirmations that it leaves to the operator.

const unconfirmedAdvice = "since the recovery or restore no event has aged out or been dropped for a limit, so the disks fill: the namespaces' settings may be out of date." +
	" `tideline confirm-recovery` lists them, with any trims and deletions that were left out"

// confirmRecovery takes an operator's confirmation of the namespaces. See shardmap/unconfirmed.go.
func (a *Admin) confirmRecovery(s *session.Session, r *api.Request) {
	switch id := a.host.Map.UnconfirmedRecovery(); id {
	case 0:
		s.Send(&api.Response{Id: r.Id})
	case r.Admin.ConfirmRecovery:
		a.propose(s, shardmap.Command{Pin: &shardmap.PinChange{ID: id, Release: true}})
		s.Fail(r, api.Code_RETRY, "the map does not have the confirmation yet")
	default:
		s.Fail(r, api.Code_CONFLICT, "the cluster has been recovered again since its status was read")
	}
}

// confirmState takes an operator's confirmation of the losses up to some version of the map.
func (a *Admin) confirmState(s *session.Session, r *api.Request) {
	m, ended := a.host.Map, shardmap.Doubts{State: r.Admin.ConfirmState, Locks: r.Admin.ConfirmLocks}
	switch {
	case max(ended.State, ended.Locks) > m.Version:
		s.Fail(r, api.Code_RETRY, "this node does not have that version of the map")
	case m.HasEnded(ended):
		s.Send(&api.Response{Id: r.Id})
	default:
		a.propose(s, shardmap.Command{EndDoubts: &ended})
		s.Fail(r, api.Code_RETRY, "the map does not have the confirmation yet")
	}
}
