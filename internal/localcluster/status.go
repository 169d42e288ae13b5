package localcluster

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

const (
	pollInterval = 50 * time.Millisecond
	// statusTimeout is how long a node may take to answer before it counts as silent.
	statusTimeout = 2 * time.Second
)

// Status asks the node for its view of the cluster.
func (n *Node) Status(ctx context.Context) (*api.NodeStatus, error) {
	return n.Admin(ctx, &api.Admin{Status: true})
}

// Admin sends one request to this very node. The client package won't do,
// because it hides which node answers.
func (n *Node) Admin(ctx context.Context, admin *api.Admin) (*api.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	conn, err := n.dial(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	hello := &api.Request{Id: 1, Hello: &api.Hello{Version: api.Version}}
	request := &api.Request{Id: 2, Admin: admin}
	if _, err := conn.Write(frame.AppendMessage(frame.AppendMessage([]byte(api.SessionPreamble), hello), request)); err != nil {
		return nil, err
	}
	for {
		response := new(api.Response)
		payload, err := frame.Read(conn, api.MaxResponseBytes)
		if err == nil {
			err = response.UnmarshalVT(payload)
		}
		switch {
		case err != nil:
			return nil, err
		case response.Id != request.Id:
		case response.Code != api.Code_OK:
			return nil, fmt.Errorf("node %d answered %v: %s", n.Index, response.Code, response.Message)
		default:
			return response.Status, nil
		}
	}
}

// survey asks all nodes at once, and yields each status as it arrives. Nodes
// that are down, frozen or silent are left out.
func (c *Cluster) survey(ctx context.Context, yield func(*Node, *api.NodeStatus) (more bool)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node   *Node
		status *api.NodeStatus
	}
	nodes := c.Nodes()
	answers := make(chan answer, len(nodes))
	for _, n := range nodes {
		go func() {
			a := answer{node: n}
			if n.Running() && !n.Paused() {
				a.status, _ = n.Status(ctx)
			}
			answers <- a
		}()
	}
	for range nodes {
		if a := <-answers; a.status != nil && !yield(a.node, a.status) {
			return
		}
	}
}

// Statuses returns each node's status by index, nil for one that doesn't answer.
func (c *Cluster) Statuses(ctx context.Context) []*api.NodeStatus {
	byNode := map[*Node]*api.NodeStatus{}
	c.survey(ctx, func(n *Node, status *api.NodeStatus) bool {
		byNode[n] = status
		return true
	})
	var statuses []*api.NodeStatus
	for _, n := range c.Nodes() {
		statuses = append(statuses, byNode[n])
	}
	return statuses
}

// Writer returns the node that writes a shard, waiting until there is one.
func (c *Cluster) Writer(ctx context.Context, shard uint32) (*Node, error) {
	return c.find(ctx, fmt.Sprintf("the writer of shard %d", shard), func(status *api.NodeStatus) string {
		for _, s := range status.Shards {
			if s.Shard == shard && len(s.Segments) > 0 {
				if replicas := s.Segments[len(s.Segments)-1].Replicas; len(replicas) > 0 {
					return replicas[0]
				}
			}
		}
		return ""
	})
}

// Leader returns the node that leads the epoch store, waiting until there is one.
func (c *Cluster) Leader(ctx context.Context) (*Node, error) {
	return c.find(ctx, "the leader", (*api.NodeStatus).GetLeader)
}

// find returns the node whose address the first ready node gives.
func (c *Cluster) find(ctx context.Context, what string, addr func(*api.NodeStatus) string) (found *Node, err error) {
	err = c.poll(ctx, func() error {
		c.survey(ctx, func(_ *Node, status *api.NodeStatus) bool {
			for _, n := range c.Nodes() {
				if status.Ready && n.Addr == addr(status) {
					found = n
				}
			}
			return found == nil
		})
		if found == nil {
			return fmt.Errorf("no node knows %s", what)
		}
		return nil
	})
	return found, err
}

// WaitServing waits until every running node is ready and every shard has a
// writer that can commit.
func (c *Cluster) WaitServing(ctx context.Context) error {
	return c.poll(ctx, func() error { return c.checkServing(c.Statuses(ctx)) })
}

// WaitRepaired waits as WaitServing does, and until the nodes agree on the map
// and none has anything left to copy or to complain of.
func (c *Cluster) WaitRepaired(ctx context.Context) error {
	return c.poll(ctx, func() error {
		statuses := c.Statuses(ctx)
		return errors.Join(c.checkServing(statuses), checkRepaired(statuses))
	})
}

func (c *Cluster) checkServing(statuses []*api.NodeStatus) error {
	shards, served := 0, map[uint32]bool{}
	for i, status := range statuses {
		if n := c.Node(i); !n.Running() || n.Paused() {
			continue
		}
		if status == nil {
			return fmt.Errorf("node %d doesn't answer", i)
		}
		if !status.Ready {
			return fmt.Errorf("node %d is not ready: %s", i, strings.Join(status.Problems, "; "))
		}
		shards = max(shards, len(status.Shards))
		for _, s := range status.Shards {
			if s.Serving {
				served[s.Shard] = true
			}
		}
	}
	if shards == 0 || len(served) < shards {
		return fmt.Errorf("%d of %d shards are served", len(served), shards)
	}
	return nil
}

// listsHold reports whether one of the problems is a hold on expiry, which needs no repair.
func listsHold(status *api.NodeStatus) bool {
	return api.HoldReason(status.ExpiryHeldReason).IsTrouble()
}

func checkRepaired(statuses []*api.NodeStatus) error {
	var version uint64
	for i, status := range statuses {
		switch {
		case status == nil:
			continue
		case status.RepairShards > 0 || status.RepairBacklog > 0:
			return fmt.Errorf("node %d is catching up on %d shards, with %d records left to copy", i, status.RepairShards, status.RepairBacklog)
		case len(status.Problems) > 1 || len(status.Problems) == 1 && !listsHold(status):
			return fmt.Errorf("node %d says: %s", i, strings.Join(status.Problems, "; "))
		case version != 0 && status.MapVersion != version:
			return errors.New("the map is still changing")
		}
		version = status.MapVersion
	}
	return nil
}

// poll repeats check until it passes, a node crashes or ctx ends. The error then
// has the last complaint that check made while it had the time.
func (c *Cluster) poll(ctx context.Context, check func() error) error {
	var complaint error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if complaint == nil || ctx.Err() == nil {
			complaint = err
		}
		for _, n := range c.Nodes() {
			if err := n.Crash(); err != nil {
				return err
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", complaint, ctx.Err())
		}
	}
}
