package test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

var engineRuns = flag.Int("engine-runs", 400, "how many runs the example engine is given")

// engines is some processes of the example engine on one cluster, and the histories that a watch has shown there.
type engines struct {
	cluster
	program   string
	running   []*exec.Cmd
	own       *client.Client
	watcher   *client.Watcher
	histories map[string][]string
	ended     int
}

func buildEngine(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "engine")
	if output, err := exec.Command("go", "build", "-o", program, "../examples/go/engine").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

func newEngines(c cluster, program string) *engines {
	f := &engines{cluster: c, program: program, own: c.ownClient(), histories: map[string][]string{}}
	var err error
	f.watcher, err = f.own.WatchStreams(deadline(c.t), "runs/", client.WatchOptions{Since: client.Oldest})
	check(c.t, err)
	return f
}

func (f *engines) join() {
	engine := exec.CommandContext(f.t.Context(), f.program, "-addr", strings.Join(f.Addrs(), ","),
		"-step", "20ms", "-wait", "500ms", "-flaky", "0.05", "-slots", "200", "-ttl", "2s")
	check(f.t, engine.Start())
	f.t.Cleanup(func() { _ = engine.Wait() }) // By now the context has killed it.
	f.running = append(f.running, engine)
}

func (f *engines) signal(sig syscall.Signal, which ...int) func() {
	return func() {
		for _, i := range which {
			check(f.t, f.running[i].Process.Signal(sig))
		}
	}
}

// begin starts runs, with a fault half way. Each gets a signal or none, at any stage, and some get an event that means nothing.
func (f *engines) begin(from, to int, fault func()) {
	var signals errgroup.Group
	ctx := deadline(f.t)
	for i := from; i < to; i++ {
		run := fmt.Sprint("runs/", i)
		check(f.t, errOf(f.own.Append(ctx, run, []byte("started"))))
		if i == (from+to)/2 {
			fault()
		}
		if signal := []string{"approved", "rejected", "noted", ""}[i%4]; signal != "" {
			signals.Go(func() error {
				time.Sleep(time.Duration(i*i%701) * time.Millisecond)
				return errOf(f.own.Append(ctx, run, []byte(signal)))
			})
		}
	}
	check(f.t, signals.Wait())
}

// wholeRun is what the engine and its timer record of one.
var wholeRun = regexp.MustCompile(`^started (fetched built tested (waited )?done|(fetched (built (tested (waited )?)?)?)?abandoned)$`)

// untilEnded follows the runs until so many have ended, and wants each step once and in order.
func (f *engines) untilEnded(runs int) {
	for ctx := deadline(f.t); f.ended < runs; {
		e, err := f.watcher.Next(ctx)
		if err != nil {
			f.t.Fatalf("%d of %d runs have ended: %v", f.ended, runs, err)
		}
		if e.Type == client.Appended {
			f.follow(e.Name, string(e.Data))
		}
	}
}

func (f *engines) follow(run, event string) {
	before := f.histories[run]
	history := append(before, event)
	f.histories[run] = history
	isSignal := func(e string) bool { return e == "approved" || e == "rejected" || e == "noted" }
	if !isSignal(event) && (slices.Contains(before, event) || slices.Contains(before, "done") || slices.Contains(before, "abandoned")) {
		f.t.Fatalf("%s has %q", run, history)
	}
	if event != "done" && event != "abandoned" && event != "failed" {
		return
	}
	f.ended++
	verdict := slices.IndexFunc(history, func(e string) bool { return e == "approved" || e == "rejected" || e == "waited" })
	recorded := strings.Join(slices.DeleteFunc(slices.Clone(history), isSignal), " ")
	if !wholeRun.MatchString(recorded) || verdict < 0 || (history[verdict] == "rejected") != (event == "abandoned") {
		f.t.Fatalf("%s has %q", run, history)
	}
}

func TestTheExampleEngineFinishesEveryRunThroughFaultsARedeployAndARestore(t *testing.T) {
	t.Parallel()
	program, file := buildEngine(t), filepath.Join(t.TempDir(), "backup")
	f := newEngines(startCluster(t, localcluster.Config{}), program)
	redeploy := func() {
		f.join()
		f.signal(syscall.SIGTERM, 1)()
	}
	f.join()
	faults := []func(){
		f.join, f.join, f.join, f.signal(syscall.SIGKILL, 0), f.signal(syscall.SIGSTOP, 1), f.Node(0).Kill, f.signal(syscall.SIGCONT, 1),
		f.signal(syscall.SIGTERM, 2, 3), // Only the engine that was frozen is left.
		redeploy,
	}
	each, begun := *engineRuns/(len(faults)+1), 0
	for _, fault := range faults {
		f.begin(begun, begun+each, fault)
		begun += each
		f.untilEnded(begun)
	}

	// The backup has runs at every stage. Those that begin after it are not restored, and so are begun again.
	f.begin(begun, begun+each, func() { f.run("backup", file) })
	f.untilEnded(begun + each)
	f.signal(syscall.SIGKILL, 4)()
	target := startCluster(t, localcluster.Config{})
	target.run("restore", file)
	restored := newEngines(target, program)
	restored.join()
	restored.begin(begun+each/2+1, begun+each, restored.join)
	restored.untilEnded(begun + each)
	if left := target.run("timer", "list"); len(left) > 0 {
		t.Errorf("%d timers are left, such as one of %s", len(left), left[0].Stream)
	}
}

func TestTheExampleEngineFailsARunWhoseStartIsGone(t *testing.T) {
	t.Parallel()
	f := newEngines(startCluster(t, localcluster.Config{}), buildEngine(t))
	check(t, errOf(f.own.Append(deadline(t), "runs/17", []byte("waited")))) // All that retention has left.
	f.join()
	for {
		e, err := f.watcher.Next(deadline(t))
		if check(t, err); string(e.Data) == "failed" {
			return
		}
	}
}
