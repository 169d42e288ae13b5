package check

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	. "github.com/harborline/tideline/lab/bench/history"
)

// checkInTeam gives each of the story's steps a frame.
func (s *story) checkInTeam(t *testing.T, size int) (Result, *timings) {
	heard := &timings{}
	team := NewTeam(testConfig, heard, size)
	for _, step := range s.steps {
		if err := team.Take(NewFrame(Never, step...), func() {}); err != nil {
			t.Fatal(err)
		}
	}
	team.Finish(60 * 60 * sec)
	return team.Result(), heard
}

// moveTo moves the records that name a shard to another.
func (s *story) moveTo(shard uint32) {
	for _, step := range s.steps {
		for i := range step {
			r := &step[i]
			failedAppend := r.Op == Write && r.Kind == Event && r.Outcome != Acked
			if !failedAppend && !slices.Contains([]Op{Attach, Detach, Failure, Outage, Tally}, r.Op) {
				r.Shard += shard
			}
		}
	}
}

func (s *story) isJudgedAlikeByATeam(t *testing.T) Result {
	t.Helper()
	want, wantHeard := s.check(testConfig)
	got, gotHeard := s.checkInTeam(t, 3)
	if got.Violations != want.Violations || !maps.Equal(got.Counts, want.Counts) || got.Tallies != want.Tallies {
		t.Errorf("a team found %+v, and one checker %+v", got, want)
	}
	for _, heard := range []*timings{gotHeard, wantHeard} {
		slices.Sort(heard.deliveries)
		slices.Sort(heard.late)
	}
	if !reflect.DeepEqual(gotHeard, wantHeard) {
		t.Errorf("a team timed %+v, and one checker %+v", gotHeard, wantHeard)
	}
	return got
}

func TestATeamFindsWhatOneCheckerDoes(t *testing.T) {
	stories := maps.Clone(brokenStories)
	maps.Copy(stories, legalStories)
	for name, tell := range stories {
		t.Run(name, func(t *testing.T) {
			for shard := range uint32(3) {
				var s story
				tell(&s)
				s.moveTo(shard)
				s.isJudgedAlikeByATeam(t)
			}
		})
	}
}

func TestATeamTellsALateSnapshotFromAResync(t *testing.T) {
	attach := Record{Op: Attach, Role: Watcher, Topic: Group(0), Reader: 1}
	var s story
	s.add(attach, Record{Op: Snapshot, Shard: 1, Reader: 1}, Record{Op: Resync, Shard: 2, Reader: 1}, Record{Op: Resync, Shard: 2, Reader: 1})
	if got := s.isJudgedAlikeByATeam(t); got.Resyncs != 1 {
		t.Errorf("it counted %d resyncs", got.Resyncs)
	}
}
