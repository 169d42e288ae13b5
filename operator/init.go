package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// leastFounders is how many nodes a cluster begins with, at least.
const leastFounders = 3

// A Founding is a cluster that Init has founded.
type Founding struct {
	ID uint64
	// Nodes are the addresses that the founders advertise.
	Nodes []string
}

// Init founds a cluster on the empty nodes at Config.Addrs, and returns when all are its members.
// Empty nodes in their --join lists are founders too. It waits for every address in those lists, but for any in absent,
// since a silent one may be a member of a cluster that the founders belonged to before they lost their disks.
// Call it once for a cluster, and never as part of starting a node: the lists need not name every member.
//
// If a node belongs to a cluster, or hears one that it is to join, Init changes nothing and fails
// with ErrConflict. Nodes with TLS have no tokens yet, so it takes a node's certificate.
func (op *Operator) Init(ctx context.Context, absent ...string) (Founding, error) {
	deadline := op.calls.Deadline(ctx)
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	founders, err := op.meetEmpty(ctx, deadline, op.calls.Seeds())
	if err == nil && len(founders) < leastFounders {
		addrs := slices.Clone(op.calls.Seeds())
		for _, f := range founders {
			addrs = append(addrs, slices.DeleteFunc(f.Join, func(addr string) bool { return addr == f.Address || slices.Contains(absent, addr) })...)
		}
		founders, err = op.meetEmpty(ctx, deadline, addrs)
	}
	if err == nil {
		err = op.addNeighbours(ctx, deadline, founders, absent)
	}
	if err != nil {
		return Founding{}, err
	}

	order, founding := newOrder(), Founding{Nodes: slices.Sorted(maps.Keys(founders))}
	founding.ID = order.Id
	var dialled []string
	for _, addr := range founding.Nodes {
		order.Nodes = append(order.Nodes, &api.Order_Party{Address: addr, Boot: founders[addr].Boot})
		dialled = append(dialled, founders[addr].dialled)
	}
	if err := op.order(ctx, deadline, dialled[0], &api.Admin{Found: order}); err != nil {
		return Founding{}, err
	}
	err = op.awaitStatuses(ctx, deadline, dialled, func(_ string, n *api.NodeStatus) (bool, error) {
		return n.Cluster == order.Id && n.Ready, nil
	})
	if err != nil {
		return founding, fmt.Errorf("cluster %016x is founded, so don't run init again, but not all of its nodes are ready: %w", order.Id, err)
	}
	return founding, nil
}

// A founder is an empty node, and the address at which it answered.
type founder struct {
	*api.NodeStatus
	dialled string
}

// meetEmpty waits for the nodes at addrs, and returns them by the addresses that they advertise.
func (op *Operator) meetEmpty(ctx context.Context, deadline time.Duration, addrs []string) (map[string]founder, error) {
	founders := map[string]founder{}
	err := op.awaitStatuses(ctx, deadline, addrs, func(addr string, n *api.NodeStatus) (bool, error) {
		if n.Cluster != 0 {
			return false, &clientcore.Error{Cause: client.ErrConflict, Detail: fmt.Sprintf("%s belongs to cluster %016x already", addr, n.Cluster)}
		}
		founders[n.Address] = founder{n, addr}
		return true, nil
	})
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	return founders, nil
}

// addNeighbours waits for an empty node at each address that a founder's --join names, and adds those whose own name a founder.
// They would join at once anyway. As founders, they can't be given to an Init that runs at the same time.
func (op *Operator) addNeighbours(ctx context.Context, deadline time.Duration, founders map[string]founder, absent []string) error {
	isFounder := func(addr string) bool { return founders[addr].NodeStatus != nil }
	for settled := slices.Clone(absent); ; {
		var addrs []string
		for _, f := range founders {
			addrs = append(addrs, f.Join...)
		}
		addrs = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(addr string) bool { return isFounder(addr) || slices.Contains(settled, addr) })
		if len(addrs) == 0 {
			return nil
		}
		met, err := op.meetEmpty(ctx, deadline, addrs)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w. A silent node in --join may be in a cluster already: start it, mend the network, or name it in --lost if it is in none", err)
		} else if err != nil {
			return err
		}
		for addr, n := range met {
			if slices.Contains(addrs, addr) && slices.ContainsFunc(n.Join, isFounder) {
				founders[addr] = founder{n.NodeStatus, addr}
			}
		}
		settled = append(settled, addrs...)
	}
}

func newOrder() *api.Order { return &api.Order{Id: rand.Uint64() | 1} }

// order repeats an operator's order to one node, until that has carried it out or refused it.
func (op *Operator) order(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) error {
	for {
		err := op.calls.AskUntil(ctx, deadline, addr, a).Err
		switch {
		case err == nil, errors.Is(err, client.ErrClosed):
			return err
		case errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrInvalid):
			return fmt.Errorf("nothing was changed: %w", err)
		case !op.calls.Pause(ctx):
			return &clientcore.Error{Outcome: client.ErrOutcomeUnknown, Cause: ctx.Err(), Detail: fmt.Sprintf("the order may yet take effect, so look at the status: %v", err)}
		}
	}
}

// awaitStatuses asks the nodes at addrs for their status, until one round of answers has satisfied judge of them all.
func (op *Operator) awaitStatuses(ctx context.Context, deadline time.Duration, addrs []string, judge func(addr string, n *api.NodeStatus) (satisfied bool, err error)) error {
	var awaited []string
	for {
		results, err := op.calls.Ask(ctx, deadline, addrs, &api.Admin{Status: true})
		if err != nil {
			return err
		}
		var unmet []string
		for i, r := range results {
			n := r.Response.GetStatus()
			if n == nil {
				unmet = append(unmet, fmt.Sprintf("%s (%v)", addrs[i], r.Err))
				if errors.Is(r.Err, client.ErrDenied) || errors.Is(r.Err, client.ErrClosed) || errors.Is(r.Err, client.ErrInvalid) {
					err = r.Err
				}
			} else if satisfied, refusal := judge(addrs[i], n); refusal != nil {
				return refusal
			} else if !satisfied {
				unmet = append(unmet, fmt.Sprintf("%s (%s)", addrs[i], strings.Join(n.Problems, "; ")))
			}
		}
		if err != nil || len(unmet) == 0 {
			return err
		}
		if awaited == nil || op.calls.Now() < deadline { // A round that the deadline has cut short would blame every node.
			awaited = unmet
		}
		if !op.calls.Pause(ctx) {
			return fmt.Errorf("still waiting for %s: %w", strings.Join(awaited, ", "), ctx.Err())
		}
	}
}
