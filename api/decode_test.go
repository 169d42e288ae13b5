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
	earlier, _ := (&Response{Message: "old", Entries: []*Entry{{Unsure: true}, {Headers: []byte("old")}}}).MarshalVT()
	few, _ := (&Response{Id: 8, Entries: r.Entries[:2]}).MarshalVT()
	routes, _ := (&Response{Id: 9, History: 4, Routes: &Routes{Version: 3, Nodes: []string{"a", "b"}, KnowsHeaders: true, Shards: []*Route{
		{Epoch: 2, Replicas: []uint32{0, 300, 1}, Successor: 2}, {Shard: 1}, {Shard: 2, Replicas: make([]uint32, 40), Start: 7},
	}}}).MarshalVT()
	f.Add(routes)
	f.Add(bytes.Repeat(routes, 2))
	f.Add(few)
	f.Add(whole)
	f.Add(whole[:len(whole)-100])
	f.Fuzz(func(t *testing.T, b []byte) {
		got, want := new(Response), new(Response)
		if err := got.Decode(earlier); err != nil { // Nothing of it may show in the next.
			t.Fatal(err)
		}
		got.Clear()
		err := got.Decode(b)
		if err != nil && (bytes.Equal(b, whole) || bytes.Equal(b, routes)) {
			t.Fatal(err)
		}
		if err == nil && want.UnmarshalVT(b) == nil && !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
