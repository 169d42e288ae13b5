package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestBalanceMovesShardsOffTheFullestDisk(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Config{Nodes: 5, Shards: 10, Args: []string{"--pack-after", "100ms"}})
	c := cluster{nodes, shell{t, nodes.Addrs()}}
	own, full := c.ownClient(), c.Node(0).Addr
	shardsOfFull := func() (shards []*api.ShardStatus) {
		status, err := own.Status(deadline(t))
		check(t, err)
		if i := slices.IndexFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Address == full }); i >= 0 {
			shards = status.Nodes[i].Shards
		}
		return slices.DeleteFunc(shards, func(s *api.ShardStatus) bool { return !slices.Contains(s.Homes, full) })
	}
	streams := map[uint32]string{}
	for i := 0; len(streams) < 10; i++ {
		streams[api.ShardOf(fmt.Sprint(i), 10)] = fmt.Sprint(i)
	}
	var large []*api.ShardStatus
	eventually(t, "the node lists its shards", func() bool { large = shardsOfFull(); return len(large) > 0 })
	for _, shard := range large {
		check(t, errOf(own.Append(deadline(t), streams[shard.Shard], make([]byte, 100_000))))
	}
	packed := func() int {
		return len(slices.DeleteFunc(shardsOfFull(), func(s *api.ShardStatus) bool { return s.PackedBytes == 0 }))
	}
	eventually(t, "the events are packed", func() bool { return packed() == len(large) })
	eventually(t, "the node has given up a large shard", func() bool {
		c.start("node", "balance", "--apply").wait() // It refuses while any node is slow to answer.
		left := packed()
		return 0 < left && left < len(large)
	})
	for _, shard := range large {
		if page, err := own.ReadLast(deadline(t), streams[shard.Shard], 1, 0); err != nil || len(page.Events) != 1 {
			t.Errorf("shard %d has %d events: %v", shard.Shard, len(page.Events), err)
		}
	}
}
