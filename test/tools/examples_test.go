//go:build tools

package tools

import (
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

func TestGoExampleOutlivesAWorker(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "./examples/go/...")
	c, listen := startCluster(t), net.JoinHostPort(ownHost(), "18080")
	start(t, filepath.Join(bin, "gateway"), "-addr", c.addr, "-listen", listen)
	await(t, func() string { return attempt(t, "curl", "-sS", listen) }, "404")

	stuck := start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "1h")
	caller := start(t, "curl", "-sSN", "-X", "POST", listen+"/executions/17")
	await(t, func() string { return attempt(t, "curl", "-sS", c.addr+"/v1/discover?service=executions/17") }, "owner")
	stuck.kill()
	start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "10ms")

	output := await(t, caller.output, "done at")
	if steps := regexp.MustCompile(`(?m)^\w+`).FindAllString(output, -1); !slices.Equal(steps, []string{"fetched", "built", "tested", "done"}) {
		t.Errorf("the caller got:\n%s", output)
	}
}

func TestGoExampleRepeatsNoStepWhenTheFirstAreTrimmed(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "./examples/go/...")
	c, listen := startCluster(t), net.JoinHostPort(ownHost(), "18080")
	start(t, filepath.Join(bin, "gateway"), "-addr", c.addr, "-listen", listen)
	start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "10ms")
	await(t, func() string { return attempt(t, "curl", "-sS", listen) }, "404")

	c.append("executions/17", "tested at another worker") // All that retention has left.
	output := await(t, start(t, "curl", "-sSN", "-X", "POST", listen+"/executions/17").output, "done at")
	if steps := regexp.MustCompile(`(?m)^\w+`).FindAllString(output, -1); !slices.Equal(steps, []string{"tested", "done"}) {
		t.Errorf("the caller got:\n%s", output)
	}

	// With no event left, the stream is still not new.
	_, err := c.client.TrimStream(t.Context(), "executions/18", c.append("executions/18", "done at another worker").Cursor())
	check(t, err)
	await(t, start(t, "curl", "-sSN", "-X", "POST", listen+"/executions/18").output, "aged out")
}
