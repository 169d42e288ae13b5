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
// A deletion after a writer's count may have made room, so it calls the round off. Where streams are deleted all the
// time that would stop all trimming, so a round that follows maxCalledOff such rounds stands.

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
	// outdated is set once a writer has said so of its count, and follows is how many rounds in a row before this one were.
	outdated bool
	follows  int
}

func (r *round) isCalledOff() bool { return r.outdated && r.follows < maxCalledOff }

// noteRemovals has the rounds whose counts are outdated trim nothing more.
func (r *rounds) noteRemovals(reports []heardReport, index int) {
	for i := range reports {
		if of := r.of(&reports[i], index); of != nil && reports[i].Uses[index].Outdated {
			of.outdated = true
		}
	}
	if r.last.outdated {
		r.present.follows = r.last.follows + 1
	}
	if r.last.isCalledOff() {
		r.last.keep = 0
	}
}

// rounds has a namespace's present round, and the last, whose result some writers have yet to hear.
type rounds struct{ present, last round }

// advance adds up the ladders that the reports have for the namespace with this index, and begins the next round once all are in.
func (r *rounds) advance(now time.Duration, quota uint64, reports []heardReport, index int) {
	r.noteRemovals(reports, index)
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
	if newer.rung(rungs) > quota && !r.present.isCalledOff() {
		r.present.keep = newer.placeOf(quota - quota/16)
	}
	if !complete && r.present.id != 0 && !r.present.isCalledOff() {
		return
	}
	r.last, r.present = r.present, round{id: max(uint64(now), r.present.id+1), began: now, before: map[shardmap.NodeID]time.Duration{}}
	for _, report := range reports {
		r.present.before[report.from] = report.At
	}
}

// answer fills in one writer's total.
func (r *rounds) answer(total *peer.UseTotal, report *heardReport, index int) {
	total.Survey, total.Round, total.Before = true, r.present.id, r.present.before[report.from]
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
	// Only events below these offsets count, and only if they were still there since then.
	below []record.Offset
	since time.Duration
	// Other writers trim by what these ladders say this one will keep, so each stands for the whole round.
	ladders  []shardLadder
	sum      ladder
	complete bool
	// counted has the parts that have had a count.
	counted map[part]bool
	// outdated is set once a trim or a deletion has removed events from a part that has a ladder.
	outdated bool
}

// noteRemovals reports whether the survey has just become outdated.
func (v *survey) noteRemovals(sm *shardmap.Map, shards []Shard) bool {
	if v.outdated {
		return false
	}
	v.outdated = slices.ContainsFunc(v.ladders, func(l shardLadder) bool {
		return shards[l.shard].RemovedAt(sm.Table[l.entry].Prefix) >= l.countedAt
	})
	return v.outdated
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
	a.survey = survey{asked: total.Survey, round: total.Round, since: now}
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
