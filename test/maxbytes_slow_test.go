//go:build slow || race

package test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// Any node's limit moves its shards' horizons on every node, so what repair does to
// one node's log decides how much history the whole cluster keeps.
func TestRepairUnderMaxBytesKeepsTheHistory(t *testing.T) {
	t.Parallel()
	const limit, eventBytes = 12 << 20, 16 << 10
	c := startCluster(t, localcluster.Config{Nodes: 4, Args: []string{
		"--max-bytes", "12MiB", "--repair-rate", "3MiB", "--away-after", "2s",
	}})
	cl, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	check(t, err)
	defer cl.Close()

	streams := make([]string, shards)
	for i := 0; slices.Contains(streams, ""); i++ {
		streams[api.ShardOf(fmt.Sprint(i), shards)] = fmt.Sprint(i)
	}
	write := func(bytes int) {
		for range bytes / eventBytes / shards {
			for _, stream := range streams {
				_, err := cl.Append(deadline(t), stream, make([]byte, eventBytes))
				check(t, err)
			}
		}
	}
	// settle returns the fewest events that a shard has left, once the running nodes
	// are within their limit.
	settle := func() uint64 {
		eventually(t, "the logs fit", func() bool {
			return !slices.ContainsFunc(c.Statuses(deadline(t)), func(s *api.NodeStatus) bool { return s.GetDiskBytes() > limit+64<<10 })
		})
		time.Sleep(1500 * time.Millisecond) // A horizon that was about to move has done so.
		var retained []uint64
		for shard := range uint32(shards) {
			page, err := cl.ReadShard(deadline(t), shard, client.ReadOptions{Limit: 1})
			check(t, err)
			retained = append(retained, page.End-page.Horizon)
		}
		return slices.Min(retained)
	}
	write(limit * 3 / 2)
	before := settle()
	eventually(t, "status passes, and says that the limit has shortened the retention", func() bool {
		check := exec.CommandContext(deadline(t), c.Binary(), "status", "--check", "--addr", strings.Join(c.Addrs(), ","))
		said, err := check.Output()
		return err == nil && strings.Contains(string(said), "--max-bytes has shortened the retention")
	})

	replaced := c.Node(3)
	replaced.Kill()
	check(t, os.RemoveAll(replaced.Dir))
	check(t, replaced.Start())
	check(t, c.WaitServing(deadline(t)))
	// New events reach the disk while the old ones are being copied to it.
	eventually(t, "the disk is refilled", func() bool {
		write(eventBytes * shards)
		status, err := replaced.Status(deadline(t))
		return err == nil && status.RepairShards == 0 && status.RepairBacklog == 0
	})
	write(limit / 2)
	if after := settle(); after < before*85/100 {
		t.Fatalf("replacing a disk took a shard's history from %d events to %d", before, after)
	}

	replaced.Kill()
	eventually(t, "repair waits for room", func() bool {
		return strings.Contains(fmt.Sprint(c.run("status")[0].Problems), "near --max-bytes")
	})
	if after := settle(); after < before*85/100 {
		t.Fatalf("a node's absence took a shard's history from %d events to %d", before, after)
	}

	said := slices.ContainsFunc(c.Nodes(), func(n *localcluster.Node) bool {
		log, err := os.ReadFile(n.Log)
		return err == nil && strings.Contains(string(log), "--max-bytes is shortening retention")
	})
	if !said {
		t.Error("no node logged that its limit moved the horizons")
	}
}

func TestAConditionWhoseHeadMaxBytesHasDroppedIsRefusedAsTrimmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Args: []string{"--max-bytes", "2MiB"}})
	own, opened := c.ownClient(), c.run("append", "account", "opened")[0]
	eventually(t, "the head is forgotten", func() bool {
		_, err := own.Append(deadline(t), "flood", make([]byte, 64<<10))
		check(t, err)
		page, err := own.ReadLast(deadline(t), "account", 1, 0)
		check(t, err)
		return page.Last == ""
	})
	check(t, c.WaitRepaired(deadline(t))) // So that any writer has that map.
	c.start("append", "account", "deposit", "--if-last", opened.Cursor).fails("refused: retention has removed")
	gateway := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	_, err := gateway.Append(deadline(t), &api.AppendRequest{Stream: "account", Events: payloads("deposit"), IfLast: &opened.Cursor})
	expectCode(t, err, codes.OutOfRange)
}
