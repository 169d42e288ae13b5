package transport

import (
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/protocol/peer"
)

func FuzzHello(f *testing.F) {
	f.Add(hello{lane: peer.Bulk, from: "10.0.0.1:7400"}.String() + "\n")
	f.Add(PeerPreamble + "99 what ever comes\n")
	f.Fuzz(func(t *testing.T, wire string) {
		line, err := readLine(strings.NewReader(wire))
		if err != nil {
			return
		}
		h, err := parseHello(line)
		if err != nil {
			if len(err.Error()) >= maxLineBytes || strings.Contains(err.Error(), "\n") {
				t.Errorf("the refusal %q doesn't fit in a line", err)
			}
			return
		}
		if again, err := parseHello(h.String()); err != nil || again != h || h.lane >= peer.Lanes {
			t.Errorf("%q was read as %+v, and then as %+v, %v", line, h, again, err)
		}
	})
}
