package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestTheExampleEngineFinishesEveryRunWhileEnginesAndNodesFail(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "engine")
	if output, err := exec.Command("go", "build", "-o", program, "../examples/go/engine").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c := startCluster(t, localcluster.Config{})
	var engines []*exec.Cmd
	join := func() {
		engine := exec.CommandContext(t.Context(), program, "-addr", strings.Join(c.Addrs(), ","), "-step", "20ms", "-ttl", "2s")
		check(t, engine.Start())
		t.Cleanup(func() { _ = engine.Wait() }) // By now the context has killed it.
		engines = append(engines, engine)
	}
	signal := func(engine int, sig syscall.Signal) func() {
		return func() { check(t, engines[engine].Process.Signal(sig)) }
	}
	own := c.ownClient()
	watcher, err := own.WatchStreams(deadline(t), "runs/", client.WatchOptions{})
	check(t, err)

	const runsPerFault, whole = 40, " started fetched built tested done"
	histories, finished := map[string]string{}, 0
	untilFinished := func(runs int) {
		for ctx := deadline(t); finished < runs; {
			e, err := watcher.Next(ctx)
			if check(t, err); e.Type != client.Appended {
				continue
			}
			if histories[e.Name] += " " + string(e.Data); !strings.HasPrefix(whole, histories[e.Name]) {
				t.Fatalf("%s has the steps%s", e.Name, histories[e.Name])
			} else if histories[e.Name] == whole {
				finished++
			}
		}
	}
	join()
	faults := []func(){join, join, join, signal(0, syscall.SIGKILL), signal(1, syscall.SIGSTOP), c.Node(0).Kill, signal(1, syscall.SIGCONT), signal(2, syscall.SIGTERM), signal(3, syscall.SIGTERM)}
	for round, fault := range faults {
		for i := range runsPerFault {
			if check(t, errOf(own.Append(deadline(t), fmt.Sprint("runs/", round, "-", i), []byte("started")))); i == runsPerFault/2 {
				fault()
			}
		}
		untilFinished((round + 1) * runsPerFault) // In the last round, only the engine that was frozen is left.
	}
}
