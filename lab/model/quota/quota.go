// Package quota models the order of a quota's trim and a stream's removal: shardmap/quotatrims.go and quota/removals.go.
// One shard has the stream, and its writer may be replaced. The trim rests on that writer's count, and may be of any shard.
// Maps reach the writer late, and its proposals reach the map late or never.
//
// No trim drops an event by a count that has the stream's events, once their removal is acknowledged.
package quota

import (
	"errors"

	"github.com/harborline/tideline/lab/model"
)

const lastGeneration = 5

// A shardMap has the namespace's generation, and whether a trim is pending. counted says that its count had the stream's events.
type shardMap struct {
	generation       uint8
	pending, counted bool
}

// A trim is a proposal on its way to the map. Its generation is 0 if there is none.
type trim struct {
	generation uint8
	counted    bool
}

type state struct {
	m shardMap
	// known is the writer's map. ahead says that its epoch began with a handover, which that lacks. recorded says that m has it.
	known           shardMap
	ahead, recorded bool
	// countedIn is the last generation in which this writer has counted, and callOff that of its proposal. Either may be 0.
	countedIn, callOff uint8
	trim               trim
	removed, overdone  bool
}

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	anyGenerationTrims
	countHoldsNothingBack
	pendingTrimHoldsNothingBack
	generationOutlastsEpoch
	handoverHoldsNothingBack
)

// Searches has that of the real rules, and one for each flaw.
var Searches = []model.Search{
	none.search("one-removal"),
	anyGenerationTrims.search("flaw/any-generation-trims"),
	countHoldsNothingBack.search("flaw/a-count-holds-nothing-back"),
	pendingTrimHoldsNothingBack.search("flaw/a-pending-trim-holds-nothing-back"),
	generationOutlastsEpoch.search("flaw/a-generation-outlasts-an-epoch"),
	handoverHoldsNothingBack.search("flaw/a-handover-holds-nothing-back"),
}

func (f flaw) search(name string) model.Search {
	explore := model.Model[state]{Next: f.next, Invariant: check}.Explore
	return model.Search{Name: "quota/" + name, Unsafe: f != none, Quick: true, Explore: explore}
}

func check(s state) error {
	if s.overdone {
		return errors.New("a trim has dropped events for bytes whose removal was acknowledged")
	}
	return nil
}

func (f flaw) next(s state, steps *model.Steps[state]) {
	if s.m.generation == 0 {
		s.m.generation, s.known.generation = 1, 1
		steps.Add(s, "the namespace is over its quota")
		return
	}
	f.write(s, steps)
	f.apply(s, steps)
	if s.m.generation < lastGeneration {
		f.changeEpoch(s, steps)
	}
}

// write is the writer's part: Account.beginCount, Meter.CallOffs and Meter.HoldsBack.
func (f flaw) write(s state, steps *model.Steps[state]) {
	if next := s; s.known != s.m || s.ahead && s.recorded {
		next.known, next.ahead, next.recorded = s.m, s.ahead && !s.recorded, false
		steps.Add(next, "the writer gets the map")
	}
	counts := s
	counts.countedIn, counts.trim = s.known.generation, trim{s.known.generation, !s.removed}
	steps.Add(counts, "the writer counts in generation %d, and a trim is proposed", s.known.generation)

	mayBeTrimmed := s.countedIn == s.known.generation && f != countHoldsNothingBack || s.known.pending && f != pendingTrimHoldsNothingBack
	switch next := s; {
	case s.removed:
	case mayBeTrimmed:
		next.callOff = s.known.generation
		steps.Add(next, "a removal waits, and the writer calls generation %d off", next.callOff)
	case !s.ahead || f == handoverHoldsNothingBack:
		next.removed = true
		steps.Add(next, "the removal is acknowledged")
	}
}

// apply is the map's part: Map.trim, Map.settleTrims and Map.callOff.
func (f flaw) apply(s state, steps *model.Steps[state]) {
	if next := s; s.trim.generation != 0 && (s.trim.generation == s.m.generation || f == anyGenerationTrims) {
		next.m.pending, next.m.counted = true, s.trim.counted || s.m.counted
		steps.Add(next, "the trim of generation %d is pending", s.trim.generation)
	}
	if next := s; s.m.pending {
		next.m.pending, next.m.counted = false, false
		next.overdone = s.m.counted && s.removed
		steps.Add(next, "the checkpoints pass the trim, and the floor rises")
	}
	if next := s; s.callOff == s.m.generation && s.m.generation < lastGeneration {
		next.m = shardMap{generation: s.m.generation + 1}
		steps.Add(next, "the map calls generation %d off", s.callOff)
	}
}

func (f flaw) changeEpoch(s state, steps *model.Steps[state]) {
	closed := s
	if f != generationOutlastsEpoch {
		closed.m.generation++
	}
	steps.Add(closed, "another shard changes its epoch")
	if next := closed; s.ahead && !s.recorded {
		next.recorded = true
		steps.Add(next, "the map records the handover")
	}
	if s.ahead {
		return
	}
	closed.known, closed.countedIn = closed.m, 0
	steps.Add(closed, "a failover gives the shard a new writer")
	s.ahead, s.countedIn = true, 0
	steps.Add(s, "the writer hands over")
}
