package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// nameWhere returns a name in some shard whose replicas suit the story.
func (s *story) nameWhere(suit func(replicas []*sim.Node) bool) string {
	s.t.Helper()
	for shard := range record.ShardID(len(s.Map().Shards)) {
		if suit(s.Replicas(shard)) {
			return s.NameIn(shard)
		}
	}
	s.Failf("no shard suits the story")
	return ""
}

func countAmong(nodes, among []*sim.Node) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *sim.Node) bool { return !slices.Contains(among, n) }))
}

// Two voters stop, so a shard has no follower and can't get one. Its writer soon answers BUSY for it.
func TestADeadShardDoesNotHoldUpItsWritersOtherShardsAtAGateway(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 64})
	stopped := s.Voters()[:2]
	dead := s.nameWhere(func(r []*sim.Node) bool { return countAmong(r[1:], stopped) == 2 })
	writer := s.Writer(s.ShardOf(dead))
	healthy := s.nameWhere(func(r []*sim.Node) bool { return r[0] == writer && countAmong(r, stopped) < 2 })
	gateway := s.NewGatewayOf(s.Others(writer, stopped[0], stopped[1])[0])
	gateway.Append(healthy, "before").Must()

	stopped[0].Pause()
	stopped[1].Pause()
	for range 24 {
		gateway.Append(dead, gateway.Unique()+strings.Repeat("x", 1000_000))
	}
	s.Run(time.Second)
	began := s.Now()
	for range 100 {
		gateway.Append(healthy, gateway.Unique()).Must()
	}
	atMost(s, "time for a hundred appends to a healthy shard", s.Now()-began, 3*time.Second)
}
