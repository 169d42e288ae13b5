//go:build tools

// Package tools tries Tideline with the outside programs that it claims to work
// with. Run it with `make test-tools`; .ci/run lists what to install.
package tools

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// patience bounds every wait. It is far more than any should need.
const patience = 2 * time.Minute

// root is the repository's, from this package.
const root = "../.."

func TestMain(m *testing.M) { clustertest.Main(m) }

type cluster struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Client
	// addr is the first node's.
	addr string
}

func startCluster(t *testing.T) cluster {
	t.Helper()
	c := clustertest.Start(t, localcluster.Config{Shards: 4})
	own, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	check(t, err)
	t.Cleanup(func() { own.Close() })
	return cluster{c, t, own, c.Addrs()[0]}
}

func (c cluster) append(stream, event string) client.Ack {
	c.t.Helper()
	ack, err := c.client.Append(c.t.Context(), stream, []byte(event))
	check(c.t, err)
	return ack
}

// register registers an instance that outlasts the test.
func (c cluster) register(in client.Instance) {
	c.t.Helper()
	in.TTL = time.Hour
	_, err := c.client.RegisterOnce(c.t.Context(), in, false)
	check(c.t, err)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ownHost returns a loopback address on which every port is free, for programs
// that can't be asked to pick one.
func ownHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254))
}

func command(t testing.TB, name string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience) // It may have to be compiled first.
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = root
	cmd.Env = append(os.Environ(), "no_proxy=*", "NO_PROXY=*")
	if name == "go" {
		cmd.Env = os.Environ()
	}
	return cmd
}

// run returns the output of a program that must succeed.
func run(t testing.TB, name string, args ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := command(t, name, args...)
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s%s", name, args, err, output, &stderr)
	}
	return string(output)
}

// attempt returns the output of a program that may fail.
func attempt(t *testing.T, name string, args ...string) string {
	output, _ := command(t, name, args...).CombinedOutput()
	return string(output)
}

// A process runs until it is killed or the test ends.
type process struct {
	cmd *exec.Cmd
	log string
}

func start(t *testing.T, name string, args ...string) process {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	check(t, err)
	defer log.Close()
	p := process{command(t, name, args...), log.Name()}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	check(t, p.cmd.Start())
	t.Cleanup(func() {
		if p.kill(); t.Failed() {
			fmt.Fprintf(t.Output(), "%s printed:\n%s\n", name, p.output()) // knownbug would take a line of t.Log for a failure.
		}
	})
	return p
}

func (p process) kill() {
	_ = p.cmd.Process.Kill()
	_ = p.cmd.Wait()
}

func (p process) output() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

func lacks(text string, wanted []string) (string, bool) {
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			return want, true
		}
	}
	return "", false
}

func expect(t *testing.T, text string, wanted ...string) {
	t.Helper()
	if want, missing := lacks(text, wanted); missing {
		t.Errorf("%q is missing from:\n%s", want, text)
	}
}

// await returns the first text from get that contains all that is wanted.
func await(t *testing.T, get func() string, wanted ...string) string {
	t.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		text := get()
		want, missing := lacks(text, wanted)
		if !missing {
			return text
		}
		if time.Now().After(end) {
			t.Fatalf("gave up waiting for %q in:\n%s", want, text)
		}
	}
}
