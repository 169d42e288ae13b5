package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// The simulated CPU is slow, like a real one that is shared with many others. The
// subscriptions begin at an easy pace, and then cost only their progress marks.
func TestOneTokensIdleSubscriptionsCostANodeWithLittleCPUNoShard(t *testing.T) {
	if knownbug.Expect(t, "subscriptions-on-a-starved-node", `the shard changed epochs`) {
		return
	}
	s := begin(t, sim.Config{FiniteCPU: true})
	epoch, writer := s.Epoch(0), s.Writer(0)
	for sessions := 0; sessions < 1000 && s.Epoch(0) == epoch; sessions++ {
		conn := s.DialWithToken(writer, 0, 1)
		for range 8 {
			s.Run(4 * time.Millisecond)
			conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Service(billing), Credit: 1 << 20}})
		}
	}
	s.Run(5 * time.Second)
	s.expect(s.Epoch(0) == epoch, "the shard changed epochs")
}
