package api

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A fleet builds a service. Each instance that it marks is marked later than those before.
type fleet []Standing

func (f fleet) heard(n int) fleet { return append(f, make([]Standing, n)...) }

func (f fleet) unheard(n int, among uint32) fleet {
	for range n {
		f = f.with(Standing{Unheard: true, HeardAmong: among})
	}
	return f
}

func (f fleet) with(s Standing) fleet {
	if s.Unheard {
		s.MarkedAt = uint64(len(f)) + 1
	}
	return append(f, s)
}

func (f fleet) offered() (heard int, refilled []uint64) {
	for _, s := range Offered(f, func(s Standing) Standing { return s }) {
		if s.Unheard {
			refilled = append(refilled, s.MarkedAt)
		} else {
			heard++
		}
	}
	return heard, refilled
}

func TestWhichInstancesAreOffered(t *testing.T) {
	for name, c := range map[string]struct {
		service  fleet
		heard    int
		refilled []uint64
	}{
		"none is unheard":              {fleet{}.heard(3), 3, nil},
		"a third die":                  {fleet{}.heard(6).unheard(3, 9), 6, nil},
		"half die":                     {fleet{}.heard(1).unheard(1, 2), 1, nil},
		"two of three die":             {fleet{}.heard(1).unheard(2, 3), 1, []uint64{3}},
		"all lose the cluster":         {fleet{}.unheard(3, 3), 0, []uint64{1, 2, 3}},
		"the dead have been replaced":  {fleet{}.unheard(3, 3).heard(2), 2, nil},
		"one of five is in a loop":     {fleet{}.heard(4).unheard(20, 5), 4, nil},
		"a second deploy dies too":     {fleet{}.unheard(2, 2).unheard(2, 2), 0, []uint64{3, 4}},
		"most have since deregistered": {fleet{}.heard(9).unheard(1, 100), 9, nil},
		"a lone lock":                  {fleet{}.with(Standing{Unheard: true, Lock: true, HeardAmong: 1}), 0, nil},
		"a lone one that drains":       {fleet{}.with(Standing{Unheard: true, Draining: true, HeardAmong: 1}), 0, nil},
		"the only one heard drains":    {fleet{}.with(Standing{Draining: true}).unheard(1, 2), 1, []uint64{2}},
	} {
		if heard, refilled := c.service.offered(); heard != c.heard || !slices.Equal(refilled, c.refilled) {
			t.Errorf("%s: %d heard and the marks %v are offered, want %d and %v", name, heard, refilled, c.heard, c.refilled)
		}
	}
}

func TestMarksNeverEmptyAServiceAndAMinorityIsNeverOffered(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		heard, unheard := random.IntN(6), random.IntN(6)
		service := fleet{}.heard(heard)
		for range unheard {
			service = service.unheard(1, random.Uint32N(12))
		}
		before := slices.Clone(service)
		gotHeard, refilled := service.offered()
		switch {
		case gotHeard != heard, !slices.Equal(service, before):
			t.Fatalf("%v: %d heard are offered, and the argument became %v", before, gotHeard, service)
		case len(service) > 0 && gotHeard+len(refilled) == 0:
			t.Fatalf("%v: nothing is offered", service)
		case unheard <= heard && len(refilled) > 0:
			t.Fatalf("%v: the marks %v are offered", service, refilled)
		}
	}
}
