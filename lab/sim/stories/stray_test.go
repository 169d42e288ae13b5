package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// startStray starts a node on the directory of another cluster, whose fourth member is gone.
func startStray(t *testing.T) *sim.Node {
	s := begin(t, sim.Config{})
	s.WaivePromises() // The checkers know of one cluster.
	other := sim.New(t, sim.Config{Seed: ^*seed})
	other.AddNode()
	other.Run(3 * time.Second)
	n := s.Nodes[1]
	n.Crash()
	n.Disk = other.Nodes[1].Disk.Clone()
	n.Start()
	s.Run(10 * time.Second)
	return n
}

func TestAnotherClustersDirectoryIsNamedThoughOneOfItsMembersIsSilent(t *testing.T) {
	n := startStray(t)
	if status := n.Status(); status.Ready || !strings.Contains(strings.Join(status.Problems, "; "), "belongs to cluster") {
		t.Fatalf("status says %q", status.Problems)
	}
}

func TestAnotherClustersDirectoryIsRefusedThoughOneOfItsMembersIsSilent(t *testing.T) {
	if knownbug.Expect(t, "wrong-directory-waits", `it still runs`) {
		return
	}
	if startStray(t).Running() {
		t.Fatal("it still runs")
	}
}
