package server

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
)

func TestAnAppendThatIsAlsoACancellationIsDecodedWhole(t *testing.T) {
	for _, cancel := range []bool{false, true} {
		payload, _ := (&api.Request{Id: 1, Cancel: cancel, Write: &api.Write{Name: "s", Events: [][]byte{{1}}}}).MarshalVT()
		r, isAppend, err := new(session).decode(new(flat.Decoder), payload)
		if err != nil || r.Cancel != cancel || isAppend == cancel {
			t.Errorf("with cancel %v: got %v, as a plain append %v, and %v", cancel, r, isAppend, err)
		}
	}
}
