package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// It leaves in the middle of its own marks, which take most of a round.
func TestACrowdThatLeavesSlowsNoOtherWatchsMarks(t *testing.T) {
	s := begin(t, sim.Config{})
	crowd := s.NewClient()
	var watches []*sim.Watch
	for range 3000 {
		watches = append(watches, crowd.Watch(sim.Stream(orders)))
	}
	s.Run(time.Second)
	quiet := s.Dial(s.Writer(0)).Send(watchOrders())
	s.Run(4 * time.Second)
	for _, w := range watches {
		w.Cancel()
	}
	crowd.Close()

	for range 8 {
		marks := len(quiet.Answers)
		s.RunUntil(2*api.ProgressInterval, func() bool { return len(quiet.Answers) > marks })
	}
}

func TestAPrefixWatchThatEndsStopsNoOtherWatchsMarks(t *testing.T) {
	const shards = 256
	s := begin(t, sim.Config{Shards: shards})
	r := watchOrders()
	r.Shard = uint32(s.ShardOf(orders))
	quiet := s.Dial(s.Writer(s.ShardOf(orders))).Send(r)
	quiet.Wait()

	other := s.NewClient()
	var prefix []*sim.Watch
	for shard := range uint32(shards) {
		prefix = append(prefix, other.Subscribe(clientcore.WatchConfig{Shard: shard, Filter: &api.Filter{Kind: api.Filter_PREFIX}}))
	}
	s.Run(5 * time.Second)
	for _, w := range prefix {
		w.Cancel()
	}
	other.Close()

	for range 4 {
		marks := len(quiet.Answers)
		s.RunUntil(2*api.ProgressInterval, func() bool { return len(quiet.Answers) > marks })
	}
}
