package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestAnUpgradeLowersNoBaseThatHasPassedASkip(t *testing.T) {
	m := Found(1, []Member{{ID: 1}, {ID: 2}, {ID: 3}}, 1, Settings{Retention: time.Hour, Version: api.ClusterVersionHeaders})
	s, skipped := m.Shards[0], record.Ranges{{From: 10, To: 100}}
	s.Lost, s.Skipped, s.Remembered, s.Horizon, s.Aged, s.Saved = skipped, skipped, new(Remembered), 110, 110, 110
	report := Command{Progress: []Progress{{Commit: 120, Saved: 120, Remember: time.Hour}}}
	for _, c := range []Command{report, {Upgrade: &Upgrade{api.ClusterVersionCertain, []NodeID{1, 2, 3}}}, report} {
		if m = m.Apply(m.Version+1, m.Term, c); m.Shards[0].Base() != 100 {
			t.Fatalf("the base is %d in map %d, want 100", m.Shards[0].Base(), m.Version)
		}
	}
}
