package record

import (
	"bytes"
	"math"
	"strings"
	"testing"
)

func TestARecordIsEncodedOverItsBufferExactlyIfItFits(t *testing.T) {
	data := []byte("the event")
	longest := Origin{Producer: 1, Sequence: math.MaxUint64, Tenant: math.MaxUint64}
	for _, p := range []Parts{
		{Name: "orders"},
		{Name: strings.Repeat("n", 120), Origin: longest, Key: new(Key), Fields: Fields{}.WithTime(1 << 41)},
	} {
		p.Data = data
		want := p.Encode()
		if len(want) != cap(want) {
			t.Errorf("a record of %d bytes was given %d", len(want), cap(want))
		}
		for room := range len(want) {
			original := append(bytes.Repeat([]byte{0xff}, room), data...)
			buffer := bytes.Clone(original)
			if p.Data = data; p.EncodeOver(buffer) != nil {
				t.Fatal("a record was made over a buffer that its data is no part of")
			}
			p.Data = buffer[room:]
			switch got := p.EncodeOver(buffer); {
			case len(buffer) < len(want) && (got != nil || !bytes.Equal(buffer, original)):
				t.Errorf("%d bytes are too few, but the record is %x and the buffer %x", len(buffer), got, buffer)
			case len(buffer) >= len(want) && (!bytes.Equal(got, want) || &got.Data()[0] != &buffer[room]):
				t.Errorf("in %d bytes the record is %x, want %x with its data in place", len(buffer), got, want)
			}
		}
	}
}
