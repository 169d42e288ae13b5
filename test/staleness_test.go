package test

import (
	"bufio"
	"context"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// A partial look-up waits until its deadline for a dead shard, and the others' answers age meanwhile.
func TestALookUpCountsTheTimeThatItWaited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 5})
	check(t, c.WaitRepaired(deadline(t)))
	observer := c.ownClient()
	check(t, errOf(observer.DiscoverPrefix(deadline(t), "", client.DiscoverOptions{})))
	dead := twoReplicasOfOneShard(t, observer)
	localcluster.Kill(slices.DeleteFunc(c.Nodes(), func(n *localcluster.Node) bool { return !slices.Contains(dead, n.Addr) })...)
	survivor := slices.DeleteFunc(c.Nodes(), func(n *localcluster.Node) bool { return slices.Contains(dead, n.Addr) })[0]

	const wait, least = 4 * time.Second, 2000
	command := c.start("discover", "--prefix", "", "--allow-partial", "--timeout", wait.String(), "--addr", survivor.Addr)
	service := api.NewTidelineClient(dialGRPC(t, survivor))
	var answer *api.DiscoverResponse
	// The node answers 100 ms before the deadline, which a starved one can miss.
	eventually(t, "an answer comes", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		var err error
		answer, err = service.Discover(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{}, AllowPartial: true})
		if status.Code(err) != codes.DeadlineExceeded {
			check(t, err)
		}
		return err == nil
	})
	if printed := *command.finish(0)[0].Staleness; answer.StalenessMs < least || printed < least {
		t.Errorf("after a wait of %v, gRPC says %d ms of staleness, and the command %d", wait, answer.StalenessMs, printed)
	}
}

func TestAReadCountsTheTimeThatItTookToPrint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.start("append", "s").feed(strings.Repeat(strings.Repeat("x", 10_000)+"\n", 200)).finish(0) // More than a pipe holds.
	read := exec.CommandContext(deadline(t), c.Binary(), "read", "s", "--json", "--addr", c.addrs[0], "--timeout", "1m")
	stdout, err := read.StdoutPipe()
	check(t, err)
	check(t, read.Start())
	lines := bufio.NewScanner(stdout)
	lines.Scan()
	c.run("append", "s", "unread")
	time.Sleep(time.Second)
	var last line
	for lines.Scan() {
		check(t, json.Unmarshal(lines.Bytes(), &last))
	}
	if check(t, read.Wait()); *last.Staleness < 1000 {
		t.Errorf("the read lacks an event from a second ago, and says %d ms of staleness", *last.Staleness)
	}
}
