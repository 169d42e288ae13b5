package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
)

func TestARegistrationCannotForgeLinesInATerminal(t *testing.T) {
	in := client.Instance{Service: "billing", Name: "a\u202e", Endpoint: "x:1\nbilling  b  evil:1", Meta: map[string]string{"k\t": "\x1b[2J\u009b"}}
	var stdout strings.Builder
	out := &output{stdout: &stdout, stderr: io.Discard}
	if err := printListing(out, client.Listing{Instances: []client.Instance{in}}); err != nil {
		t.Fatal(err)
	}
	if err := out.record(client.Event{Type: client.Registered, Instance: &in}, "", false); err != nil {
		t.Fatal(err)
	}
	const lines = 3 // The heading, the row and the change.
	if got := stdout.String(); strings.Count(got, "\n") != lines || strings.ContainsAny(got, "\x1b\u009b\u202e") {
		t.Errorf("printed %q", got)
	}
}
