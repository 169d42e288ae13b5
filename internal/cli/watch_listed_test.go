package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
)

func TestALaterSnapshotTellsOfWhatItLeavesOut(t *testing.T) {
	a, b, c := client.Instance{Service: "web", Name: "a"}, client.Instance{Service: "web", Name: "b"}, client.Instance{Service: "web", Name: "c"}
	for _, later := range []client.EventType{client.Snapshot, client.Resync} {
		for asJSON, want := range map[bool]string{false: "resync shard 1\nremoved web c\nregistered web b ", true: `{"type":"resync","shard":1,`} {
			var text strings.Builder
			w := watchCommand{listed: listed{}}
			for _, e := range []client.Event{
				{Type: client.Snapshot, Shard: 0, Instances: []client.Instance{{Service: "other", Name: "a"}}},
				{Type: client.Snapshot, Shard: 1, Instances: []client.Instance{a, b}},
				{Type: client.Registered, Shard: 1, Instance: &c},
				{Type: client.Expired, Shard: 1, Instance: &a},
				{Type: later, Shard: 1, Instances: []client.Instance{b}},
			} {
				if strings.Contains(text.String(), "resync") {
					t.Errorf("a first snapshot gave %q", &text)
				}
				text.Reset()
				if err := w.print(&output{json: asJSON, stdout: &text, stderr: io.Discard}, e, "", ""); err != nil {
					t.Fatal(err)
				}
			}
			if !strings.HasPrefix(text.String(), want) {
				t.Errorf("a %v gave %q, want it to begin %q", later, &text, want)
			}
		}
	}
}
