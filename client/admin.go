package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

const (
	adminTimeout  = clientcore.AdminTimeout
	adminInterval = clientcore.AdminInterval
)

// Status is what each node says about itself and the cluster.
type Status struct {
	// Nodes are those that answered, in order of address.
	Nodes []*api.NodeStatus
	// Silent has the address of each that did not, and why.
	Silent map[string]error
}

// Status asks every member and each of Config.Addrs, and fails only if none has answered by the
// deadline. It needs no quorum, and works before the cluster has formed.
func (c *Client) Status(ctx context.Context) (Status, error) { return c.statusWith(ctx, membersOf) }

func membersOf(n *api.NodeStatus) (addrs []string) {
	for _, m := range n.Members {
		addrs = append(addrs, m.Address)
	}
	return addrs
}

// statusWith asks the known nodes, and those that leads finds in any answer.
func (c *Client) statusWith(ctx context.Context, leads func(*api.NodeStatus) []string) (Status, error) {
	deadline := c.deadline(ctx)
	var earlier error
	for {
		status, err := c.survey(ctx, deadline, leads)
		if !errors.Is(err, context.DeadlineExceeded) {
			earlier = err
		} else if earlier != nil { // It says why, which a survey that was cut short can't.
			err = fmt.Errorf("%w: %w", earlier, context.DeadlineExceeded)
		}
		if err == nil || errors.Is(err, ErrClosed) || errors.Is(err, ErrDenied) || c.now()+adminInterval >= deadline {
			return status, err
		}
		select {
		case <-time.After(adminInterval): // The nodes may be just starting.
		case <-ctx.Done():
			return status, err
		}
	}
}

// survey asks each member once.
func (c *Client) survey(ctx context.Context, deadline time.Duration, leads func(*api.NodeStatus) []string) (Status, error) {
	status := Status{Silent: make(map[string]error)}
	asked, answered := make(map[string]bool), make(map[string]*api.NodeStatus)
	var failure error
	// The first round may know only the seeds, whose answers name the others.
	for addrs := c.nodesAndSeeds(); len(addrs) > 0; {
		results, err := c.ask(ctx, deadline, addrs, &api.Admin{Status: true})
		if err != nil {
			return Status{}, err
		}
		var named []string
		for i, r := range results {
			asked[addrs[i]] = true
			if node := r.Response.GetStatus(); node != nil {
				asked[node.Address], answered[node.Address] = true, node
				named = append(named, leads(node)...)
				continue
			}
			status.Silent[addrs[i]] = cmp.Or(r.Err, errors.New("its answer has no status"))
			if failure == nil || errors.Is(r.Err, ErrDenied) {
				failure = status.Silent[addrs[i]]
			}
		}
		slices.Sort(named)
		addrs = slices.DeleteFunc(slices.Compact(named), func(addr string) bool { return asked[addr] })
	}
	if len(answered) == 0 {
		return status, fmt.Errorf("no node answered: %w%s", failure, otherFailures(status.Silent, failure))
	}
	for _, addr := range slices.Sorted(maps.Keys(answered)) {
		status.Nodes = append(status.Nodes, answered[addr])
	}
	return status, nil
}

// otherFailures lists the failures besides the first, since the node that can say most may be any.
func otherFailures(silent map[string]error, first error) (text string) {
	for _, addr := range slices.Sorted(maps.Keys(silent)) {
		if err := silent[addr]; err.Error() != first.Error() {
			text += fmt.Sprintf("; %s: %v", addr, err)
		}
	}
	return text
}

func (c *Client) nodes() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.Nodes()
}

// nodesAndSeeds includes the seeds that are no members, since one may be of another cluster or store.
func (c *Client) nodesAndSeeds() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.session.Nodes(), c.session.Seeds()))))
}

func (c *Client) ask(ctx context.Context, deadline time.Duration, addrs []string, a *api.Admin) ([]clientcore.Result, error) {
	deadline = min(deadline, c.now()+adminTimeout)
	return c.awaitAll(ctx, len(addrs), func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Admin(addrs[i], a, deadline, done)
	})
}

func (c *Client) askOne(ctx context.Context, deadline time.Duration, addr string, a *api.Admin) clientcore.Result {
	deadline = min(deadline, c.now()+adminTimeout)
	return c.await(ctx, func(done func(clientcore.Result)) clientcore.Op { return c.session.Admin(addr, a, deadline, done) })
}

// pause waits before the next try of a request, and reports whether ctx allows one.
func pause(ctx context.Context) bool {
	select {
	case <-time.After(adminInterval):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
