//go:build slow

package released

import (
	"archive/zip"
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// oldestClient is the first commit whose programs must work with today's nodes.
const oldestClient = "b18acb5"

func TestProgramsBuiltWithAReleasedClientKeepWorking(t *testing.T) {
	t.Parallel()
	bin := buildOldPrograms(t)
	for _, forwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("forwarded=", forwarded), func(t *testing.T) {
			t.Parallel()
			oldClientOutlivesEachNode(t, filepath.Join(bin, "oldclient"), forwarded)
		})
	}
	t.Run("examples", func(t *testing.T) {
		t.Parallel()
		oldExamplesRunAnExecution(t, bin)
	})
	t.Run("backup", func(t *testing.T) {
		t.Parallel()
		oldBackupIsRefusedWhereItWouldDropHeaders(t, filepath.Join(bin, "tideline"))
	})
}

// buildOldPrograms takes the old tree from git, so it needs a clone with the whole history.
func buildOldPrograms(t *testing.T) (bin string) {
	run := func(dir, name string, args ...string) []byte {
		var stderr bytes.Buffer
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Dir, cmd.Stderr = dir, &stderr
		output, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s %v: %v\n%s", name, args, err, &stderr)
		}
		return output
	}
	packed := run("../..", "git", "archive", "--format=zip", oldestClient)
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	check(t, err)
	tree, bin := t.TempDir(), t.TempDir()
	check(t, os.CopyFS(tree, archive))
	check(t, os.CopyFS(filepath.Join(tree, "oldclient"), os.DirFS("testdata/oldclient")))
	run(tree, "go", "vet", "-trimpath", "./oldclient") // make lint skips testdata.
	run(tree, "go", "build", "-trimpath", "-o", bin, "./oldclient", "./examples/go/...", "./cmd/tideline")
	return bin
}

// start runs a program until the test ends, and shows what it said if the test fails.
func start(t *testing.T, cmd *exec.Cmd) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Wait() // By now its context has killed it.
		if t.Failed() {
			t.Logf("%s said:\n%s", filepath.Base(cmd.Path), &stderr)
		}
	})
}

func oldClientOutlivesEachNode(t *testing.T, program string, forwarded bool) {
	c := clustertest.Start(t, localcluster.Config{Shards: Shards, Secure: true})
	token, err := c.CreateToken(deadline(t), "app", client.Rights{Read: []string{"app/"}, Write: []string{"app/"}})
	check(t, err)
	addrs, victims := c.Addrs(), c.Nodes()
	if forwarded {
		addrs, victims = addrs[:1], victims[1:]
	}
	cmd := exec.CommandContext(deadline(t), program, "-addr", strings.Join(addrs, ","), fmt.Sprint("-only=", forwarded), "-ca", c.CA(), "-token", token)
	stdin, err := cmd.StdinPipe()
	check(t, err)
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	start(t, cmd)

	rounds := bufio.NewScanner(stdout)
	round := func(when string) {
		if fmt.Fprintln(stdin); !rounds.Scan() {
			t.Fatalf("the old client failed %s", when)
		}
	}
	round("on a whole cluster")
	for _, n := range victims {
		n.Kill()
		round(fmt.Sprint("without node ", n.Index))
		check(t, c.Boot(deadline(t)))
		check(t, c.WaitRepaired(deadline(t)))
	}
	stdin.Close()
	check(t, cmd.Wait())
}

// With a node's certificate the command reads the shards itself, and would leave out what it doesn't know.
func oldBackupIsRefusedWhereItWouldDropHeaders(t *testing.T, program string) {
	c := clustertest.Start(t, localcluster.Config{Shards: Shards, Secure: true})
	run := func(program string, args ...string) (string, error) {
		args = append(args, "--addr", strings.Join(c.Addrs(), ","), "--certs", c.Node(0).Certs(), "--timeout", patience.String())
		output, err := exec.CommandContext(deadline(t), program, args...).CombinedOutput()
		return string(output), err
	}
	_, err := run(c.Binary(), "append", "orders", "paid", "--header", "type=payment")
	check(t, err)
	if output, err := run(program, "backup", filepath.Join(t.TempDir(), BackupFile)); err == nil || !strings.Contains(output, "upgrade") {
		t.Errorf("the old backup ended with %v:\n%s", err, output)
	}
	// Without one a node makes the backup, and the command would give it a format that its own restore takes.
	plain := clustertest.Start(t, localcluster.Config{Shards: Shards})
	backUp := exec.CommandContext(deadline(t), program, "backup", filepath.Join(t.TempDir(), BackupFile), "--addr", strings.Join(plain.Addrs(), ","), "--timeout", patience.String())
	if output, err := backUp.CombinedOutput(); err == nil || !strings.Contains(string(output), "upgrade") {
		t.Errorf("the old backup through a node ended with %v:\n%s", err, output)
	}
	if output, err := run(program, "read", "orders", "--include-unsure"); err != nil || !strings.Contains(output, "paid") {
		t.Errorf("an old read ended with %v:\n%s", err, output)
	}
}

func oldExamplesRunAnExecution(t *testing.T, bin string) {
	c, ctx := clustertest.Start(t, localcluster.Config{Shards: Shards}), deadline(t)
	listen := clustertest.FreeAddr(t)
	start(t, exec.CommandContext(ctx, filepath.Join(bin, "gateway"), "-addr", c.Node(0).Addr, "-listen", listen))
	start(t, exec.CommandContext(ctx, filepath.Join(bin, "worker"), "-addr", c.Node(1).Addr, "-step", "10ms"))

	post := func() (*http.Response, error) { return http.Post("http://"+listen+"/executions/17", "", nil) }
	response, err := post()
	for ; err != nil && ctx.Err() == nil; response, err = post() {
		time.Sleep(50 * time.Millisecond)
	}
	check(t, err)
	defer response.Body.Close()
	output, err := io.ReadAll(response.Body)
	check(t, err)
	if !regexp.MustCompile(`^fetched at .*\nbuilt at .*\ntested at .*\ndone at .*\n$`).Match(output) {
		t.Errorf("the caller got:\n%s", output)
	}
}
