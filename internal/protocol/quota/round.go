package quota

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Exact counts from different moments can add up to more than there ever was: one writer counts a stream
// that is then deleted, and another counts the stream that follows it. So the leader begins a round at some
// moment, and each writer counts only events that it had before that moment and still has after it.
//
// A deletion after a writer's count may have made room, so it calls the round off (removals.go). Where streams are deleted
// all the time that would stop all trimming. So after maxCalledOff in a row the rounds are firm: deletions wait until a trim is done.

const maxCalledOff = 2

// A round is the leader's side of that, for one namespace. The zero round is none.
type round struct {
	id    uint64
	began time.Duration
	// before has the At of the report that the leader had from each writer when it began.
	before map[shardmap.NodeID]time.Duration
	keep   float64
	// told has the keep that each writer was last sent.
	told map[shardmap.NodeID]float64
	// generation is the map's when it began.
	generation uint64
}

// rounds has a namespace's present round, and the last, whose result some writers have yet to hear.
type rounds struct {
	present, last round
	// calledOff is how many generations in a row have ended before their trim was done, the last of them at calledOffAt.
	calledOff   int
	calledOffAt time.Duration
	// decidedAt is when this generation's trim was decided, or 0 unless one is under way.
	decidedAt time.Duration
}

// isUnfinished reports whether the namespace is to be surveyed whatever its total, which is too low while a trim may be called off.
func (r *rounds) isUnfinished(now time.Duration) bool {
	return r != nil && (r.decidedAt != 0 || r.calledOff > 0 && now-r.calledOffAt < timing.UseReportTimeout)
}

// followMap notes when the trim is called off, or done.
func (r *rounds) followMap(now time.Duration, m *shardmap.Map, prefix string, reports []heardReport, index int) {
	if generation := m.Generation(prefix); generation != r.present.generation {
		r.calledOff, r.calledOffAt = r.calledOff+1, now
		r.last, r.decidedAt = round{}, 0
		r.begin(now, generation, reports)
	}
	if since := now - r.decidedAt; r.decidedAt != 0 {
		// The writers hear of it within one gap, and have proposed their parts before the next.
		done := since > 2*timing.UseReportGap && !r.halfDone(reports, index) && !m.HasPendingTrim(prefix)
		if done || since > timing.TrimPatience {
			r.calledOff, r.decidedAt = 0, 0
		}
	}
}

func (r *rounds) begin(now time.Duration, generation uint64, reports []heardReport) {
	r.present = round{id: max(uint64(now), r.present.id+1), began: now, before: map[shardmap.NodeID]time.Duration{}, generation: generation}
	for _, report := range reports {
		r.present.before[report.from] = report.At
	}
}

// advance adds up the ladders that the reports have for the namespace with this index, and begins the next round once all are in.
func (r *rounds) advance(now time.Duration, quota uint64, reports []heardReport, index int) {
	var newer ladder
	complete := true
	for _, report := range reports {
		use := report.Uses[index]
		switch {
		case use.Round == r.present.id && use.Round != 0:
			newer, complete = newer.add(use.Newer), complete && !use.Recounting
		case now-r.present.began < 2*timing.UseReportTimeout: // Later, it can't be hearing the answers.
			complete = false
		}
	}
	// A missing ladder only makes the others trim less. The slack spares the map a change for each append.
	r.present.keep = 0
	if newer.rung(rungs) > quota {
		r.present.keep = newer.placeOf(quota - quota/16)
	}
	if !complete && r.present.id != 0 {
		return
	}
	switch {
	case r.decidedAt != 0 || r.present.generation == 0:
	case r.present.keep > 0:
		r.decidedAt = now
	default:
		r.calledOff = 0
	}
	r.last = r.present
	r.begin(now, r.present.generation, reports)
}

// answer fills in one writer's total.
func (r *rounds) answer(total *peer.UseTotal, report *heardReport, index int) {
	total.Survey, total.Round, total.Before = true, r.present.id, r.present.before[report.from]
	total.Generation, total.Firm = r.present.generation, r.calledOff >= maxCalledOff
	if of := r.of(report, index); of != nil && of.keep > 0 {
		if of.told == nil {
			of.told = map[shardmap.NodeID]float64{}
		}
		total.Keep, of.told[report.from] = of.keep, of.keep
	}
}

// of returns the round that a report's ladder is for, or nil.
func (r *rounds) of(report *heardReport, index int) *round {
	switch report.Uses[index].Round {
	case r.last.id:
		return &r.last
	case r.present.id:
		return &r.present
	}
	return nil
}

// halfDone reports whether some writers have been told of a trim, and others have yet to be. The first
// may have brought the namespace within its quota, but the oldest events are in all the writers' shards.
func (r *rounds) halfDone(reports []heardReport, index int) bool {
	return r != nil && slices.ContainsFunc(reports, func(report heardReport) bool {
		of := r.of(&report, index)
		return of != nil && of.told != nil && of.keep > 0 && of.told[report.from] != of.keep
	})
}

// A survey is a writer's side of a round. The zero survey is none.
type survey struct {
	asked bool
	round uint64
	// generation is the round's. No shard is counted until it has applied the removals that it had then numbered, up to removalsEnd.
	generation  uint64
	removalsEnd []record.Offset
	// Only events below these offsets count, and only if they were still there since then.
	below []record.Offset
	since time.Duration
	// Other writers trim by what these ladders say this one will keep, so each stands for the whole round.
	ladders  []shardLadder
	sum      ladder
	complete bool
	// counted has the parts that have had a count.
	counted map[part]bool
}

// abandon has the writer count and trim nothing more in this round.
func (v *survey) abandon() {
	*v = survey{asked: v.asked, round: v.round, since: v.since, complete: true}
}

// followSurvey takes up what an answer asks for.
func (m *Meter) followSurvey(a *Account, now time.Duration, total peer.UseTotal) {
	if a.survey.asked == total.Survey && a.survey.round == total.Round {
		return
	}
	a.survey = survey{asked: total.Survey, round: total.Round, generation: total.Generation, since: now}
	if !total.Survey {
		return
	}
	a.survey.counted = map[part]bool{}
	i := slices.IndexFunc(m.reported[:], func(report moment) bool { return report.at == total.Before && report.applied != nil })
	if i < 0 {
		a.survey.abandon() // It can't tell what it had then.
		return
	}
	a.survey.below = m.reported[i].applied
}

// noteReport remembers how far the shards had got at a report.
func (m *Meter) noteReport(now time.Duration, shards []Shard) {
	applied := make([]record.Offset, len(shards))
	for id, s := range shards {
		applied[id] = s.Applied()
	}
	m.reported = [...]moment{{now, applied}, m.reported[0]}
}
