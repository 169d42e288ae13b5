//go:build slow

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// sample appends to one shard after another for a time, and returns the longest wait so far, of those that still wait too.
func (s *story) sample(gap, length time.Duration) (longest func() time.Duration) {
	var streams []string
	for shard := range s.Map().Shards {
		streams = append(streams, s.NameIn(record.ShardID(shard)))
	}
	var done time.Duration
	waiting, count := map[int]time.Duration{}, 0
	s.Every(gap, func() {
		if count++; time.Duration(count)*gap > length {
			return
		}
		i := count
		waiting[i] = s.Now()
		s.client.Append(streams[i%len(streams)], fmt.Sprint(i)).Then = func(op *sim.Op) {
			s.expect(op.Err == nil, "an append failed: %v", op.Err)
			done = max(done, s.Now()-waiting[i])
			delete(waiting, i)
		}
	})
	return func() time.Duration {
		most := done
		for _, sent := range waiting {
			most = max(most, s.Now()-sent)
		}
		return most
	}
}

// Each node has a third of a CPU. Settle wants every shard back at its homes, so the backlog must have drained.
func TestAZoneOfALargeClusterReturnsWithoutStoppingAShard(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 21, Zones: 3, Shards: 1024, FiniteCPU: true, StoreCosts: true})
	var zone []*sim.Node
	for _, n := range s.Nodes {
		n.ScaleCPU(1.0 / 3)
		if n.Zone() == s.Nodes[0].Zone() {
			zone = append(zone, n)
		}
	}
	for _, n := range zone {
		n.Kill()
	}
	s.Run(3 * time.Second)
	longest := s.sample(4*time.Millisecond, 11*time.Second)
	for _, n := range zone {
		n.Start()
	}
	for range 12 {
		s.Run(time.Second)
		s.expect(longest() < time.Second, "an append has waited for %v", longest())
	}
	s.Settle()
	t.Logf("the longest wait was %v, and all was over at %v", longest(), s.Now())
}
