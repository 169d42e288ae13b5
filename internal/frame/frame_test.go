package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"testing"
)

func frame(payload []byte) []byte {
	return Append(nil, func(dst []byte) []byte { return append(dst, payload...) })
}

func TestFramesRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, firstReadBytes, firstReadBytes + 1, 5*firstReadBytes + 7} {
		want := bytes.Repeat([]byte("tideline"), size)[:size]
		got, err := Read(bytes.NewReader(frame(want)), size)
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("a frame of %d bytes came back as %d bytes, %v", size, len(got), err)
		}
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	good := frame([]byte("an envelope"))
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, err := Read(bytes.NewReader(bad), 1<<20); err == nil {
			t.Errorf("bit %d was flipped unnoticed", bit)
		}
	}
}

func TestAClaimedLengthAllocatesLittle(t *testing.T) {
	const huge = 256 << 20
	claim := binary.LittleEndian.AppendUint64(nil, huge)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Read(bytes.NewReader(claim), huge)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > huge/16 {
		t.Errorf("a bare header allocated %d bytes, and gave %v", allocated, err)
	}
	if _, err := Read(bytes.NewReader(claim), 100); !errors.Is(err, ErrMalformed) {
		t.Errorf("a length over the limit gave %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(frame(nil))
	f.Add(append(frame([]byte("one")), frame([]byte("two"))...))
	f.Fuzz(func(t *testing.T, wire []byte) {
		payload, err := Read(bytes.NewReader(wire), 1<<20)
		if err == nil && !bytes.HasPrefix(wire, frame(payload)) {
			t.Errorf("%x was read as %x", wire, payload)
		}
		if cut, _, cutErr := Cut(wire, 1<<20); (cut != nil && cutErr == nil) != (err == nil) || err == nil && !bytes.Equal(cut, payload) {
			t.Errorf("%x was read as %x, %v, but cut as %x, %v", wire, payload, err, cut, cutErr)
		}
	})
}
