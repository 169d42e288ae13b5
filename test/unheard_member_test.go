package test

import (
	"context"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// A caller gives up a join that takes long, though the node may have taken the member in by then.
func TestAMemberWhoseCallIsCancelledBeforeItHasAcknowledgedHoldsNoStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	check(t, errOf(service.Append(deadline(t), &api.AppendRequest{Stream: "tasks/1", Events: [][]byte{nil}})))
	firstBatch := func() *api.Batch {
		ctx, giveUp := context.WithCancel(deadline(t))
		defer giveUp()
		call, err := service.Consume(ctx, &api.ConsumeRequest{Group: "g", Streams: new("tasks/"), TtlMs: 3_600_000, ParkAfter: 1})
		check(t, err)
		for {
			batch, err := call.Recv()
			if check(t, err); len(batch.Events) > 0 {
				return batch
			}
		}
	}
	firstBatch()
	if again := firstBatch(); again.Failures > 0 {
		t.Errorf("the event has failed %d times, though nobody could begin it", again.Failures)
	}
}
