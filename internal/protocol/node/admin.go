package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func (n *Node) admin(s *Session, r *api.Request) {
	switch m := r.Admin; {
	case m.Status:
		s.Send(&api.Response{Id: r.Id, Status: n.Status()})
	case m.ListNamespaces != nil:
		n.listNamespaces(s, r)
	case m.VouchForBoot != 0:
		n.vouch(s, r)
	case m.Found != nil:
		n.obey(s, r, m.Found, n.store.Found)
	case m.Recover != nil:
		n.recover(s, r)
	case n.log == nil || !n.store.Available():
		s.Fail(r, api.Code_RETRY, n.store.Problem())
	case m.Restore != 0:
		n.restore(s, r)
	case m.RaiseFloorAbove != nil:
		n.raiseFloor(s, r)
	case m.AcceptLoss:
		n.acceptLoss(s, r)
	case m.FinishUpgrade != 0:
		n.finishUpgrade(s, r)
	case m.ClaimArchive != 0:
		n.claimArchive(s, r)
	case m.FinishArchive != nil:
		n.finishArchive(s, r)
	case m.ResumeWrites != nil:
		n.resumeWrites(s, r)
	case m.ConfirmRecovery != 0:
		n.confirmRecovery(s, r)
	case m.ConfirmState != 0 || m.ConfirmLocks != 0:
		n.endDoubts(s, r)
	case m.ConfirmLeftOut != 0:
		n.confirmLeftOut(s, r)
	case m.SetNamespace != nil:
		n.setNamespace(s, r)
	case len(m.SwapHomes) > 0:
		n.swapHomes(s, r)
	case m.Hold != 0:
		n.changePin(s, r, shardmap.PinChange{ID: m.Hold, Release: m.ReleaseHold})
	case m.Drain != "":
		n.changeMember(s, r, m.Drain, shardmap.Drain, fmt.Sprintf("fewer than %d nodes that are not away would be left: add or start one first", shardmap.Copies))
	default:
		n.changeMember(s, r, m.Remove, shardmap.Remove, "the epoch store would be left on one disk: add a node first")
	}
}

// vouch takes an operator's word that this node's disk is not an old copy. The request
// names a boot, so that one which is delayed or repeated can't speak for a later disk.
func (n *Node) vouch(s *Session, r *api.Request) {
	h, running := n.host, n.store.HeardButUnanswered()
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
func (n *Node) changePin(s *Session, r *api.Request, c shardmap.PinChange) {
	switch m := n.host.Map; {
	case m.IsOperatorsPin(c.ID):
		s.Fail(r, api.Code_INVALID, "a hold can't have the id of a history or a restore")
	case !m.Made(c):
		n.propose(s, shardmap.Command{Pin: &c})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	case !c.Release && m.HorizonsLag():
		s.Fail(r, api.Code_RETRY, "some records that have aged out are yet to be trimmed")
	default:
		s.Send(&api.Response{Id: r.Id})
	}
}

func (n *Node) changeMember(s *Session, r *api.Request, addr string, op shardmap.Op, whyNot string) {
	m := n.host.Map
	member, ok := m.MemberAt(addr)
	change := shardmap.MemberChange{Op: op, ID: member.ID}
	if op == shardmap.Remove {
		change.Departure = len(m.Gone) + 1
	}
	switch {
	case !ok:
		s.Fail(r, api.Code_INVALID, fmt.Sprintf("no member has the address %q: `tideline status` lists them", addr))
	case !m.Allows(change) && !(op == shardmap.Drain && member.State == shardmap.Draining):
		s.Fail(r, api.Code_INVALID, whyNot)
	case op == shardmap.Remove && member.Voter && !n.store.CanSpare(member.ID):
		s.Fail(r, api.Code_CONFLICT, "another voter is down, so the epoch store would be left without a quorum: start or remove that one first")
	case op == shardmap.Remove && n.refusesRemoval(s, r, member):
	default:
		n.propose(s, shardmap.Command{Member: &change})
		s.Send(&api.Response{Id: r.Id})
	}
}

// refusesRemoval answers a request to remove a member, unless that is safe.
func (n *Node) refusesRemoval(s *Session, r *api.Request, member shardmap.Member) bool {
	err := n.store.CheckRemoval(member, r.Admin.Force)
	if errors.Is(err, epochstore.ErrSurveying) {
		s.Fail(r, api.Code_RETRY, err.Error())
	} else if err != nil {
		s.Fail(r, api.Code_CONFLICT, err.Error())
	}
	return err != nil
}

// propose proposes a command in the name of the session's token, so that it does nothing if that is revoked.
func (n *Node) propose(s *Session, c shardmap.Command) {
	c.By = s.Token()
	n.store.Propose(c)
}
