package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestInMinority(t *testing.T) {
	const awayAfter, cut, now = 60 * sec, 100 * sec, 101 * sec
	// Capitals are near. H is heard, S is silent, G is gone for long, D is drained and
	// silent, and u is far and unheard since the cut, though not yet overdue.
	kinds := map[rune]Member{
		'H': {InReach: true, Near: true, HeardAt: now},
		'S': {Near: true, Silence: sec},
		'G': {Near: true, Silence: awayAfter + sec},
		'D': {Near: true, Drained: true, Silence: sec},
		'h': {InReach: true, HeardAt: now},
		's': {Silence: 2 * sec},
		'u': {InReach: true, HeardAt: cut - sweep},
	}
	for cluster, want := range map[string]bool{
		"HHH":        false,
		"HHS":        false,
		"HHSS":       true,
		"HHGG":       false,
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
		test.InMinority(members, cut, awayAfter)
		if got := test.InMinority(members, now, awayAfter); got != want {
			t.Errorf("%s: got %t, want %t", cluster, got, want)
		}
	}
}

func TestMassSilence(t *testing.T) {
	const now, limit = 10 * time.Hour, 5 * time.Minute
	var lastHolder uint64
	// fleet returns leases of a holder each, whose silences are spread evenly over a third of the TTL.
	fleet := func(n int, ttl, leastSilence time.Duration, change ...func(*lease)) (leases []lease) {
		for i := range n {
			lastHolder++
			heard := now - leastSilence - ttl/3*time.Duration(i)/time.Duration(n)
			l := lease{&Registration{Holder: lastHolder}, startTimer(ttl, heard), renewed}
			for _, f := range change {
				f(&l)
			}
			leases = append(leases, l)
		}
		return leases
	}
	oneHolder := func(l *lease) { l.Holder = 1 }
	oneProxy := func(l *lease) { l.Holder, l.OnBehalfOf = 1, l.Holder }
	neverRenewed := func(l *lease) { l.basis = registered }
	cutOffAMinute := func(l *lease) { l.cutOff = time.Minute }
	takenOver := func(l *lease) { l.basis = guessed }

	for name, c := range map[string]struct {
		fleets [][]lease
		want   bool
	}{
		"all renew":                    {[][]lease{fleet(100, 10*sec, 0)}, false},
		"most are silent":              {[][]lease{fleet(49, 10*sec, 0), fleet(51, 10*sec, 6*sec)}, true},
		"half are silent":              {[][]lease{fleet(50, 10*sec, 0), fleet(50, 10*sec, 6*sec)}, false},
		"too few holders":              {[][]lease{fleet(manyHolders-1, 10*sec, 6*sec)}, false},
		"one holder of many leases":    {[][]lease{fleet(100, 10*sec, 6*sec, oneHolder)}, false},
		"many holders behind a proxy":  {[][]lease{fleet(100, 10*sec, 6*sec, oneProxy)}, true},
		"they were never renewed":      {[][]lease{fleet(100, 10*sec, 6*sec, neverRenewed)}, false},
		"long TTLs don't outvote":      {[][]lease{fleet(20, 3*sec, 2*sec), fleet(500, 60*sec, 2*sec)}, true},
		"nor do a few that get by":     {[][]lease{fleet(90, 3*sec, 2*sec), fleet(10, 3*sec, 0), fleet(500, 60*sec, 2*sec)}, true},
		"nor does a new shard":         {[][]lease{fleet(20, 10*sec, 6*sec), fleet(100, 10*sec, 0, takenOver)}, true},
		"a third die, one with 1s TTL": {[][]lease{fleet(1, sec, sec), fleet(100, 10*sec, 6*sec), fleet(200, 10*sec, 0)}, false},
		"silent for three TTLs":        {[][]lease{fleet(100, 10*sec, 30*sec)}, false},
		"silent through an outage":     {[][]lease{fleet(100, 10*sec, 70*sec, cutOffAMinute)}, true},
		"and for three TTLs more":      {[][]lease{fleet(100, 10*sec, 90*sec, cutOffAMinute)}, false},
		"silent beyond the limit":      {[][]lease{fleet(100, time.Hour, 40*time.Minute)}, false},
	} {
		shard := &Leases{leases: slices.Concat(c.fleets...), doubt: doubt{limit: limit}}
		// A shard that is down takes no renewals, which must make no difference.
		down := &Leases{leases: fleet(1000, 10*sec, 6*sec), doubt: doubt{limit: limit, reason: api.HoldNoQuorum}}
		if got := MassSilence([]*Leases{shard, down}, now); got != c.want {
			t.Errorf("%s: got %t, want %t", name, got, c.want)
		}
	}
}

func TestAHandoverDoesNotAgeTheEvidenceOfAMassSilence(t *testing.T) {
	const ttl, outage = 10 * sec, 60 * sec
	p := newPipeline()
	now := p.doubt.judged
	p.register(&api.Instance{Service: "billing", Instance: "a", TtlMs: uint32(ttl.Milliseconds())}, 0)
	p.commit(1)
	p.Renew(Key{"billing", "a"}, 1, now)

	now += outage
	next := NewLeases(p.table, now, time.Hour)
	next.Adopt(p.HandOver(now, api.HoldNoQuorum), now)
	if !next.leases[0].latelySilent(now, time.Hour) {
		t.Error("the next writer counts the outage against the lease")
	}
}
