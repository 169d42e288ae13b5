package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func (s *Session) admin(r *api.Request) {
	n := s.node
	switch m := r.Admin; {
	case m.Status:
		s.Send(&api.Response{Id: r.Id, Status: n.Status()})
	case m.ListNamespaces != nil:
		s.listNamespaces(r)
	case m.VouchForBoot != 0:
		s.vouch(r)
	case m.Found != nil:
		s.obey(r, m.Found, n.store.Found)
	case m.Recover != nil:
		s.recover(r)
	case n.log == nil || !n.store.Available():
		s.fail(r, api.Code_RETRY, n.store.Problem())
	case m.Restore != 0:
		s.restore(r)
	case m.RaiseFloorAbove != nil:
		s.raiseFloor(r)
	case m.AcceptLoss:
		s.acceptLoss(r)
	case m.FinishUpgrade != 0:
		s.finishUpgrade(r)
	case m.ClaimArchive != 0:
		s.claimArchive(r)
	case m.FinishArchive != nil:
		s.finishArchive(r)
	case m.ResumeWrites != nil:
		s.resumeWrites(r)
	case m.ConfirmRecovery != 0:
		s.confirmRecovery(r)
	case m.ConfirmState != 0 || m.ConfirmLocks != 0:
		s.endDoubts(r)
	case m.ConfirmLeftOut != 0:
		s.confirmLeftOut(r)
	case m.SetNamespace != nil:
		s.setNamespace(r)
	case len(m.SwapHomes) > 0:
		s.swapHomes(r)
	case m.Hold != 0:
		s.changePin(r, shardmap.PinChange{ID: m.Hold, Release: m.ReleaseHold})
	case m.Drain != "":
		s.changeMember(r, m.Drain, shardmap.Drain, fmt.Sprintf("fewer than %d nodes that are not away would be left: add or start one first", shardmap.Copies))
	default:
		s.changeMember(r, m.Remove, shardmap.Remove, "the epoch store would be left on one disk: add a node first")
	}
}

// vouch takes an operator's word that this node's disk is not an old copy. The request
// names a boot, so that one which is delayed or repeated can't speak for a later disk.
func (s *Session) vouch(r *api.Request) {
	h, running := s.node.host, s.node.store.HeardButUnanswered()
	switch {
	case s.hasToken():
		s.fail(r, api.Code_DENIED, needsCertificate)
	case shardmap.Boot(r.Admin.VouchForBoot) != h.From.Boot:
		s.fail(r, api.Code_CONFLICT, "the node has restarted since its status was read, perhaps on another disk")
	case h.DiskDamaged():
		s.fail(r, api.Code_INVALID, "the node has found that its disk has lost data, so nobody can vouch for it")
	case len(running) > 0:
		s.fail(r, api.Code_RETRY, strings.Join(running, " and ")+" is running, but doesn't answer this node: mend the network, or stop it")
	default:
		if !h.Vouched {
			h.Log.Warn("an operator has vouched for this node's disk, until the node next restarts")
		}
		h.Vouched = true
		s.Send(&api.Response{Id: r.Id})
	}
}

// changePin succeeds once no horizon can move for the records' age, so that the holder can then note them.
func (s *Session) changePin(r *api.Request, c shardmap.PinChange) {
	switch m := s.node.host.Map; {
	case m.IsOperatorsPin(c.ID):
		s.fail(r, api.Code_INVALID, "a hold can't have the id of a history or a restore")
	case !m.Made(c):
		s.propose(shardmap.Command{Pin: &c})
		s.fail(r, api.Code_RETRY, "the map does not have the change yet")
	case !c.Release && m.HorizonsLag():
		s.fail(r, api.Code_RETRY, "some records that have aged out are yet to be trimmed")
	default:
		s.Send(&api.Response{Id: r.Id})
	}
}

func (s *Session) changeMember(r *api.Request, addr string, op shardmap.Op, whyNot string) {
	m := s.node.host.Map
	member, ok := m.MemberAt(addr)
	change := shardmap.MemberChange{Op: op, ID: member.ID}
	if op == shardmap.Remove {
		change.Departure = len(m.Gone) + 1
	}
	switch {
	case !ok:
		s.fail(r, api.Code_INVALID, fmt.Sprintf("no member has the address %q: `tideline status` lists them", addr))
	case !m.Allows(change) && !(op == shardmap.Drain && member.State == shardmap.Draining):
		s.fail(r, api.Code_INVALID, whyNot)
	case op == shardmap.Remove && member.Voter && !s.node.store.CanSpare(member.ID):
		s.fail(r, api.Code_CONFLICT, "another voter is down, so the epoch store would be left without a quorum: start or remove that one first")
	case op == shardmap.Remove && s.refusesRemoval(r, member):
	default:
		s.propose(shardmap.Command{Member: &change})
		s.Send(&api.Response{Id: r.Id})
	}
}

// refusesRemoval answers a request to remove a member, unless that is safe.
func (s *Session) refusesRemoval(r *api.Request, member shardmap.Member) bool {
	err := s.node.store.CheckRemoval(member, r.Admin.Force)
	if errors.Is(err, epochstore.ErrSurveying) {
		s.fail(r, api.Code_RETRY, err.Error())
	} else if err != nil {
		s.fail(r, api.Code_CONFLICT, err.Error())
	}
	return err != nil
}

// propose proposes a command in the name of the session's token, so that it does nothing if that is revoked.
func (s *Session) propose(c shardmap.Command) {
	c.By = s.token
	s.node.store.Propose(c)
}
