//go:build tools

// Package open runs the scripts with which independent tests showed bugs that are still
// open. Run it with `make test-open`. A fix deletes its script, and adds a test in Go.
//
// testdata/AREA/NAME.py shows journal/bugs/NAME.md on real nodes, in namespaces of its own. It exits 1
// if the bug shows, 0 if not, and 2 if it could not stage its case. CONTROL=1 leaves out its trigger.
//
// testdata/AREA/stated_NAME.py stages a limit that docs/guarantees.md states, and exits 0 if the nodes behave as stated.
package open

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// runs is how often a promise must hold. Many of these bugs are races, which one run may miss.
const runs = 6

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestOpenBugs(t *testing.T) {
	t.Parallel()
	scripts, _ := filepath.Glob("testdata/*/*-*.py") // The pattern is well formed.
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".py")
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, name, `the promise is broken`) {
				return
			}
			expectThePromiseToHold(t, filepath.Join("test/open", script), runs)
		})
	}
}

func TestStatedLimits(t *testing.T) {
	t.Parallel()
	scripts, _ := filepath.Glob("testdata/*/stated_*.py") // The pattern is well formed.
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			expectThePromiseToHold(t, filepath.Join("test/open", script), 1)
		})
	}
}

func expectThePromiseToHold(t *testing.T, script string, runs int) {
	unstaged := 0
	for range runs {
		cmd := exec.CommandContext(t.Context(), "python3", "-B", script, clustertest.Binary(t))
		cmd.Dir = "../.."
		output, err := cmd.CombinedOutput()
		// The prefix keeps a node's own lines from passing for failures of this test.
		fmt.Fprintln(t.Output(), "| "+strings.ReplaceAll(string(output), "\n", "\n| "))
		// Python itself exits 1 too, if a script can't be loaded.
		loaded := !strings.Contains(string(output), ", in <module>") && !strings.Contains(string(output), "SyntaxError")
		if cmd.ProcessState.ExitCode() == 1 && loaded {
			t.Fatal("the promise is broken")
		}
		if err != nil {
			unstaged++
		}
	}
	if unstaged > 0 {
		t.Errorf("the script could not stage its case in %d of %d runs", unstaged, runs)
	}
}
