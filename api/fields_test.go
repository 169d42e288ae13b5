package api

import (
	"errors"
	"fmt"
	"testing"
)

func TestFieldsAreCountedAtEveryDepth(t *testing.T) {
	crowded := &Instance{Meta: map[string]string{}}
	// Each item has at least 7 bytes, which is as small as so many different keys allow.
	for i := range MaxInstanceBytes / 7 {
		crowded.Meta[fmt.Sprintf("%c%c", i/128, i%128)] = ""
	}
	for name, c := range map[string]struct {
		request *Request
		want    error
	}{
		"the largest batch": {&Request{Write: &Write{Events: [][]byte{make([]byte, MaxBatchBytes)}}}, nil},
		"the most metadata": {&Request{Write: &Write{Register: crowded}}, nil},
		"empty events":      {&Request{Write: &Write{Events: make([][]byte, MaxRequestFields)}}, ErrTooManyFields},
		"empty prefixes":    {&Request{Tokens: &Tokens{Create: &Token{Read: make([]string, MaxRequestFields)}}}, ErrTooManyFields},
	} {
		c.request.Id = 300
		encoded, _ := c.request.MarshalVT()
		if err := CheckFields(encoded, c.request, MaxRequestFields); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if id := RequestID(encoded); id != 300 {
			t.Errorf("%s: the id is %d", name, id)
		}
	}
}

func FuzzCheckFields(f *testing.F) {
	seed, _ := (&Request{Id: 1, Admin: &Admin{Losses: []*Loss{{}, {}, {Shard: 1}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const limit = 6
		r := new(Request)
		RequestID(encoded)
		if CheckFields(encoded, r, limit) == nil && r.UnmarshalVT(encoded) == nil && len(r.Admin.GetLosses())+len(r.Write.GetEvents()) > limit {
			t.Errorf("%v passed", r)
		}
	})
}
