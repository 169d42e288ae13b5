package test

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/cli"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// The consumer reads through a buffer, as most programs do, and dies at work on an event.
func TestANamedWatchSkipsNothingWhenItsConsumerDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, fatal := range map[string]int{"first": 0, "middle": 50, "last": 99, "interrupted": 99} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sh := c.in(t)
			watch, in := sh.pipeNumbers(name)
			for lines := bufio.NewScanner(in); lines.Scan() && lines.Text() != strconv.Itoa(fatal); {
			}
			time.Sleep(3 * time.Second) // Long enough for a progress mark, and a save.
			in.Close()
			if name == "interrupted" { // Ctrl-C ends both.
				watch.Process.Signal(syscall.SIGINT)
			}
			sh.run("append", name, "100")
			watch.Wait()
			sh.expectToGoOnWith(name, fatal)
		})
	}
}

// The consumer has not come back for the next event, so it is still at work.
func TestAStoppedWatchRepeatsTheEventThatItsConsumerIsBusyWith(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	watch, in := c.pipeNumbers("s")
	check(t, errOf(io.ReadFull(in, make([]byte, len("0\n")))))
	eventually(t, "the next event waits in the pipe", func() bool {
		unread, _ := unix.IoctlGetUint32(int(in.Fd()), unix.TIOCINQ)
		return unread > 0
	})
	check(t, watch.Process.Signal(syscall.SIGTERM))
	check(t, watch.Wait())
	c.expectToGoOnWith("s", 0)
}

// The consumer has read the last event, and no other follows. It outlives the watch, and then dies at work.
func TestAStoppedWatchRepeatsItsLastEventUnlessItsConsumerCameBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	watch, in := c.pipeNumbers("s")
	for lines := bufio.NewScanner(in); lines.Scan() && lines.Text() != "99"; {
	}
	check(t, watch.Process.Signal(syscall.SIGTERM))
	check(t, watch.Wait())
	c.run("append", "s", "100")
	c.expectToGoOnWith("s", 99)
}

// Some runtimes give a child a pair of sockets in place of a pipe.
func TestANamedWatchSkipsNothingThatWaitsInASocket(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	in := os.NewFile(uintptr(ends[0]), "in")
	watch := c.writeNumbers("s", in, os.NewFile(uintptr(ends[1]), "out"))
	check(t, errOf(io.ReadFull(in, make([]byte, len(numbers(0, 5))))))
	time.Sleep(time.Second) // Long enough to write all the rest.
	in.Close()
	watch.Process.Signal(syscall.SIGINT)
	watch.Wait()
	c.expectToGoOnWith("s", 4)
}

func TestANamedWatchRefusesANetworkSocket(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer conn.Close()
	out, err := conn.(*net.TCPConn).File()
	check(t, err)
	defer out.Close()
	var complaint strings.Builder
	args := []string{"watch", "--addr", c.addrs[0], "--timeout", patience.String(), "--stream", "s", "--name", "s"}
	if code := cli.Run(deadline(t), args, nil, out, &complaint); code != 2 || !strings.Contains(complaint.String(), "--after") {
		t.Errorf("the watch exited %d, and said %q", code, &complaint)
	}
}

// A cachedFile calls wrote after each write, and knows whether a power cut would take any.
type cachedFile struct {
	*os.File
	wrote    func()
	unsynced bool
}

func (f *cachedFile) Write(b []byte) (int, error) {
	defer f.wrote()
	f.unsynced = true
	return f.File.Write(b)
}

func (f *cachedFile) Sync() error {
	f.unsynced = false
	return f.File.Sync()
}

func TestANamedWatchSyncsItsFileBeforeItsCursorPassesAnEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	start := c.run("append", "s", "start")[0]
	c.run("append", "s", "printed")
	file, err := os.Create(filepath.Join(t.TempDir(), "events"))
	check(t, err)
	defer file.Close()
	ctx, stop := context.WithCancel(deadline(t))
	out := &cachedFile{File: file, wrote: stop}
	args := []string{"watch", "--addr", c.addrs[0], "--timeout", patience.String(), "--stream", "s", "--name", "s", "--after", start.Cursor}
	if code := cli.Run(ctx, args, nil, out, t.Output()); code != 0 || out.unsynced {
		t.Errorf("the watch exited %d, and left an event unsynced: %v", code, out.unsynced)
	}
	c.run("append", "s", "1")
	c.expectToGoOnWith("s", 1)
}

// The consumer queues what it reads, and dies before it has handled any of it.
func TestANamedWatchSkipsNothingThatItsConsumerHasReadAhead(t *testing.T) {
	if knownbug.Expect(t, "consumer-that-reads-ahead", `the consumer died at work on 0, and went on with [1-9]`) {
		return
	}
	c := startCluster(t, localcluster.Config{})
	watch, in := c.pipeNumbers("s")
	check(t, errOf(io.ReadFull(in, make([]byte, len(numbers(0, 100))))))
	in.Close()
	watch.Wait()
	c.expectToGoOnWith("s", 0)
}

// pipeNumbers starts a named watch that writes the events 0 to 99 into a pipe.
func (s shell) pipeNumbers(name string) (watch *exec.Cmd, in *os.File) {
	in, out, err := os.Pipe()
	check(s.t, err)
	return s.writeNumbers(name, in, out), in
}

func (s shell) writeNumbers(name string, in, out *os.File) (watch *exec.Cmd) {
	start := s.run("append", name, "start")[0]
	s.start("append", name).feed(numbers(0, 100)).finish(0)
	s.t.Cleanup(func() { in.Close() })
	defer out.Close()
	watch = exec.CommandContext(deadline(s.t), clustertest.Binary(s.t), "watch", "--addr", strings.Join(s.addrs, ","), "--timeout", patience.String(),
		"--stream", name, "--name", name, "--after", start.Cursor)
	watch.Stdout = out
	check(s.t, watch.Start())
	return watch
}

func (s shell) expectToGoOnWith(name string, unhandled int) {
	s.t.Helper()
	if next := s.start("watch", "--stream", name, "--name", name).next("event"); next.Data != strconv.Itoa(unhandled) {
		s.t.Errorf("the consumer died at work on %d, and went on with %s", unhandled, next.Data)
	}
}
