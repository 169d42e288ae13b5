package cli

import (
	"io"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// An electingNode serves its shard, and names a leader only after some statuses.
type electingNode struct {
	*lossyNode
	leaderless int
	confirmed  bool
}

func (n *electingNode) Send(r *api.Request) {
	if !r.Admin.GetStatus() {
		n.confirmed = n.confirmed || r.Admin.GetConfirmRecovery() == 7
		n.lossyNode.Send(r)
		return
	}
	shard := &api.ShardStatus{Serving: true, Segments: []*api.SegmentStatus{{Replicas: []string{"node:1"}}}}
	status := &api.NodeStatus{Address: "node:1", MapVersion: 1, UnconfirmedRecovery: 7, Shards: []*api.ShardStatus{shard}}
	if n.leaderless--; n.leaderless < 0 {
		status.Leader = "node:1"
	}
	n.answers <- &api.Response{Id: r.Id, Status: status}
}

func TestAConfirmationOutwaitsAnElection(t *testing.T) {
	node := &electingNode{lossyNode: &lossyNode{answers: make(chan *api.Response, 16)}, leaderless: 2}
	c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn { return node })
	if err != nil {
		t.Fatal(err)
	}
	err = confirmRecovery(t.Context(), invocation{Command: newConfirmRecoveryCommand(), client: c, out: &output{stdout: io.Discard, stderr: io.Discard}}, true, 0)
	if c.Close(); err != nil || !node.confirmed {
		t.Errorf("the recovery is not confirmed: %v", err)
	}
}
