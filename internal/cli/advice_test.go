package cli

import (
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/clientcore"
)

func TestAnOperationThatAnOlderNodeLacksIsAnsweredWithTheUpgrade(t *testing.T) {
	err := &clientcore.Error{Outcome: clientcore.ErrRefused, Cause: clientcore.ErrInvalid,
		Detail: `this node has no such operation as "timers.set": check its name and whether it is a write, or upgrade the node`} // As 0.4.0 says it.
	if got := advice(err); !strings.Contains(got, "tideline upgrade finish") {
		t.Errorf("the advice is %q", got)
	}
}
