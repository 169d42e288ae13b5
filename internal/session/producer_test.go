package session

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestAProducersWriteLeavesAFormerForwarderThatFreezes(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	w := &api.Write{Name: "orders", Events: [][]byte{{1}}}
	s.Producer(7).Write(w, Numbering{Sequence: 1, Mark: Mark{0}}, s.now+time.Minute, new(ending).record)
	forwarded := s.awaitForwarded(2 * pingAfter)

	s.unreachable["a"], s.silent[forwarded.wire.addr] = false, true
	direct := s.node("a").link
	s.Receive(direct.id, &api.Response{Id: direct.probe.id})
	equal(t, "the node that took the write", s.await("a", 2*pingAfter).wire.addr, "a")
}
