package datagram

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/harborline/tideline/api"
)

var (
	secret       = [SecretBytes]byte{1, 31: 2}
	client, node = ClientKeys(7, &secret), NodeKeys(7, &secret)
	request      = &api.Request{Id: 3, To: "a recognizable text"}
)

func TestADatagramOpensOnceAndOnlyAtTheOtherEnd(t *testing.T) {
	for _, least := range []int{0, MaxBytes} {
		sealed := client.Seal([]byte("before"), 1, request, least)[len("before"):]
		if len(sealed) != max(least, Size(request.SizeVT())) || bytes.Contains(sealed, []byte(request.To)) {
			t.Fatalf("sealed as %q", sealed)
		}
		if _, _, err := client.Open(bytes.Clone(sealed), new(Window)); err == nil {
			t.Error("a datagram that was reflected opened")
		}
		var seen Window
		want, _ := request.MarshalVT()
		if number, message, err := node.Open(bytes.Clone(sealed), &seen); err != nil || number != 1 || !bytes.Equal(message, want) {
			t.Errorf("opened as %d, %q, %v", number, message, err)
		}
		if _, _, err := node.Open(sealed, &seen); err == nil {
			t.Error("a replay opened")
		}
	}
}

func TestADatagramThatWasChangedDoesNotOpenOrMoveTheWindow(t *testing.T) {
	sealed := client.Seal(nil, 1, request, 0)
	var seen Window
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 0x80
		for _, b := range [][]byte{changed, bytes.Clone(sealed[:i])} {
			if _, _, err := node.Open(b, &seen); err == nil || seen != (Window{}) {
				t.Errorf("after a change at byte %d, the error is %v and the window %v", i, err, seen)
			}
		}
	}
}

func TestTheWindowAgreesWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w Window
	seen, highest := map[uint64]bool{}, uint64(200)
	for range 100_000 {
		number := highest + random.Uint64N(180) - 100
		want := !seen[number] && (w == Window{} || number+64 > w.highest)
		if got := w.take(number) == nil; got != want {
			t.Fatalf("%d was taken: %t, after %d", number, got, w.highest)
		}
		seen[number], highest = true, max(highest, number)
	}
}
