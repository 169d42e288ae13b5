package api

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzDecode(f *testing.F) {
	r := &Response{Id: 7, Next: 300, Horizon: 2, Snapshot: [][]byte{{1}, {2}}}
	for i := range 30 {
		r.Entries = append(r.Entries, &Entry{Name: "orders", Epoch: 1, Offset: uint64(i), Data: bytes.Repeat([]byte{byte(i)}, 200)})
	}
	whole, _ := r.MarshalVT()
	f.Add(whole)
	f.Add(whole[:len(whole)-100])
	f.Fuzz(func(t *testing.T, b []byte) {
		got, want := new(Response), new(Response)
		err := got.Decode(b)
		if err != nil && bytes.Equal(b, whole) {
			t.Fatal(err)
		}
		if err == nil && want.UnmarshalVT(b) == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
