package machine

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/fairshare"
)

func TestATenantPaysForItsShareOnlyWithItsOwnEntries(t *testing.T) {
	const writer, other = 1, 2
	for own, mustYield := range map[int]bool{0: false, 300: true} {
		var used, yielding fairshare.Account
		used.Add(writer, 440)
		used.Add(other, 120)
		yielding.Add(writer, own)
		yielding.Add(other, 120)
		r := NewRoom(1000)
		r.Share(func() *fairshare.Account { return &used })
		r.Yielding = func() *fairshare.Account { return &yielding }
		n := 10 + own/3
		if !r.Reserve(Charge{}, Charge{writer, n}) {
			t.Fatalf("%d more were refused", n)
		}
		if r.Overdrawn() != mustYield || r.Claims(writer) != mustYield || r.Claims(other) {
			t.Errorf("after %d more, the room claims the writer's entries: %t, and the other's: %t", n, r.Claims(writer), r.Claims(other))
		}
	}
}
