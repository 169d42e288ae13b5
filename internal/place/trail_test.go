package place

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestATrailAddsUpToEachPlaceAndStaysShort(t *testing.T) {
	const shards, events = 256, 2000
	random, p := rand.New(rand.NewPCG(1, 2)), Place{Cluster: 7, Source: LogSource, Next: make([]uint64, shards)}
	var trail Trail
	held, sent := "", 0
	for range events {
		for moves := 1 + random.IntN(1000)/999; moves > 0; moves-- {
			i := random.IntN(shards)
			trail.Moved(i, true)
			p.Next[i] += random.Uint64N(1 << 20)
		}
		next := trail.Next(p)
		if sent += len(next); !strings.HasPrefix(next, ".") {
			held = ""
		}
		held += next
		if got, err := Parse(held); err != nil || got.String() != p.String() || len(held) > 5*len(p.String()) {
			t.Fatalf("%q is %v, %v: want %v", held, got, err, p)
		}
	}
	if sent > 20*events {
		t.Errorf("an event's cursor took %d bytes", sent/events)
	}
}

func TestAStepAloneOrCutShortIsRefused(t *testing.T) {
	var trail Trail
	p := Place{Next: []uint64{5, 1 << 40}}
	whole := trail.Next(p)
	trail.Moved(1, true)
	step := trail.Next(p)
	for cut := 1; cut < len(step); cut++ {
		if _, err := Parse(whole + step[:cut]); !errors.Is(err, ErrBad) {
			t.Errorf("%d bytes of the step %q gave %v", cut, step, err)
		}
	}
	if _, err := Parse(step); !errors.Is(err, ErrBad) {
		t.Errorf("a step alone gave %v", err)
	}
}
