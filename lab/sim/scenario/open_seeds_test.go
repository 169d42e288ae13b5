package scenario

import (
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
)

// Any change to the protocol may move this seed off its bug. A story must then take its place.
func TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent(t *testing.T) {
	if knownbug.Expect(t, "member-misses-a-streams-deletion", `G1: .* before a notice that record .* is gone was committed`) {
		return
	}
	if err := Run(945024982, nil).Err; err != nil {
		t.Error(err)
	}
}
