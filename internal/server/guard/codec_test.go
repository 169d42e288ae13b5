package guard

import (
	"testing"

	"google.golang.org/grpc/mem"

	"github.com/harborline/tideline/api"
)

func FuzzRequestCodec(f *testing.F) {
	seed, _ := (&api.Request{Id: 1, Write: &api.Write{Name: "s", Events: [][]byte{make([]byte, 2000)}}}).MarshalVT()
	f.Add(seed)
	c := newCodec()
	f.Fuzz(func(t *testing.T, wire []byte) {
		var request, again api.Request
		if c.Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, &request) != nil {
			return
		}
		encoded, err := c.Marshal(&request)
		if err == nil {
			err = c.Unmarshal(encoded, &again)
		}
		if err != nil || again.SizeVT() != request.SizeVT() {
			t.Errorf("%v came back as %v, %v", &request, &again, err)
		}
	})
}
