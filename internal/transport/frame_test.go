package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/peer"
)

func frame(payload []byte) []byte {
	return appendFrame(nil, func(dst []byte) []byte { return append(dst, payload...) })
}

func TestFramesRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, firstReadBytes, firstReadBytes + 1, 5*firstReadBytes + 7} {
		want := bytes.Repeat([]byte("tideline"), size)[:size]
		got, err := readFrame(bytes.NewReader(frame(want)), size)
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
		if _, err := readFrame(bytes.NewReader(bad), 1<<20); err == nil {
			t.Errorf("bit %d was flipped unnoticed", bit)
		}
	}
}

func TestAClaimedLengthAllocatesLittle(t *testing.T) {
	claim := binary.LittleEndian.AppendUint64(nil, peer.MaxEnvelopeBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readFrame(bytes.NewReader(claim), peer.MaxEnvelopeBytes)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > peer.MaxEnvelopeBytes/16 {
		t.Errorf("a bare header allocated %d bytes, and gave %v", allocated, err)
	}
	if _, err := readFrame(bytes.NewReader(claim), 100); !errors.Is(err, errBadFrame) {
		t.Errorf("a length over the limit gave %v", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(frame(nil))
	f.Add(append(frame([]byte("one")), frame([]byte("two"))...))
	f.Fuzz(func(t *testing.T, wire []byte) {
		payload, err := readFrame(bytes.NewReader(wire), 1<<20)
		if err == nil && !bytes.HasPrefix(wire, frame(payload)) {
			t.Errorf("%x was read as %x", wire, payload)
		}
	})
}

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
