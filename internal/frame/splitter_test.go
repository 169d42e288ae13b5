package frame

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

// However the bytes are cut up, a Splitter finds what Read finds.
func FuzzSplitter(f *testing.F) {
	const limit = 100
	frames := slices.Concat(frame([]byte("one")), frame(nil), frame(bytes.Repeat([]byte("two"), 30)), frame([]byte("three")))
	for _, cuts := range [][]byte{{}, {0}, {6, 0, 12}, {10}, {19, 200}} {
		f.Add(frames, cuts)
		f.Add(frames[:len(frames)-1], cuts)
		f.Add(slices.Concat(frames, frame(make([]byte, limit+1))), cuts)
		f.Add(slices.Concat(frames, bytes.ToUpper(frames)), cuts)
	}
	f.Fuzz(func(t *testing.T, wire, cuts []byte) {
		var want [][]byte
		r, unfinished := bytes.NewReader(wire), len(wire)
		payload, wantErr := Read(r, limit)
		for ; wantErr == nil; payload, wantErr = Read(r, limit) {
			want, unfinished = append(want, payload), r.Len()
		}

		var s Splitter
		var got [][]byte
		var err error
		for i, rest := 0, wire; len(rest) > 0 && err == nil; i++ {
			n := len(rest)
			if len(cuts) > 0 {
				n = min(n, 1+int(cuts[i%len(cuts)]))
			}
			piece := bytes.Clone(rest[:n])
			err = s.Feed(piece, limit, func(payload []byte, own bool) error {
				if !own {
					payload = bytes.Clone(payload)
				}
				got = append(got, payload)
				return nil
			})
			clear(piece) // A reader uses its buffer again.
			rest = rest[n:]
		}
		if !slices.EqualFunc(got, want, bytes.Equal) || (err != nil) != errors.Is(wantErr, ErrMalformed) {
			t.Fatalf("it found %x, %v, want %x, %v", got, err, want, wantErr)
		}
		if err == nil && s.Partial() != unfinished {
			t.Errorf("it holds %d bytes, want %d", s.Partial(), unfinished)
		}
	})
}
