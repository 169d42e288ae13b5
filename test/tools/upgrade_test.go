//go:build tools

package tools

import (
	"path/filepath"
	"testing"
)

// lastRelease is the commit whose nodes can run beside today's. The test needs a clone that has it.
const lastRelease = "a2e46cfa"

func TestTheLastReleasesClientsKeepEveryPromiseThroughARollingUpgrade(t *testing.T) {
	repo := t.TempDir()
	run(t, "env", script(".", `git archive `+lastRelease+` | tar -x -C "$REPO"
		go build -C "$REPO" -trimpath -o bin/ ./cmd/tideline ./lab/audit`, "REPO="+repo)...)
	conform(t, install(t, repo, builtPackage),
		"-upgrade-from", filepath.Join(repo, "bin/tideline"), "go='"+filepath.Join(repo, "bin/audit")+"' go-driver")
}
