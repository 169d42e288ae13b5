package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// RecoverOptions say what Recover gives up.
type RecoverOptions struct {
	// Lost has the addresses of the members whose disks are gone for good. Every other member must be running.
	// So must a node at each address in a --join list, unless that is here too: the map may be too old to have it.
	Lost []string
	// Above, if set, is a number that every new offset and incarnation exceeds. They go on from this machine's
	// time of day in any case.
	//
	// It keeps a fencing token from being given out twice. It is unset because only the operator knows the
	// highest in use: give that if a clock may have been wrong (journal/recovering-by-command.md).
	Above uint64
	// LockTTL is the longest TTL of any lock or group member. The call waits that long first, since the lost
	// records may have granted a lock, whose holder stops only then. A negative one says that there is no holder.
	// Zero says that it isn't known: shards that lose records then grant no lock for 24 h, or until [Operator.ConfirmLocks].
	LockTTL time.Duration
}

// A Recovery is a history that Recover has begun.
type Recovery struct {
	History uint64
	// Survivors are the members that it went on from. A single one serves nothing until an empty node joins it.
	Survivors []string
}

// Recover goes on without a quorum of the epoch store that is gone for good, from the disks that are left,
// as a new history. Whatever only the lost disks had is given up, acknowledged writes included. No node can
// know that those are not just cut off, and if they are, the cluster splits in two: make sure that they are stopped.
//
// Every token is revoked, since the lost disks alone may have known that one was. Until [Operator.ConfirmRecovery],
// no event ages out, and state that may have gone back is answered with ErrLost.
//
// If it can see that the order is a mistake, it changes nothing and fails with ErrConflict. It takes a
// node's certificate where there are tokens. It checks this machine's clock as AcceptLoss does.
func (op *Operator) Recover(ctx context.Context, o RecoverOptions) (Recovery, error) {
	// A survivor that restarts during the wait may have renewed a lock until then, and forgotten that it was committed.
	var waitedWith []*api.Order_Party
	for {
		recovery, err := op.recoverIf(ctx, o, func(survivors []*api.Order_Party) bool {
			same := slices.EqualFunc(survivors, waitedWith, func(a, b *api.Order_Party) bool { return a.Boot == b.Boot })
			waitedWith = survivors
			return same
		})
		if !errors.Is(err, errLocksMayBeHeld) {
			return recovery, err
		}
		if err := outwaitLocks(ctx, o.LockTTL); err != nil {
			return Recovery{}, err
		}
	}
}

// CheckRecovery returns the answers of the nodes that Recover would go on from, or why it would refuse. It changes nothing.
func (op *Operator) CheckRecovery(ctx context.Context, o RecoverOptions) (survivors client.Status, err error) {
	status, err := op.calls.StatusWithJoinLists(ctx)
	if err != nil {
		return survivors, err
	}
	order, _, err := planRecovery(status, o)
	if err != nil {
		return survivors, err
	}
	survivors.Nodes = slices.DeleteFunc(status.Nodes, func(n *api.NodeStatus) bool {
		return !slices.ContainsFunc(order.Nodes, func(p *api.Order_Party) bool { return p.Address == n.Address })
	})
	return survivors, nil
}

var errLocksMayBeHeld = errors.New("a lock that is about to be lost may still be held")

// outwaitLocks returns once every holder has stopped whose lock can no longer be renewed, if its TTL is at most ttl.
func outwaitLocks(ctx context.Context, ttl time.Duration) error {
	select {
	case <-time.After(ttl + ttl/1000): // Clocks differ in rate.
		return nil
	case <-ctx.Done():
		return fmt.Errorf("nothing was changed, since %w for %v: %w", errLocksMayBeHeld, ttl, ctx.Err())
	}
}

// recoverIf gives the order if hasWaited agrees, and otherwise fails with errLocksMayBeHeld.
func (op *Operator) recoverIf(ctx context.Context, o RecoverOptions, hasWaited func([]*api.Order_Party) bool) (Recovery, error) {
	deadline := op.calls.Deadline(ctx)
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	// A node that has just stopped may not be missed yet, and one that has just started may not answer.
	for patientUntil := min(op.calls.Now()+conflictPatience, deadline-2*clientcore.AdminTimeout); ; {
		status, err := op.calls.StatusWithJoinLists(ctx)
		if err != nil {
			return Recovery{}, err
		}
		now, err := op.checkClock(status)
		if err != nil {
			return Recovery{}, err
		}
		order, newest, err := planRecovery(status, o)
		if err == nil && !hasWaited(order.Nodes) {
			return Recovery{}, errLocksMayBeHeld
		}
		if err == nil {
			err = op.order(ctx, deadline, newest.Address, &api.Admin{Recover: order, LocksOutwaited: o.LockTTL != 0, UnixSeconds: now.Unix()})
		}
		if errors.Is(err, client.ErrConflict) && op.calls.Now() < patientUntil && op.calls.Pause(ctx) {
			continue
		}
		if err != nil {
			return Recovery{}, err
		}
		recovery := Recovery{History: order.Id}
		for _, p := range order.Nodes {
			recovery.Survivors = append(recovery.Survivors, p.Address)
		}
		return recovery, nil
	}
}

