package scenario

import (
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
)

func TestAQuotaTrimsOnceTheFaultsAreOver(t *testing.T) {
	if knownbug.Expect(t, "quota-stays-over-after-faults", openReason) {
		return
	}
	if err := Run(openSeed, nil).Err; err != nil {
		t.Error(err)
	}
}
