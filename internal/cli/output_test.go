package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestARegistrationCannotForgeLinesInATerminal(t *testing.T) {
	in := client.Instance{Service: "billing", Name: "a\u202e", Endpoint: "x:1\nbilling  b  evil:1", Meta: map[string]string{"k\t": "\x1b[2J\u009b"}}
	var stdout strings.Builder
	out := &output{stdout: &stdout, stderr: io.Discard}
	if err := printListing(out, client.Listing{Instances: []client.Instance{in}}); err != nil {
		t.Fatal(err)
	}
	if err := out.record(client.Event{Type: client.Registered, Instance: &in}, "", bare); err != nil {
		t.Fatal(err)
	}
	const lines = 3 // The heading, the row and the change.
	if got := stdout.String(); strings.Count(got, "\n") != lines || strings.ContainsAny(got, "\x1b\u009b\u202e") {
		t.Errorf("printed %q", got)
	}
}

func TestAnEventInFullHasItsTimeAndHeaders(t *testing.T) {
	e := client.Event{Type: client.Appended, Shard: 7, Epoch: 1, Offset: 4, Name: "orders", Data: []byte("paid")}
	old := e
	e.Time, e.Headers = time.UnixMilli(1_800_000_000_123), map[string]string{"type": "a b", "odd": "\"]\n\x1b[2J"}
	var stdout strings.Builder
	out := &output{stdout: &stdout, stderr: io.Discard}
	if err := errors.Join(out.record(e, "", full), out.record(old, "", full), out.record(e, "", placed), out.record(e, "", bare)); err != nil {
		t.Fatal(err)
	}
	const want = `7/1/4 orders 2027-01-15T08:00:00.123Z [odd="\"]\n\x1b[2J" type="a b"] paid
7/1/4 orders - [] paid
7/1/4 orders paid
paid
`
	if got := stdout.String(); got != want {
		t.Errorf("printed:\n%s", got)
	}
}
