//go:build tools

package tools

import (
	"encoding/json"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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

func TestGoExampleHasOneTraceFromAnAppendToItsHandler(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "./examples/go/tracing")
	type reference struct{ TraceID, SpanID string }
	self, parent := map[string]reference{}, map[string]reference{}
	output := run(t, filepath.Join(bin, "tracing"), "-addr", startCluster(t).addr)
	for line := range strings.Lines(output) {
		var span struct {
			Name                string
			SpanContext, Parent reference
		}
		if json.Unmarshal([]byte(line), &span) == nil { // The rest is the client's log.
			self[span.Name], parent[span.Name] = span.SpanContext, span.Parent
		}
	}
	if len(self) != 3 || parent["handle"] != self["place order"] || parent["charge card"] != self["handle"] {
		t.Errorf("the spans are:\n%s", output)
	}

	if imports := run(t, "go", "list", "-deps", "./client"); strings.Contains(imports, "opentelemetry") {
		t.Errorf("the client imports:\n%s", imports)
	}
}
