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
	"github.com/harborline/tideline/internal/input"
)

const (
	// adminTimeout is how long one node gets to answer one request.
	adminTimeout = 2 * time.Second
	// adminInterval is the time between tries, of a status or of a change.
	adminInterval = 100 * time.Millisecond
	// conflictPatience is how long a refused change is tried again. A node that has just
	// stopped may not be missed yet, and the newest map may be on its way to a member.
	conflictPatience = 3 * time.Second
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

// Drain starts to move everything off a node. It returns when the cluster has agreed
// to that, not when the moving is done.
func (c *Client) Drain(ctx context.Context, addr string) error {
	return c.propose(ctx, addr, &api.Admin{Drain: addr}, func(m *api.MemberStatus) bool {
		return m == nil || m.State == "draining"
	})
}

// Remove declares a node gone for good, with its disk. It fails with ErrConflict while the node
// runs, may hold the last copy of some records, or may be taken for a voter by an absent member.
func (c *Client) Remove(ctx context.Context, addr string) error {
	return c.propose(ctx, addr, &api.Admin{Remove: addr}, isRemoved)
}

// ForceRemove is Remove for a node whose disk is lost, whatever was on it. It too refuses one that runs.
func (c *Client) ForceRemove(ctx context.Context, addr string) error {
	return c.propose(ctx, addr, &api.Admin{Remove: addr, Force: true}, isRemoved)
}

func isRemoved(m *api.MemberStatus) bool { return m == nil }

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
func (c *Client) AcceptLoss(ctx context.Context, losses []*api.Loss, o LossOptions) error {
	if len(losses) > 0 {
		if err := outwaitLocks(ctx, o.LockTTL); err != nil {
			return err
		}
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	status, err := c.Status(ctx)
	now := c.timeOfDay()
	if errors.Is(err, ErrDenied) || errors.Is(err, ErrClosed) {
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
		results, err := c.ask(ctx, deadline, c.nodes(), accept)
		if err != nil || slices.ContainsFunc(results, func(r clientcore.Result) bool { return r.Err == nil }) {
			return err
		}
		if i := slices.IndexFunc(results, func(r clientcore.Result) bool { return errors.Is(r.Err, ErrDenied) }); i >= 0 {
			return results[i].Err
		}
		select {
		case <-time.After(adminInterval):
		case <-ctx.Done():
		}
	}
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: cmp.Or(ctx.Err(), err), Detail: "the cluster has not agreed to every loss; see its status"}
}

// clockSlack is how far clocks may differ. It also covers the time that a status takes.
const clockSlack = 30 * time.Second

// clockRefusal says why no loss may be accepted by a clock that shows now, or returns "".
// New positions go on from that time. If it is behind, they may be below those of an earlier
// loss that the map has forgotten, and if it is ahead, those of a later loss may be below them.
// Most nodes must agree against it, so that one wrong machine can't hold up a recovery.
func clockRefusal(s Status, now time.Time) string {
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
func (c *Client) Vouch(ctx context.Context, node *api.NodeStatus) error {
	if node.GetBoot() == 0 {
		return invalid("the status of %q names no boot: the node may run an older release", node.GetAddress())
	}
	return c.askOne(ctx, c.deadline(ctx), node.Address, &api.Admin{VouchForBoot: node.Boot}).Err
}

// propose asks one node after another for a change to the member at addr, until
// made reports it of a current map. made gets nil if there is no such member.
func (c *Client) propose(ctx context.Context, addr string, change *api.Admin, made func(*api.MemberStatus) bool) error {
	if err := input.CheckAddr(addr); err != nil {
		return invalid("%v", err)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	if !slices.Contains(c.nodes(), addr) {
		_, _ = c.survey(ctx, deadline, membersOf) // The first node to answer may have an old map.
	}
	c.mu.Lock()
	members, listedAt := c.session.Nodes(), c.session.NodesVersion()
	c.mu.Unlock()
	if !slices.Contains(members, addr) {
		return invalid("%s is not a member: use one of %v", addr, members)
	}
	patientUntil := min(c.now()+conflictPatience, deadline-adminTimeout)
	for try := 0; ctx.Err() == nil; try++ {
		nodes := c.nodes()
		node := nodes[try%len(nodes)]
		if node == addr && len(nodes) > 1 {
			continue // It is the likeliest to be dead.
		}
		err := c.askOne(ctx, deadline, node, change).Err
		if errors.Is(err, ErrClosed) || errors.Is(err, ErrDenied) {
			return err
		}
		select {
		case <-time.After(adminInterval):
		case <-ctx.Done():
		}
		if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrConflict) {
			continue // It may have no way to the epoch store, and then its map can be of any age.
		}
		// Look even after a refusal, which may only mean that an earlier proposal got there.
		status := c.askOne(ctx, deadline, node, &api.Admin{Status: true}).Response.GetStatus()
		switch {
		case status == nil || status.MapVersion < listedAt: // A map from before the member joined lacks it too.
		case made(findMember(status.Members, addr)):
			return nil
		case errors.Is(err, ErrInvalid) || errors.Is(err, ErrConflict) && c.now() >= patientUntil:
			return err
		}
	}
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: ctx.Err(), Detail: "the cluster has not agreed to the change; see its status"}
}

func findMember(members []*api.MemberStatus, addr string) *api.MemberStatus {
	for _, m := range members {
		if m.Address == addr {
			return m
		}
	}
	return nil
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
