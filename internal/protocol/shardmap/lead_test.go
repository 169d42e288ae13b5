package shardmap

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

var twoReplicas = []Replica{{Node: 1}, {Node: 2}}

// leap returns the map after a cold start at a time, at which shard 0 had some records in its open epoch.
func leap(m *Map, unixSeconds int64, records record.Offset) *Map {
	open := m.Shards[0].Open()
	return apply(m, Command{Closes: []Close{{Epoch: open.Epoch, End: open.Start + records, Replicas: twoReplicas, LeapTo: FloorAbove(unixSeconds, 0)}}})
}

func landed(m *Map) record.Offset { return m.Shards[0].Open().Start }

// aheadBy returns a map whose clocks were ahead at a cold start, and which has noted its lead at someSecond.
func aheadBy(seconds int64) *Map {
	m := cluster(3, 1, 1).atLeast(api.ClusterVersion4)
	return apply(leap(m, someSecond+seconds, 0), Command{LeadAt: someSecond})
}

var (
	leads = []int64{0, 30, 65, 600, 86_400, 1 << 29}
	gaps  = []int64{1, 60, 1200, 200_000, 300_000, 1 << 25}
)

func TestALaterLeapFromOneEndLandsHigherOnceTheClockHasPassedIt(t *testing.T) {
	for _, lead := range leads {
		snapshot := aheadBy(lead)
		var last record.Offset
		for _, gap := range gaps {
			next := landed(leap(snapshot, someSecond+gap, 5))
			if next <= last {
				t.Errorf("%d s ahead, the leap after %d s lands lower: at %d, after %d", lead, gap, next, last)
			}
			last = next
		}
	}
}

func TestARecoveryAndARestoreLandAboveAnyNumberOfLeapsThatTheyHaveForgotten(t *testing.T) {
	for _, lead := range leads {
		for _, gap := range gaps {
			stale, now := aheadBy(lead), int64(someSecond)
			m := stale
			for range 30 {
				now += gap + 1
				m = leap(m, now, 1000)
			}
			now += 2
			recovered := landed(guess(stale.Recover(Recovery{History: 1, UnixSeconds: now}), now))
			restored := FloorAfterBackup(landed(stale), stale.Lead(), someSecond+gap, now)
			if recovered <= landed(m) || restored <= landed(m) {
				t.Errorf("%d s ahead, with leaps %d s apart: %d is followed by a recovery at %d or a restore at %d", lead, gap, landed(m), recovered, restored)
			}
			if limit := FloorAbove(now+lead+64, 0); lead > 64 && max(landed(m), recovered, restored) > limit {
				t.Errorf("%d s ahead, with leaps %d s apart, offsets have run away from the clock", lead, gap)
			}
		}
	}
}

func TestAnOperatorsNumberBecomesTheLead(t *testing.T) {
	const above = 1 << 51
	m := cluster(3, 1, 1).atLeast(api.ClusterVersion4)
	for name, raised := range map[string]*Map{
		"a recovery": m.Recover(Recovery{History: 1, UnixSeconds: someSecond, Above: above}),
		"a restore":  apply(m, Command{Floor: above + 1, LeadAt: someSecond}),
	} {
		if at := raised.floorAt(someSecond); at <= above || at > above+floorPerSecond {
			t.Errorf("after %s, the clock and the lead are at %d", name, at)
		}
	}
}

func TestNoLeadIsNotedByAnUnsetClockOrBeforeItsClusterVersion(t *testing.T) {
	if lead := apply(aheadBy(0), Command{LeadAt: 1}).Lead(); lead != 0 {
		t.Errorf("a clock that shows 1970 gave a lead of %d", lead)
	}
	older := cluster(3, 1, 1).Recover(Recovery{History: 1, UnixSeconds: someSecond, Above: 1 << 51})
	if older.ClusterVersion() >= api.ClusterVersion4 || older.Lead() != 0 {
		t.Errorf("a map of version %d has a lead of %d", older.ClusterVersion(), older.Lead())
	}
}

func TestOnlyAClockThatIsFarAheadMayNotLeap(t *testing.T) {
	const year = 365 * 86_400
	if m := aheadBy(0); !m.MayLeapAt(floorOrigin+67*year) || m.MayLeapAt(floorOrigin+69*year) {
		t.Error("the limit is not 68 years after the floor's origin")
	}
	if m := aheadBy(0).Recover(Recovery{History: 1, UnixSeconds: someSecond, Above: api.MaxAbove}); !m.MayLeapAt(someSecond) {
		t.Error("a cluster that an operator has taken beyond 2^53 can't start")
	}
}

func TestOnlyTheSideWhoseLeapWasForgottenIsLeaptOver(t *testing.T) {
	snapshot := aheadBy(0)
	forgotten := leap(snapshot, someSecond+100, 5)
	current := leap(snapshot, someSecond+200, 5)
	if !current.HasLeaptOver(forgotten) || forgotten.HasLeaptOver(current) {
		t.Error("of two starts on one snapshot, the later must supersede the earlier")
	}
	if current.HasLeaptOver(snapshot) || snapshot.HasLeaptOver(current) {
		t.Error("a map has parted from its forerunner")
	}
}

func TestLeapsBelowTheHorizonLeaveTheMap(t *testing.T) {
	m := aheadBy(0)
	var earlier []*Map
	for i := range int64(100) {
		earlier = append(earlier, m)
		aged := landed(m) + 1
		m = leap(m, someSecond+10*(i+1), 5)
		m = apply(m, Command{Progress: []Progress{{Saved: aged, Excess: aged}}})
		if s := m.Shards[0]; s.Horizon != aged || len(s.Leaps) != 1 || len(s.Skipped) != 1 || len(s.Lost) != 1 {
			t.Fatalf("with the horizon at %d, the map has the leaps %v, and has skipped %v of %v", s.Horizon, s.Leaps, s.Skipped, s.Lost)
		}
	}
	for i, old := range earlier {
		if m.HasLeaptOver(old) || old.HasLeaptOver(m) {
			t.Errorf("the map has parted from its forerunner of leap %d", i)
		}
	}
}
