package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/operator"
)

// appendToEveryShard appends an event to a stream in each shard, and returns those streams.
func (s shell) appendToEveryShard(event string) (streams []string) {
	s.t.Helper()
	for i := 0; len(streams) < shards; i++ {
		if stream := fmt.Sprint("stream-", i); api.ShardOf(stream, shards) == uint32(len(streams)) {
			s.run("append", stream, event)
			streams = append(streams, stream)
		}
	}
	return streams
}

// busyMember returns a voter or a non-voter that is a replica of some shard.
func (c cluster) busyMember(voter bool) *localcluster.Node {
	c.t.Helper()
	status, err := c.Node(0).Status(deadline(c.t))
	check(c.t, err)
	for _, member := range status.Members {
		isReplica := slices.ContainsFunc(status.Shards, func(shard *api.ShardStatus) bool {
			return slices.Contains(shard.Segments[len(shard.Segments)-1].Replicas, member.Address)
		})
		if member.Voter == voter && isReplica {
			return c.Node(slices.Index(c.Addrs(), member.Address))
		}
	}
	c.t.Fatalf("no member of that kind is a replica: %v", status)
	return nil
}

// vouch runs that command. It may refuse only while a node is stalled, and is then run again.
func (c cluster) vouch(flags ...string) (p *process) {
	eventually(c.t, "the running nodes hear each other", func() bool {
		asked := time.Now()
		p = c.start(append([]string{"vouch"}, flags...)...)
		refused := p.wait() == 1 && strings.Contains(p.stderr.String(), "nothing was changed: some running nodes can't reach each other")
		if refused {
			c.expectStall(asked, &p.stderr)
		}
		return !refused
	})
	return p
}

func TestOneCommandEndsTheWaitAfterAPowerCut(t *testing.T) {
	for name, test := range map[string]struct {
		nodes int
		voter bool
	}{
		"one of three":        {3, true},
		"a voter of five":     {5, true},
		"a non-voter of five": {5, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{Nodes: test.nodes})
			check(t, c.WaitRepaired(deadline(t)))
			c.appendToEveryShard("before")
			dead := c.busyMember(test.voter)
			localcluster.CutPower(c.Nodes()...)
			for _, n := range c.Nodes() {
				if n != dead {
					check(t, n.Start())
				}
			}

			// A node that is still starting is listed as silent too, and would miss the command.
			var problems []string
			eventually(t, "status advises vouching, with one node silent", func() bool {
				problems = c.run("status")[0].Problems
				return strings.Count(strings.Join(problems, " "), "doesn't answer") == 1 &&
					strings.Contains(problems[0], dead.Addr) && strings.Contains(problems[0], "tideline vouch")
			})
			if all := strings.Join(problems, " "); test.voter && strings.Contains(all, "node remove") {
				t.Errorf("status advises a removal without a leader: %s", all)
			}
			c.vouch().fails("acknowledged writes can vanish")
			if lines := c.vouch("--yes").finish(0); len(lines) != test.nodes-1 || lines[0].Type != "vouched" {
				t.Errorf("vouch printed %+v", lines)
			}
			for _, stream := range c.appendToEveryShard("after") {
				c.expect("before after", stream)
			}
			c.run("node", "remove", dead.Addr)
		})
	}
}

func TestACleanRestartBesideADeadNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	check(t, c.WaitRepaired(deadline(t)))
	c.appendToEveryShard("before")
	c.Node(0).Kill()
	c.appendToEveryShard("on-two")

	check(t, c.Node(1).Stop(deadline(t)))
	check(t, c.Node(1).Start())
	for _, stream := range c.appendToEveryShard("after") {
		c.expect("before on-two after", stream)
	}
}

// The first start rewrites the index of the file that was cut short, so the second finds nothing wrong.
func TestANodeThatHasFoundDamageIsNotVouchedForAfterAnotherRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	check(t, c.WaitRepaired(deadline(t)))
	absent, damaged, stale := c.Node(0), c.Node(1), c.Node(2)
	stale.Kill()
	c.run("append", "orders", "acknowledged")
	absent.Kill()
	check(t, damaged.Stop(deadline(t)))
	files, err := filepath.Glob(filepath.Join(damaged.Dir, "log", "*.log"))
	check(t, err)
	for _, file := range files {
		check(t, os.Truncate(file, 5))
	}

	check(t, stale.Start())
	var status *api.NodeStatus
	for range 2 {
		damaged.Kill()
		check(t, damaged.Start())
		eventually(t, "the node answers", func() bool {
			status, err = damaged.Status(deadline(t))
			return err == nil
		})
	}
	cl, err := client.New(client.Config{Addrs: []string{damaged.Addr}, Timeout: patience})
	check(t, err)
	defer cl.Close()
	if err := operator.New(cl).Vouch(deadline(t), status); err == nil || !strings.Contains(err.Error(), "has lost data") {
		t.Fatalf("vouching for the damaged node gave %v", err)
	}

	check(t, absent.Start())
	c.run("append", "orders", "later")
	c.expect("acknowledged later", "orders")
	eventually(t, "the damage is mended", func() bool {
		status, err := damaged.Status(deadline(t))
		return err == nil && !status.DiskDamaged
	})
}
