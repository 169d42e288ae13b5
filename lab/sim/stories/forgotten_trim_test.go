package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// The writer forgets a trim once the floor in its own map has passed it. A follower's map may be older.
func TestAFollowerWithAnOldMapDoesNotShowADeletedStreamAgain(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	s.save("secret")
	behind := s.Nodes[slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return n != s.Writer(0) && n != s.Leader() })]
	s.Drop(all(to(behind), func(m sim.Message) bool {
		m.Raft, m.Map, m.RaftStatus = nil, nil, nil
		return false
	}))
	s.client.Delete(orders, nil).Must()
	for range 150 {
		s.Run(100 * time.Millisecond)
		page := s.Dial(behind).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait()
		s.expect(page.Code == api.Code_OK && len(page.Entries) == 0, "a read of the deleted stream got %v", page)
	}
	s.expect(s.Writer(0).Map().Shards[0].Horizon >= 2 && behind.Map().Shards[0].Horizon == 0, "the maps don't differ")
}
