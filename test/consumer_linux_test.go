package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/cli"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/place"
)

// consumeNumbers starts a named watch that gives the events 0 to 99 to a shell script, as JSON.
func (s shell) consumeNumbers(name, script string, flags ...string) *process {
	start := s.run("append", name, "start")[0]
	s.start("append", name).feed(numbers(0, 100)).finish(0)
	args := append([]string{"watch", "--stream", name, "--name", name, "--after", start.Cursor}, flags...)
	return s.start(append(args, "--", "sh", "-c", script)...)
}

// The consumer queues what it reads, and dies before it has handled any of it.
func TestANamedWatchSkipsNothingThatItsConsumerHasReadAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.consumeNumbers("s", "cat >/dev/null; kill -KILL $$").fails("did not acknowledge")
	c.expectToGoOnWith("s", 0)
}

func TestANamedWatchSkipsNothingWhenItsConsumerDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, fatal := range map[string]int{"first": 0, "middle": 50, "last": 99} {
		t.Run(name, func(t *testing.T) {
			sh := c.in(t)
			sh.consumeNumbers(name, fmt.Sprintf(`! grep -q '"data":"%d"'`, fatal), "--max-batch", "1").fails("exit status 1")
			sh.expectToGoOnWith(name, fatal)
		})
	}
}

// The consumer is at work on an event when the watch is told to stop, or is killed.
func TestAStoppedWatchRepeatsTheEventThatItsConsumerIsBusyWith(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, stop := range map[string]struct {
		busyWith int
		script   string
		signal   syscall.Signal
		code     int
		next     int
	}{
		// finish returns only when the consumer has gone too, since it has the same output.
		"killed":               {50, "exec sleep 600", syscall.SIGKILL, -1, 50},
		"it-hangs":             {0, "exec sleep 600", syscall.SIGTERM, 0, 0},
		"it-hangs-on-the-last": {99, "exec sleep 600", syscall.SIGTERM, 0, 99},
		"it-gives-up-with-0":   {50, "trap 'exit 0' TERM; while sleep 0.1; do :; done", syscall.SIGTERM, 0, 50},
		"it-is-interrupted":    {99, "sleep 1; kill -INT $$", syscall.SIGINT, 0, 99},
		"it-finishes":          {50, "sleep 1", syscall.SIGTERM, 0, 51},
	} {
		t.Run(name, func(t *testing.T) {
			sh := c.in(t)
			watch := sh.consumeNumbers(name, fmt.Sprintf(`if grep '"data":"%d"'; then %s; fi`, stop.busyWith, stop.script), "--max-batch", "1")
			watch.next("event")
			watch.signal(stop.signal).finish(stop.code)
			sh.expectToGoOnWith(name, stop.next)
		})
	}
}

func TestAConsumerGetsEveryEventOnceAndInOrderInBatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	watch := c.consumeNumbers("s", `cat; echo '{"type": "end"}'`, "--max-batch", "30")
	for next, size := 0, 0; next < 100 || size > 0; {
		switch l := watch.parse(<-watch.lines); {
		case l.Type == "event" && l.Data == strconv.Itoa(next) && size < 30:
			next, size = next+1, size+1
		case l.Type == "end" && size > 0, l.Type == "progress" && size == 0:
			size = 0
		default:
			t.Fatalf("before event %d, with %d in the batch, the line was %+v", next, size, l)
		}
	}
	mark := watch.next("progress")
	watch.signal(syscall.SIGKILL).wait()
	c.run("append", "s", "100")
	cursor, err := c.ownClient().LoadCursor(deadline(t), "s")
	check(t, err)
	saved, err := place.Parse(string(cursor))
	check(t, err)
	// It may have saved a later mark before it was killed.
	if said, err := place.Parse(mark.Cursor); err != nil || saved.Next[0] < said.Next[0] {
		t.Errorf("the watch had said %v, and saved %v; error %v", said, saved, err)
	}
	c.expectToGoOnWith("s", 100)
}

func TestAFencedWatchEndsOnceALaterHolderHasItsCursor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	hold := func(token string) *process {
		watch := c.start("watch", "--stream", "s", "--name", "n", "--fence", "lock="+token, "--", "cat")
		watch.next("progress")
		return watch
	}
	deposed := hold("1")
	hold("2").signal(syscall.SIGTERM).finish(0)
	c.run("append", "s", "0")
	deposed.fails("later holder")
	if next := c.start("watch", "--stream", "s", "--name", "n", "--", "cat").next("event"); next.Data != "0" {
		t.Errorf("the deposed watch moved the cursor: the next event is %s", next.Data)
	}
}

func TestANamedWatchRefusesAnOutputThatCannotAcknowledge(t *testing.T) {
	t.Parallel()
	_, pipe, err := os.Pipe()
	check(t, err)
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	defer unix.Close(ends[1])
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer conn.Close()
	tcp, err := conn.(*net.TCPConn).File()
	check(t, err)
	device, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	check(t, err)

	for _, out := range []*os.File{pipe, os.NewFile(uintptr(ends[0]), "socket pair"), tcp, device} {
		defer out.Close()
		var complaint strings.Builder
		args := []string{"watch", "--addr", listener.Addr().String(), "--stream", "s", "--name", "s"}
		if code := cli.Run(deadline(t), args, nil, out, &complaint); code != 2 || !strings.Contains(complaint.String(), "-- COMMAND") {
			t.Errorf("into %s, the watch exited %d, and said %q", out.Name(), code, &complaint)
		}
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

func (s shell) expectToGoOnWith(name string, unhandled int) {
	s.t.Helper()
	if next := s.start("watch", "--stream", name, "--name", name, "--", "cat").next("event"); next.Data != strconv.Itoa(unhandled) {
		s.t.Errorf("the consumer died at work on %d, and went on with %s", unhandled, next.Data)
	}
}
