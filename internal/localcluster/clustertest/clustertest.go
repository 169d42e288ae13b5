// Package clustertest starts clusters of real processes for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

// BinaryVariable names an environment variable. If it is set, tests run that
// program instead of building one.
const BinaryVariable = "TIDELINE_TEST_BINARY"

// buildDir is set once the program has been built.
var buildDir string

var build = sync.OnceValues(func() (binary string, err error) {
	if binary := os.Getenv(BinaryVariable); binary != "" {
		return binary, nil
	}
	if buildDir, err = os.MkdirTemp("", "tideline-test-"); err != nil {
		return "", err
	}
	binary = filepath.Join(buildDir, "tideline")
	cmd := exec.Command("go", "build", "-o", binary, "github.com/harborline/tideline/cmd/tideline")
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tideline: %w\n%s", err, output)
	}
	return binary, nil
})

// Main runs the tests and then removes the program that Binary built. Call it from TestMain.
func Main(m *testing.M) {
	m.Run()
	if buildDir != "" {
		_ = os.RemoveAll(buildDir)
	}
}

// Binary returns the tideline program, which is built once for all the tests.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start starts a cluster that lasts until the test ends.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.Binary = Binary(t)
	c, err := localcluster.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		Report(t, c)
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		if config.Dir == "" && !t.Failed() {
			_ = os.RemoveAll(c.Dir()) // Close keeps the logs of a crash, which this test meant to cause.
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Boot(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

// Report fails the test for each crash that it has not taken from c.Crashes
// itself, and shows the nodes' logs if the test has failed.
func Report(t testing.TB, c *localcluster.Cluster) {
	for len(c.Crashes()) > 0 {
		t.Error(<-c.Crashes())
	}
	if t.Failed() {
		for _, n := range c.Nodes() {
			fmt.Fprintf(t.Output(), "the log of node %d (%s) ends:\n%s\n", n.Index, n.Addr, n.LogTail())
		}
	}
}

// FreeAddr returns an address for a server that the test starts later. One from listening on port 0
// would not do: the kernel may give it to another test, or to a connection, as soon as that listener is closed.
func FreeAddr(t testing.TB) string {
	t.Helper()
	addr, release, err := localcluster.ReserveAddr()
	t.Cleanup(release)
	if err != nil {
		t.Fatal(err)
	}
	return addr
}
