package silence

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestInMinority(t *testing.T) {
	const cut, now = 1000 * time.Second, 1001 * time.Second
	// Capitals are near. H is heard, S is silent, G is gone for long, D is drained and
	// silent, and u is far and unheard since the cut, though not yet overdue.
	kinds := map[rune]member{
		'H': {InReach: true, Near: true, HeardAt: now},
		'S': {Near: true, HeardAt: cut - time.Second},
		'G': {Near: true},
		'D': {Near: true, Drained: true},
		'h': {InReach: true, HeardAt: now},
		's': {},
		'u': {InReach: true, HeardAt: cut - timing.Sweep},
	}
	for cluster, want := range map[string]bool{
		"HHH":        false,
		"HHS":        false,
		"HHSS":       true,
		"HHGG":       true,
		"HHGSS":      true,
		"HHHDDD":     false,
		"HHSD":       true,
		"HHHSssssuu": true,
		"HHHSuuuuuu": false,
		"HHSSuuuuuu": true,
		"HHSShhhhss": false,
	} {
		var members []member
		for _, kind := range cluster {
			members = append(members, kinds[kind])
		}
		var test minorityTest
		test.inMinority(members, cut)
		if got := test.inMinority(members, now); got != want {
			t.Errorf("%s: got %t, want %t", cluster, got, want)
		}
	}
}
