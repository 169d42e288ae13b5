package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func (in *Injector) addNode() ([]*localcluster.Node, error) {
	n, err := in.cluster.Add()
	if err != nil {
		return nil, err
	}
	return []*localcluster.Node{n}, nil
}

// removeNodes does as an operator would: drain, wait, stop, remove.
func (in *Injector) removeNodes(ctx context.Context, nodes []*localcluster.Node) error {
	for _, n := range nodes {
		if err := in.askUntil(ctx, n, &api.Admin{Drain: n.Addr}, drained); err != nil {
			return fmt.Errorf("drain node %d: %w", n.Index, err)
		}
		if _, err := in.stop([]*localcluster.Node{n}); err != nil {
			return err
		}
		if err := in.askUntil(ctx, n, &api.Admin{Remove: n.Addr}, removed); err != nil {
			return fmt.Errorf("remove node %d: %w", n.Index, err)
		}
	}
	return nil
}

// drained reports whether a node's status shows nothing that depends on addr.
func drained(status *api.NodeStatus, addr string) bool {
	for _, s := range status.Shards {
		if slices.Contains(s.Homes, addr) || slices.Contains(s.Segments[len(s.Segments)-1].Replicas, addr) {
			return false
		}
	}
	return status.RepairShards == 0 && status.RepairBacklog == 0 && !slices.ContainsFunc(status.Members, func(m *api.MemberStatus) bool {
		return m.Address == addr && (m.Voter || m.State != "draining")
	})
}

func removed(status *api.NodeStatus, addr string) bool {
	return !slices.ContainsFunc(status.Members, func(m *api.MemberStatus) bool { return m.Address == addr })
}

// askUntil sends a request about a node to the other running ones, until they
// all say that it is done.
func (in *Injector) askUntil(ctx context.Context, about *localcluster.Node, request *api.Admin, done func(*api.NodeStatus, string) bool) error {
	for {
		agree, disagree := 0, 0
		for i, status := range in.cluster.Statuses(ctx) {
			switch n := in.cluster.Node(i); {
			case n == about || !n.Running():
			case status.GetReady() && done(status, about.Addr):
				agree++
			default:
				disagree++
				if status != nil {
					_, _ = n.Admin(ctx, request) // Only the status says whether it worked.
				}
			}
		}
		if agree >= wantCopies && disagree == 0 {
			return nil
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
