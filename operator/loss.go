package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// LossOptions are the choices that an operator has in AcceptLoss.
type LossOptions struct {
	// KeepTokens has no effect, since only Recover revokes tokens.
	KeepTokens bool
	// LockTTL is as in RecoverOptions.
	LockTTL time.Duration
}

// AcceptLoss gives up losses that Status has listed, so that their shards can go on,
// and returns when the cluster has agreed to all of them. One that no node lists
// any more is not given up, and the call then ends with ErrOutcomeUnknown. It takes
// a quorum of the epoch store: see Recover. New positions
// go on from this machine's time of day, so it fails with ErrInvalid if most nodes contradict that.
func (op *Operator) AcceptLoss(ctx context.Context, losses []*api.Loss, o LossOptions) error {
	if len(losses) > 0 {
		if err := outwaitLocks(ctx, o.LockTTL); err != nil {
			return err
		}
	}
	deadline, err := op.calls.Begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	status, err := op.client.Status(ctx)
	now := op.timeOfDay()
	if errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed) {
		return err
	} else if why := clockRefusal(status, now); why != "" {
		return invalid("%s", why)
	}
	if err := checkReleases(status); err != nil {
		return err
	}
	accept := &api.Admin{AcceptLoss: true, LocksOutwaited: o.LockTTL != 0, Losses: losses, UnixSeconds: now.Unix()}
	for err == nil && ctx.Err() == nil {
		// Only a node that sees a loss proposes it, but any can tell that the map has it.
		results, err := op.calls.Ask(ctx, deadline, op.calls.Nodes(), accept)
		if err != nil || slices.ContainsFunc(results, func(r clientcore.Result) bool { return r.Err == nil }) {
			return err
		}
		if i := slices.IndexFunc(results, func(r clientcore.Result) bool { return errors.Is(r.Err, client.ErrDenied) }); i >= 0 {
			return results[i].Err
		}
		select {
		case <-time.After(clientcore.AdminInterval):
		case <-ctx.Done():
		}
	}
	return &clientcore.Error{Outcome: client.ErrOutcomeUnknown, Cause: cmp.Or(ctx.Err(), err), Detail: "the cluster has not agreed to every loss; see its status"}
}

// clockSlack is how far clocks may differ. It also covers the time that a status takes.
const clockSlack = 30 * time.Second

// clockRefusal says why no loss may be accepted by a clock that shows now, or returns "".
// New positions go on from that time. If it is behind, they may be below those of an earlier
// loss that the map has forgotten, and if it is ahead, those of a later loss may be below them.
// Most nodes must agree against it, so that one wrong machine can't hold up a recovery.
func clockRefusal(s client.Status, now time.Time) string {
	var ahead, behind, all int
	for _, n := range s.Nodes {
		if n.UnixSeconds == 0 {
			continue
		}
		all++
		if lead := time.Unix(n.UnixSeconds, 0).Sub(now); lead > clockSlack {
			ahead++
		} else if lead < -clockSlack {
			behind++
		}
	}
	if 2*max(ahead, behind) <= all {
		return ""
	}
	return fmt.Sprintf("this machine's clock shows %s, and those of most nodes differ from it by over %v."+
		" New offsets and incarnations go on from the time of day, so set right whichever are wrong", now.UTC().Format(time.RFC3339), clockSlack)
}

// Vouch tells a node, as Status described it, that its disk is not an old copy and has lost
// no data, so that the cluster stops waiting for absent nodes to confirm that. It needs no
// quorum, and holds until that node restarts. It also says that those absent nodes are stopped,
// and not just cut off. If any of this is untrue, acknowledged writes can be lost without a word.
//
// It fails with ErrConflict if the node has restarted since that status, and with
// ErrInvalid if the node has found damage on its disk that is not yet repaired. Where there
// are tokens it takes a node's certificate, and a token gets ErrDenied.
func (op *Operator) Vouch(ctx context.Context, node *api.NodeStatus) error {
	if node.GetBoot() == 0 {
		return invalid("the status of %q names no boot: the node may run an older release", node.GetAddress())
	}
	return op.calls.AskOne(ctx, op.calls.Deadline(ctx), node.Address, &api.Admin{VouchForBoot: node.Boot}).Err
}
