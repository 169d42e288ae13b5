package test

import (
	"bufio"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

// The consumer reads through a buffer, as most programs do, and dies at work on an event.
func TestANamedWatchSkipsNothingWhenItsConsumerDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, fatal := range map[string]int{"first": 0, "middle": 50, "last": 99, "interrupted": 99} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sh := c.in(t)
			start := sh.run("append", name, "start")[0]
			sh.start("append", name).feed(numbers(0, 100)).finish(0)
			in, out, err := os.Pipe()
			check(t, err)
			watch := exec.CommandContext(deadline(t), c.Binary(), "watch", "--addr", strings.Join(c.addrs, ","), "--stream", name, "--name", name, "--after", start.Cursor)
			watch.Stdout = out
			check(t, watch.Start())
			out.Close()
			for lines := bufio.NewScanner(in); lines.Scan() && lines.Text() != strconv.Itoa(fatal); {
			}
			time.Sleep(3 * time.Second) // Long enough for a progress mark, and a save.
			in.Close()
			if name == "interrupted" { // Ctrl-C ends both.
				watch.Process.Signal(syscall.SIGINT)
			}
			sh.run("append", name, "100")
			watch.Wait()

			if next := sh.start("watch", "--stream", name, "--name", name).next("event"); next.Data != strconv.Itoa(fatal) {
				t.Errorf("the consumer died at work on %d, and went on with %s", fatal, next.Data)
			}
		})
	}
}
