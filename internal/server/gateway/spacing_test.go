package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

// One message has an append for each of two shards, of which one answers late.
func TestASpacedPipelinesOutcomesComeTogetherButWaitForNoDeadShard(t *testing.T) {
	const spacing = 20 * time.Millisecond
	elsewhere := "a"
	for api.ShardOf(elsewhere, 2) == api.ShardOf("orders", 2) {
		elsewhere += "a"
	}
	for name, c := range map[string]struct {
		spacing, late time.Duration
		// The first outcomes come after wait.
		wait     time.Duration
		outcomes int
	}{
		"not spaced": {late: spacing / 2, outcomes: 1},
		"spaced":     {spacing: spacing, late: spacing / 2, wait: spacing / 2, outcomes: 2},
		"dead shard": {spacing: spacing, late: time.Second, wait: spacing, outcomes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g, began := slowGateway(t, c.late, node.Reach{}), time.Now()
				g.NoteMessage = func() time.Duration { return c.spacing }
				call, err := serveInMemory(t, g).AppendPipeline(t.Context())
				check(t, err)
				synctest.Wait() // The first pulse would take outcomes with it.
				events := [][]byte{{1}}
				check(t, call.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{{Stream: "orders", Events: events}, {Stream: elsewhere, Events: events}}}))
				var m *api.Outcomes
				for len(m.GetOutcomes()) == 0 {
					m, err = call.Recv()
					check(t, err)
				}
				stated := time.Duration(m.SpacingUs) * time.Microsecond
				if wait := time.Since(began); wait != c.wait || len(m.Outcomes) != c.outcomes || stated != c.spacing {
					t.Errorf("%d outcomes came after %v, with a spacing of %v", len(m.Outcomes), wait, stated)
				}
				time.Sleep(c.late)
			})
		})
	}
}
