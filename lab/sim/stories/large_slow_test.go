//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestALargeClusterFailsOverAsPromptlyAsASmallOne(t *testing.T) {
	s := begin(t, large)
	s.saveEverywhere()
	for _, n := range []*sim.Node{s.Leader(), s.Others(s.Voters()...)[0]} {
		s.Isolate(n)
		s.client.Cut(n)
		began := s.Now()
		var appends []*sim.Op
		for shard := range large.Shards {
			appends = append(appends, s.client.Append(s.NameIn(record.ShardID(shard)), s.client.Unique()))
		}
		for _, op := range appends {
			op.Must()
		}
		s.expect(s.Now()-began < 500*time.Millisecond, "without %v the appends took %v", n, s.Now()-began)
		s.Run(3 * time.Second) // Or it would be a false alarm, and make the nodes patient.
		s.Heal()
		s.client.Mend()
		s.Settle()
	}
}
