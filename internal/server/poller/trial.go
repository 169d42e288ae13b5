package poller

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		return v
	}
	return d
}

var (
	kGap  = time.Duration(knob("GAP", 500)) * 2 * time.Microsecond
	kHelp = knob("HELP", 0)
	kSpin = knob("SPIN", 0)
	kFix  = knob("FIX", 0)
	kFrom = float64(knob("FROM", 25)) / 100
)

func (t *thread) help(until time.Duration) {
	p := t.poller
	left := until - p.now()
	if kHelp == 0 || p.crew.working.Load() == 0 || left <= 0 {
		return
	}
	t.slice.begin(left)
	if kHelp&1 > 0 {
		for n := range p.ordinary {
			if s := p.ordinary[len(p.ordinary)-1-(n+t.rounds)%len(p.ordinary)]; !t.slice.over && !t.writeSet(s) {
				p.ownerOf(s).bell.hurry()
			}
		}
	}
	if kHelp&2 > 0 && p.now() < until && t.waiter.wait(p.ordinary, noBell, 0, t.ready) {
		for n := range p.ordinary {
			if i := (n + t.rounds) % len(p.ordinary); t.ready[i] && !t.slice.over {
				t.readSet(p.ordinary[i])
			}
		}
	}
}
