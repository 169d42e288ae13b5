package registry

import "testing"

func TestInMinority(t *testing.T) {
	const cut, now = 1000 * sec, 1001 * sec
	// Capitals are near. H is heard, S is silent, G is gone for long, D is drained and
	// silent, and u is far and unheard since the cut, though not yet overdue.
	kinds := map[rune]Member{
		'H': {InReach: true, Near: true, HeardAt: now},
		'S': {Near: true, HeardAt: cut - sec},
		'G': {Near: true},
		'D': {Near: true, Drained: true},
		'h': {InReach: true, HeardAt: now},
		's': {},
		'u': {InReach: true, HeardAt: cut - sweep},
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
		var members []Member
		for _, kind := range cluster {
			members = append(members, kinds[kind])
		}
		var test MinorityTest
		test.InMinority(members, cut)
		if got := test.InMinority(members, now); got != want {
			t.Errorf("%s: got %t, want %t", cluster, got, want)
		}
	}
}
