package latency

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A slowLog sums up one kind's requests since its last line, or since the last sweep if it may write one at once.
type slowLog struct {
	// all and slow are estimates, from the samples' weights.
	all, slow uint64
	// spent has the time of the slow ones, each under the stage that took most of it.
	spent [Stages]time.Duration
	// slowest has, for each stage, the slowest of those that spent most of their time in it.
	slowest    [Stages]request
	quietUntil time.Duration
}

func (l *slowLog) note(r *request, weight Weight) {
	l.all += uint64(weight)
	if r.whole() < timing.SlowRequest {
		return
	}
	l.slow += uint64(weight)
	stage := longest(&r.spent)
	l.spent[stage] += r.whole() * time.Duration(weight)
	if kept := &l.slowest[stage]; r.whole() > kept.whole() {
		name := append(kept.name[:0], r.name...)
		*kept = *r
		kept.name = name
	}
}

func longest(spent *[Stages]time.Duration) Stage {
	return Stage(slices.Index(spent[:], slices.Max(spent[:])))
}

// logSlow names the stage that is to blame for most of the slow requests' time, and describes the slowest of its.
func (m *Meter) logSlow(op Op, now time.Duration) {
	l := &m.slow[op]
	if now < l.quietUntil {
		return
	}
	if l.slow == 0 {
		l.all = 0
		return
	}
	stage := longest(&l.spent)
	r := &l.slowest[stage]
	line := append(m.attributes(op, r.name, r.tenant), "shard", r.shard, "took", round(r.whole()), "stage", stage.String(), "stages", r.describeStages())
	if r.code != api.Code_OK {
		line = append(line, "answer", r.code.String())
	}
	m.world.Log("slow request", append(line, "slow", l.slow, "of", l.all)...)
	*l = slowLog{quietUntil: now + timing.SlowLogGap}
}

func (r *request) describeStages() string {
	var parts []string
	for stage, spent := range r.spent {
		if round(spent) > 0 {
			parts = append(parts, fmt.Sprint(Stage(stage), " ", round(spent)))
		}
	}
	return strings.Join(parts, ", ")
}

func round(d time.Duration) time.Duration { return d.Round(timing.SlowLogPrecision) }
