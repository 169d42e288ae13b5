package admin

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Handle answers an operator's request, whose rights the driver has checked.
func (a *Admin) Handle(s *session.Session, r *api.Request) {
	switch m := r.Admin; {
	case m.Status:
		s.Send(&api.Response{Id: r.Id, Status: a.Status()})
	case m.ListNamespaces != nil:
		a.listNamespaces(s, r)
	case m.VouchForBoot != 0:
		a.vouch(s, r)
	case m.Found != nil:
		a.obey(s, r, m.Found, a.store.Found)
	case m.Recover != nil:
		a.recover(s, r)
	case a.log == nil || !a.store.Available():
		s.Fail(r, api.Code_RETRY, a.store.Problem())
	case m.Restore != 0:
		a.restore(s, r)
	case m.RaiseFloorAbove != nil:
		a.raiseFloor(s, r)
	case m.AcceptLoss:
		a.acceptLoss(s, r)
	case m.FinishUpgrade != 0:
		a.finishUpgrade(s, r)
	case m.ClaimArchive != 0:
		a.claimArchive(s, r)
	case m.FinishArchive != nil:
		a.finishArchive(s, r)
	case m.ResumeWrites != nil:
		a.resumeWrites(s, r)
	case m.ConfirmRecovery != 0:
		a.confirmRecovery(s, r)
	case m.ConfirmState != 0 || m.ConfirmLocks != 0:
		a.confirmState(s, r)
	case m.ConfirmLeftOut != 0:
		a.confirmLeftOut(s, r)
	case m.SetNamespace != nil:
		a.setNamespace(s, r)
	case len(m.SwapHomes) > 0:
		a.swapHomes(s, r)
	case m.Hold != 0:
		a.changePin(s, r, shardmap.PinChange{ID: m.Hold, Release: m.ReleaseHold})
	case m.Drain != "":
		a.changeMember(s, r, m.Drain, shardmap.Drain, fmt.Sprintf("fewer than %d nodes that are not away would be left: add or start one first", shardmap.Copies))
	case m.Undrain != "":
		a.changeMember(s, r, m.Undrain, shardmap.Undrain, "a drain can be called off only at cluster version 4: upgrade every node, and run `tideline upgrade finish`")
	default:
		a.changeMember(s, r, m.Remove, shardmap.Remove, "the epoch store would be left on one disk: add a node first")
	}
}

// vouch takes an operator's attestation that this node's disk is not an old copy. The request
// names a boot, so that one which is delayed or repeated can't speak for a later disk.
func (a *Admin) vouch(s *session.Session, r *api.Request) {
	h, running := a.host, a.store.HeardButUnanswered()
	switch {
	case s.HasToken():
		s.Fail(r, api.Code_DENIED, needsCertificate)
	case shardmap.Boot(r.Admin.VouchForBoot) != h.From.Boot:
		s.Fail(r, api.Code_CONFLICT, "the node has restarted since its status was read, perhaps on another disk")
	case h.DiskDamaged():
		s.Fail(r, api.Code_INVALID, "the node has found that its disk has lost data, so nobody can vouch for it")
	case len(running) > 0:
		s.Fail(r, api.Code_RETRY, strings.Join(running, " and ")+" is running, but doesn't answer this node: mend the network, or stop it")
	default:
		if !h.Vouched {
			h.Log.Warn("an operator has vouched for this node's disk, until the node next restarts")
		}
		h.Vouched = true
		s.Send(&api.Response{Id: r.Id})
	}
}

// changePin succeeds once no horizon can move for the records' age, so that the holder can then note them.
func (a *Admin) changePin(s *session.Session, r *api.Request, c shardmap.PinChange) {
	switch m := a.host.Map; {
	case m.IsOperatorsPin(c.ID):
		s.Fail(r, api.Code_INVALID, "a hold can't have the id of a history or a restore")
	case !m.Made(c):
		a.propose(s, shardmap.Command{Pin: &c})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	case !c.Release && m.HorizonsLag():
		s.Fail(r, api.Code_RETRY, "some records that have aged out are yet to be trimmed")
	default:
		s.Send(&api.Response{Id: r.Id})
	}
}

func (a *Admin) changeMember(s *session.Session, r *api.Request, addr string, op shardmap.Op, whyNot string) {
	m := a.host.Map
	member, ok := m.MemberAt(addr)
	change := shardmap.MemberChange{Op: op, ID: member.ID}
	if op == shardmap.Remove {
		change.Departure = len(m.Gone) + 1
	}
	switch {
	case !ok:
		s.Fail(r, api.Code_INVALID, fmt.Sprintf("no member has the address %q: `tideline status` lists them", addr))
	case op == shardmap.Undrain && member.State != shardmap.Draining:
		s.Send(&api.Response{Id: r.Id})
	case !m.Allows(change) && !(op == shardmap.Drain && member.State == shardmap.Draining):
		s.Fail(r, api.Code_INVALID, whyNot)
	case op == shardmap.Remove && member.Voter && !a.store.CanSpare(member.ID):
		s.Fail(r, api.Code_CONFLICT, "another voter is down, so the epoch store would be left without a quorum: start or remove that one first")
	case op == shardmap.Remove && a.refusesRemoval(s, r, member):
	default:
		a.propose(s, shardmap.Command{Member: &change})
		s.Send(&api.Response{Id: r.Id})
	}
}

// refusesRemoval answers a request to remove a member, unless that is safe.
func (a *Admin) refusesRemoval(s *session.Session, r *api.Request, member shardmap.Member) bool {
	err := a.store.CheckRemoval(member, r.Admin.Force)
	if errors.Is(err, epochstore.ErrSurveying) {
		s.Fail(r, api.Code_RETRY, err.Error())
	} else if err != nil {
		s.Fail(r, api.Code_CONFLICT, err.Error())
	}
	return err != nil
}

// propose proposes a command in the name of the session's token, so that it does nothing if that is revoked.
func (a *Admin) propose(s *session.Session, c shardmap.Command) {
	c.By = s.Token()
	a.store.Propose(c)
}
