package test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestStrangersLeaveDescriptorsForTheDiskAndForOtherCallers(t *testing.T) {
	const limit = 256
	c := startSecure(t, localcluster.Config{})
	pid := c.Node(0).PID()
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	for range 2 * limit {
		conn, err := net.Dial("tcp", c.addrs[0])
		check(t, err)
		defer conn.Close()
	}
	// Connections are accepted in order, so by this answer the node has seen them all.
	if r := c.https(0, c.root, "/v1/append", `{"stream": "s", "events": ["eA=="]}`); r.StatusCode != http.StatusOK {
		t.Errorf("an append got %s", r.Status)
	}
	log := c.Node(0).LogTail()
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	check(t, err)
	if len(open) > limit/2 || strings.Contains(log, "too many open files") {
		t.Errorf("the node has %d of its %d descriptors open, or has run out", len(open), limit)
	}
}

// All HTTP requests reach the gateway over one connection, which once had room for 4096
// calls, of which 2048 could be watches.
func TestWatchesOverHTTPDoNotCrowdOutOtherRequests(t *testing.T) {
	const watches, atOnce = 4200, 200
	var files unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &files))
	if files.Cur < 3*watches {
		t.Skipf("only %d files can be open", files.Cur)
	}
	c := startCluster(t, localcluster.Config{})
	for open := 0; open < watches; open += atOnce {
		var answers []func() int
		for range atOnce {
			answers = append(answers, get(t, c.addrs[0], "localhost", "/v1/watch?stream=s"))
		}
		for i, answer := range answers {
			if got := answer(); got != http.StatusOK {
				t.Fatalf("watch %d got %d", open+i, got)
			}
		}
	}
	if got := get(t, c.addrs[0], "localhost", "/v1/read?stream=s")(); got != http.StatusOK {
		t.Errorf("a read got %d", got)
	}
}
