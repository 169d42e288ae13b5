package clientcore

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A caller that took the advice in that answer, and went on with a new key, could store its event twice.
func TestATimeoutDoesNotSayThatItsKeyIsOutdated(t *testing.T) {
	const advice = "go on with a new key"
	s := newStory(t)
	var bare, marked ending
	s.Write(&api.Write{Name: "orders", Events: [][]byte{{1}}, IdempotencyKey: []byte("a")}, s.now+4*time.Millisecond, bare.record)
	s.Write(&api.Write{Name: "orders", Events: [][]byte{{2}}, IdempotencyKey: []byte("b"), KeyMark: new(uint64(9))}, s.now+3*time.Millisecond, marked.record)
	s.answer(s.takeN("a", 2)[0], &api.Response{Code: api.Code_KEY_OUTDATED, Message: advice, Next: 9})
	s.pass(5 * time.Millisecond)
	for _, e := range []*ending{&bare, &marked} {
		if s.ended(e, ErrOutcomeUnknown, ErrTimeout); strings.Contains(e.Err.Error(), advice) {
			t.Errorf("a write that may be stored ended with: %v", e.Err)
		}
	}
}
