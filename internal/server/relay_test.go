package server

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A client dates a mark by the answers before it, and the relay's may have been made long after.
func TestANodesOwnMarkAgesOnceTheRelayCanOvertakeIt(t *testing.T) {
	s := new(session)
	m := &mark{s, &api.Response{Id: 1, StalenessUs: 5}, now() - time.Second}
	staleness := func() uint64 {
		r := new(api.Response)
		if err := r.Decode(m.Encode(nil)); err != nil {
			t.Fatal(err)
		}
		return r.StalenessUs
	}
	if got := staleness(); got != 5 {
		t.Errorf("a direct client's mark is %d µs stale, want 5", got)
	}
	s.relays.Store(true)
	if got := staleness(); got < api.Micros(time.Second)+5 {
		t.Errorf("a relayed client's mark is %d µs stale, want over a second", got)
	}
}