// checkClock returns this machine's time of day, unless most nodes contradict it.
func (op *Operator) checkClock(status client.Status) (time.Time, error) {
	now := op.timeOfDay()
	if why := clockRefusal(status, now); why != "" {
		return now, invalid("%s", why)
	}
	return now, nil
}

// planRecovery returns the order, and the node with the newest map, which is to carry it out. It refuses
// what the caller can see to be wrong and that node may not, since the network may keep it from some nodes.
func planRecovery(s client.Status, o RecoverOptions) (order *api.Order, newest *api.NodeStatus, err error) {
	refuse := func(format string, args ...any) (*api.Order, *api.NodeStatus, error) {
		return nil, nil, fmt.Errorf("nothing was changed: %w", &clientcore.Error{Cause: client.ErrConflict, Detail: fmt.Sprintf(format, args...)})
	}
	if err := checkReleases(s); err != nil {
		return nil, nil, err
	}
	newest = slices.MaxFunc(s.Nodes, func(a, b *api.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.MapVersion, b.MapVersion), cmp.Compare(a.SavedMapVersion, b.SavedMapVersion))
	})
	if newest.MapVersion == 0 && newest.MovedFrom == "" {
		if len(s.Silent) > 0 {
			return refuse("no node that answers has a map, and %v did not answer: start any whose disk is left", slices.Sorted(maps.Keys(s.Silent)))
		}
		return refuse("no node that answers has a map, so there is nothing to go on from")
	}
	order = newOrder()
	isListed := func(addr string) bool {
		return slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return slices.Contains(n.Join, addr) })
	}
	// A node that has moved lists no members. It passes over those of its own --join itself.
	isOnlyListed := func(addr string) bool {
		return isListed(addr) && len(newest.Members) > 0 && findMember(newest.Members, addr) == nil
	}
	order.Lost, order.Above = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(o.Lost))), isOnlyListed), o.Above
	accounted := slices.Clone(o.Lost)
	for _, n := range s.Nodes {
		if n.MovedFrom != "" && n.Cluster == newest.Cluster || findMember(newest.Members, n.Address) != nil && !slices.Contains(o.Lost, n.Address) {
			order.Nodes, accounted = append(order.Nodes, &api.Order_Party{Address: n.Address, Boot: n.Boot}), append(accounted, n.MovedFrom)
		}
		own := findMember(n.Members, n.Address)
		switch {
		case own == nil:
		case n.Cluster != newest.Cluster || n.History != newest.History:
			return refuse("%s and %s are not of one cluster and history: stop one of them, or take it out of --addr", n.Address, newest.Address)
		case n.Leader != "":
			return refuse("%s has a leader of the epoch store, so there is a quorum: use `tideline node remove` for a node that is gone, and `tideline accept-loss` for its records", n.Address)
		case slices.Contains(o.Lost, n.Address) && own.Id == findMember(newest.Members, n.Address).GetId():
			return refuse("%s is running with its own disk: mend the network, or stop it first", n.Address)
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(s.Silent)) {
		switch why := s.Silent[addr]; {
		case errors.Is(why, clientcore.ErrOtherHistory):
			return refuse("%s has been recovered apart from %s: stop one of them", addr, newest.Address)
		case slices.Contains(accounted, addr):
		case findMember(newest.Members, addr) != nil:
			return refuse("%s doesn't answer, and may have a newer map or last copies: start it, or add it to --lost if its disk is gone for good", addr)
		case isListed(addr):
			return refuse("%s of --join doesn't answer, and may have an epoch store that works: start it, mend the network, or add it to --lost if it is gone for good", addr)
		default:
			return refuse("%s doesn't answer, and may have an epoch store that works: start it, or mend the network. Leave it out of --addr only if it is no member", addr)
		}
	}
	return order, newest, nil
}
