package admin

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A loss is given up only if the operator names it and this node then finds no copy.
// The node remembers nothing of the request. It says "try again" until the map has
// the loss, so the client's retries make up for a lost proposal or a restart.

func (a *Admin) losses() (losses []*api.Loss) {
	for _, l := range a.log.Losses() {
		losses = append(losses, &api.Loss{Shard: uint32(l.Shard), Epoch: uint64(l.Epoch), From: uint64(l.Range.From), To: uint64(l.Range.To)})
	}
	return losses
}

func (a *Admin) acceptLoss(s *session.Session, r *api.Request) {
	var left []shardmap.Loss
	for _, l := range r.Admin.Losses {
		span := record.Range{From: record.Offset(l.From), To: record.Offset(l.To)}
		loss := shardmap.Loss{Shard: record.ShardID(l.Shard), Epoch: record.Epoch(l.Epoch), Range: span}
		if !a.host.Map.Accepted(loss) {
			left = append(left, loss)
		}
	}
	if len(left) == 0 {
		s.Send(&api.Response{Id: r.Id})
		return
	}
	seen := slices.DeleteFunc(a.log.Losses(), func(l shardmap.Loss) bool { return !slices.Contains(left, l) })
	unixSeconds, outwaited := r.Admin.UnixSeconds, r.Admin.LocksOutwaited
	a.log.ConfirmLosses(seen, func(confirmed []shardmap.Loss) {
		a.propose(s, shardmap.Command{Losses: confirmed, UnixSeconds: unixSeconds, LocksOutwaited: outwaited})
	})
	s.Fail(r, api.Code_RETRY, "the map does not have every loss yet")
}

// describeLeftOut reports the records that a leap has left on this disk. They are a problem until an operator has seen it.
func (a *Admin) describeLeftOut(status *api.NodeStatus) {
	if text := a.log.LeaptOver(a.host.Map.LeapsConfirmed); text != "" {
		status.Report(api.ProblemRecordsLeftOut.New(text + ". Once you know which, run `tideline confirm-recovery --yes`"))
	} else if text := a.log.LeaptOver(0); text != "" {
		status.Advice = append(status.Advice, text)
	}
}

func (a *Admin) confirmLeftOut(s *session.Session, r *api.Request) {
	switch m, version := a.host.Map, r.Admin.ConfirmLeftOut; {
	case version > m.Version:
		s.Fail(r, api.Code_RETRY, "this node does not have that version of the map")
	case version <= m.LeapsConfirmed || !m.HasLeaps():
		s.Send(&api.Response{Id: r.Id})
	default:
		a.propose(s, shardmap.Command{ConfirmLeaps: version})
		s.Fail(r, api.Code_RETRY, "the map does not have the confirmation yet")
	}
}
