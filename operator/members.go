package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input"
)

// Drain starts to move everything off a node. It returns when the cluster has agreed
// to that, not when the moving is done.
func (op *Operator) Drain(ctx context.Context, addr string) error {
	return op.propose(ctx, addr, &api.Admin{Drain: addr}, func(m *api.MemberStatus) bool {
		return m == nil || m.State == "draining"
	})
}

// Undrain calls off a drain, finished or not. Shards then move back to the node by themselves. It needs cluster version 4.
func (op *Operator) Undrain(ctx context.Context, addr string) error {
	return op.propose(ctx, addr, &api.Admin{Undrain: addr}, func(m *api.MemberStatus) bool {
		return m != nil && m.State != "draining"
	})
}

// Remove declares a node gone for good, with its disk. It fails with ErrConflict while the node
// runs, may hold the last copy of some records, or may be taken for a voter by an absent member.
func (op *Operator) Remove(ctx context.Context, addr string) error {
	return op.propose(ctx, addr, &api.Admin{Remove: addr}, isRemoved)
}

// ForceRemove is Remove for a node whose disk is lost, whatever was on it. It too refuses one that runs.
func (op *Operator) ForceRemove(ctx context.Context, addr string) error {
	return op.propose(ctx, addr, &api.Admin{Remove: addr, Force: true}, isRemoved)
}

func isRemoved(m *api.MemberStatus) bool { return m == nil }

// propose asks one node after another for a change to the member at addr, until
// made reports it of a current map. made gets nil if there is no such member.
func (op *Operator) propose(ctx context.Context, addr string, change *api.Admin, made func(*api.MemberStatus) bool) error {
	if err := input.CheckAddr(addr); err != nil {
		return invalid("%v", err)
	}
	deadline, err := op.calls.Begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := op.calls.Until(ctx, deadline)
	defer cancel()
	if !slices.Contains(op.calls.Nodes(), addr) {
		op.calls.LearnMembers(ctx, deadline) // The first node to answer may have an old map.
	}
	members, listedAt := op.calls.Members()
	if !slices.Contains(members, addr) {
		return invalid("%s is not a member: use one of %v", addr, members)
	}
	patientUntil := min(op.calls.Now()+conflictPatience, deadline-clientcore.AdminTimeout)
	for try := 0; ctx.Err() == nil; try++ {
		nodes := op.calls.Nodes()
		node := nodes[try%len(nodes)]
		if node == addr && len(nodes) > 1 {
			continue // It is the likeliest to be dead.
		}
		err := op.calls.AskOne(ctx, deadline, node, change).Err
		if errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrDenied) {
			return err
		}
		select {
		case <-time.After(clientcore.AdminInterval):
		case <-ctx.Done():
		}
		if err != nil && !errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrConflict) {
			continue // It may have no way to the epoch store, and then its map can be of any age.
		}
		// Look even after a refusal, which may only mean that an earlier proposal got there.
		status := op.calls.AskOne(ctx, deadline, node, &api.Admin{Status: true}).Response.GetStatus()
		switch {
		case status == nil || status.MapVersion < listedAt: // A map from before the member joined lacks it too.
		case made(findMember(status.Members, addr)):
			return nil
		case errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrConflict) && op.calls.Now() >= patientUntil:
			return err
		}
	}
	return &clientcore.Error{Outcome: client.ErrOutcomeUnknown, Cause: ctx.Err(), Detail: "the cluster has not agreed to the change; see its status"}
}

func findMember(members []*api.MemberStatus, addr string) *api.MemberStatus {
	for _, m := range members {
		if m.Address == addr {
			return m
		}
	}
	return nil
}
