package frame

import (
	"bytes"
	"slices"
	"testing"
)

func TestASplitterThatKeepsItsBufferGathersWithoutAllocating(t *testing.T) {
	var stream []byte
	payloads := [][]byte{bytes.Repeat([]byte("a"), 900), []byte("b"), bytes.Repeat([]byte("c"), 500)}
	for _, p := range payloads {
		stream = Append(stream, func(dst []byte) []byte { return append(dst, p...) })
	}
	s, taken := Splitter{KeepBytes: 1 << 10}, 0
	take := func(payload []byte, own bool) error {
		if want := payloads[taken%len(payloads)]; own || !bytes.Equal(payload, want) {
			t.Errorf("got %q, which may be kept: %v. Want %q, only lent", payload, own, want)
		}
		taken++
		return nil
	}
	const runs = 100 // The runtime's own allocations count too, and must round down to none.
	allocations := testing.AllocsPerRun(runs, func() {
		for piece := range slices.Chunk(stream, 7) {
			if err := s.Feed(piece, 1<<20, take); err != nil {
				t.Fatal(err)
			}
		}
	})
	if allocations > 0 || taken != (runs+1)*len(payloads) {
		t.Errorf("%d frames took %v allocations", taken, allocations)
	}
}
