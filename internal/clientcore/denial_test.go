package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A token that has revoked itself takes a node's denial as proof that this node knows.
func TestOneNodesDenialIsNotTakenForAnothersAnswerAboutTokens(t *testing.T) {
	s := newStory(t)
	s.silent["a"], s.silent["b"], s.silent["c"] = true, true, true
	errs := map[string]error{}
	for _, addr := range s.nodes {
		s.disconnect(addr)
		s.Tokens(addr, &api.Tokens{Revoke: 1}, s.now+2*time.Second, func(r Result) { errs[addr] = r.Err })
	}
	s.pass(redialMax)
	w := s.open("a")[0]
	s.Receive(w.id, &api.Response{Id: w.unread[0].Id, Code: api.Code_DENIED})
	s.pass(2 * time.Second)
	equal(t, "whether the node that answered denied it", errors.Is(errs["a"], ErrDenied), true)
	equal(t, "whether a silent node timed out", errors.Is(errs["b"], ErrTimeout), true)
}
