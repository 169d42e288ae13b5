package test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(r, w *os.File){
		"it has gone": func(r, _ *os.File) { r.Close() },
		"it has stalled": func(_, w *os.File) {
			_ = w.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = w.Write(make([]byte, 1<<22)) // Until the pipe is full.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{})
			n := c.Node(0)
			n.Kill()
			r, w, err := os.Pipe()
			check(t, err)
			defer r.Close()
			defer w.Close()
			spoil(r, w)
			serve := exec.CommandContext(deadline(t), c.Binary(), "serve", "--data", n.Dir, "--listen", n.Addr, "--join", strings.Join(c.addrs, ","))
			serve.Stderr = w
			check(t, serve.Start())

			admin, err := client.New(client.Config{Addrs: c.addrs})
			check(t, err)
			defer admin.Close()
			eventually(t, "all three are ready", func() bool {
				status, _ := admin.Status(deadline(t))
				return len(status.Nodes) == 3 && status.Nodes[0].Ready && status.Nodes[1].Ready && status.Nodes[2].Ready
			})
			check(t, serve.Process.Signal(syscall.SIGHUP)) // As when its terminal closes.
			check(t, serve.Process.Signal(syscall.SIGTERM))
			check(t, serve.Wait())
		})
	}
}
