package test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// inText returns a command that prints text, to outputs that the test may choose.
func (s shell) inText(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(deadline(s.t), clustertest.Binary(s.t), args...)
	cmd.Env = append(os.Environ(), "TIDELINE_TIMEOUT="+patience.String(), "TIDELINE_ADDR="+strings.Join(s.addrs, ","))
	return cmd
}

func TestRegisterFollowsItsCheckWhateverBecomesOfItsOutput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own := c.ownClient()
	for _, output := range []string{"full", "closed"} {
		t.Run(output, func(t *testing.T) {
			var failing atomic.Bool
			service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if failing.Load() {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			defer service.Close()
			reader, writer, err := os.Pipe()
			check(t, err)
			defer reader.Close()
			defer writer.Close()
			if output == "closed" {
				check(t, reader.Close())
			} else {
				check(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
				_, _ = writer.Write(make([]byte, 4<<20)) // It fills the pipe, and times out.
			}
			cmd := c.in(t).inText("register", output, "a", "--endpoint", "h:1", "--check", service.URL, "--check-every", "20ms")
			cmd.Stdout, cmd.Stderr = writer, writer
			check(t, cmd.Start())
			t.Cleanup(func() { _ = cmd.Wait() }) // By then its context has killed it.
			for _, fails := range []bool{false, true, false} {
				failing.Store(fails)
				eventually(t, "the instance follows its check", func() bool {
					l, _ := own.Discover(deadline(t), output, client.DiscoverOptions{})
					return len(l.Instances) == 1 && l.Instances[0].Draining == fails
				})
			}
		})
	}
}

func TestRegisterGivesItsCommandsCodeThoughItCannotDeregister(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("discover", "web")
	p := c.start("register", "web", "a", "--endpoint", "h:1", "--ttl", "1h", "--timeout", "10s", "--", "cat")
	p.next("registered")
	localcluster.Kill(c.Nodes()...)
	p.feed("").finish(0)
}

func TestKVGetAddsNothingToAValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("kv", "put", "k", "a\nb")
	if got, err := c.inText("kv", "get", "k").Output(); err != nil || string(got) != "a\nb" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestASavedCursorComesBeforeAfter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	start := c.run("append", "s", "start")[0]
	c.run("kv", "put", "reader", c.run("append", "s", "handled")[0].Cursor)
	c.run("append", "s", "new")
	if e := c.start("watch", "--stream", "s", "--name", "reader", "--after", start.Cursor, "--", "cat").next("event"); e.Data != "new" {
		t.Errorf("it went on with %q", e.Data)
	}
}
