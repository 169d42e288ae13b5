package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	sweep = 100 * time.Millisecond
	sec   = time.Second
)

// A spell is a stretch of time with one reason for doubt, or none.
type spell struct {
	reason api.HoldReason
	length time.Duration
}

// lifetime returns how long a silent lease lives if the spells repeat.
func lifetime(ttl, limit time.Duration, spells []spell) (now time.Duration) {
	d, t := doubt{limit: limit}, startTimer(ttl, 0, 0)
	for {
		for _, s := range spells {
			step, reason, own := sweep, s.reason, api.HoldReason("")
			switch reason {
			case api.HoldPaused:
				step, reason = s.length, "" // A writer learns of a pause only from the gap.
			case api.HoldMassSilence, api.HoldAbsentNode:
				reason, own = "", reason
			}
			for end := now + s.length; now < end; {
				now += step
				if _, running := d.judge(now, reason).apply(&t, own); running && t.expiry.deadline <= now {
					return now
				}
			}
		}
	}
}

func TestHowLongASilentLeaseLives(t *testing.T) {
	const ttl, limit = 10 * sec, 60 * sec
	calm := spell{"", time.Hour}
	for name, c := range map[string]struct {
		ttl    time.Duration
		spells []spell
		want   time.Duration
	}{
		"no doubt":                          {ttl, []spell{calm}, ttl},
		"a short TTL is lengthened":         {sec, []spell{calm}, sec + timing.ShortTTLExtra},
		"time in doubt doesn't count":       {ttl, []spell{{api.HoldMinority, 20 * sec}, calm}, 20*sec + ttl},
		"a doubt ends in a grace":           {ttl, []spell{{"", 9 * sec}, {api.HoldOverloaded, sec}, calm}, 10*sec + timing.Grace},
		"a moment's doubt earns none":       {ttl, []spell{{"", 9 * sec}, {api.HoldNoQuorum, sweep}, calm}, ttl + sweep},
		"a mass silence ends in a TTL":      {ttl, []spell{{"", 5 * sec}, {api.HoldMassSilence, 3 * sec}, calm}, 8*sec + ttl},
		"that grace is limited too":         {90 * sec, []spell{{"", 80 * sec}, {api.HoldMassSilence, sec}, calm}, 81*sec + limit},
		"a hold is limited":                 {ttl, []spell{{api.HoldMassSilence, time.Hour}}, ttl + limit},
		"a change of reason doesn't matter": {ttl, []spell{{api.HoldMassSilence, sec}, {api.HoldAbsentNode, sec}}, ttl + limit},
		"breaks add only their graces":      {ttl, []spell{{api.HoldAbsentNode, 20 * sec}, {"", sweep}}, ttl + limit + 3*sweep},
		"no quorum never counts":            {ttl, []spell{{api.HoldNoQuorum, 10 * limit}, calm}, ttl + 10*limit},
		"nor does a minority":               {ttl, []spell{{api.HoldMinority, 10 * limit}, calm}, ttl + 10*limit},
		"nor does overload":                 {ttl, []spell{{api.HoldOverloaded, 10 * limit}, calm}, ttl + 10*limit},
		"nor does a pause":                  {ttl, []spell{{api.HoldPaused, 10 * limit}, calm}, ttl + 10*limit},
		"nor do doubts that take turns":     {ttl, append(slices.Repeat([]spell{{api.HoldOverloaded, sec}, {api.HoldMinority, sec}}, 300), calm), ttl + 600*sec},
		"only their breaks count":           {ttl, []spell{{api.HoldMinority, 20 * sec}, {"", sweep}}, ((ttl+timing.Grace)/sweep + 1) * (20*sec + sweep)},
		"six stalls earn one grace":         {ttl, []spell{{"", 2 * sec}, {api.HoldPaused, sec}}, ttl + 6*sec + timing.Grace},
		"the rest of a grace is kept": {
			ttl, []spell{{"", 8 * sec}, {api.HoldPaused, sec}, {"", 2 * sec}, {api.HoldMinority, sec}, calm}, 12*sec + timing.Grace,
		},
	} {
		got := lifetime(c.ttl, limit, c.spells)
		if got < c.want || got > c.want+2*sweep {
			t.Errorf("%s: it lived %v, want %v", name, got, c.want)
		}
	}
}

// After a pause, a node may read a renewal before it sweeps.
func TestAPauseBeforeARenewalIsNotExcused(t *testing.T) {
	const ttl, woke = 10 * sec, time.Hour
	d, renewed := doubt{limit: time.Minute}, startTimer(ttl, 0, woke)
	d.judge(woke, "").apply(&renewed, "")
	if left := renewed.expiry.deadline - woke; left != silence.Term(ttl) {
		t.Errorf("it has %v left", left)
	}
}
