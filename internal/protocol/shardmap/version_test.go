package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestAnUpgradeTakesEveryMembersWordAndNeverGoesBack(t *testing.T) {
	members := []Member{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}, {ID: 3, Addr: "c:1"}}
	m := Found(1, members, 1, Settings{})
	for i, step := range []struct {
		command Command
		want    api.ClusterVersion
	}{
		{Command{Member: &MemberChange{Op: Join, ID: 4, Addr: "d:1"}}, 1},
		{Command{Upgrade: &Upgrade{To: 3, Members: []NodeID{1, 2, 3}}}, 1},
		{Command{Upgrade: &Upgrade{To: 3, Members: []NodeID{1, 2, 3, 4}}}, 3},
		{Command{Upgrade: &Upgrade{To: 2, Members: []NodeID{1, 2, 3, 4}}}, 3},
	} {
		var err error
		if m, err = Decode(m.Apply(m.Version+1, 1, step.command).Encode()); err != nil || m.ClusterVersion() != step.want {
			t.Fatalf("step %d gave version %d, %v", i, m.ClusterVersion(), err)
		}
	}
}

var threeMembers = []Member{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}, {ID: 3, Addr: "c:1"}}

func upgraded(m *Map, to api.ClusterVersion) *Map {
	return m.Apply(m.Version+1, 1, Command{Upgrade: &Upgrade{To: to, Members: []NodeID{1, 2, 3}}})
}

// A rebuild of the epoch store at the first version passed over serials, and kept no count of them.
func TestSerialsThatTheFirstVersionSkippedAreNoTenants(t *testing.T) {
	for issued, ring := range map[access.TokenID]bool{0: true, 1: false, forgottenTokens: true, 2 * forgottenTokens: true, forgottenTokens + 1: false} {
		m := Found(1, threeMembers, 1, Settings{Retention: time.Hour})
		m.Tokens.Issued = issued
		if got := upgraded(m, api.ClusterVersionCertain).MayShorten(); got != ring {
			t.Errorf("with %d serials spent, MayShorten is %t", issued, got)
		}
	}
}

func TestAnUpgradeThatShortensTheStepDropsNothingEarly(t *testing.T) {
	const retention = 160 * time.Second
	m := Found(1, threeMembers, 1, Settings{Retention: retention})
	m = m.Apply(m.Version+1, 1, Command{Progress: []Progress{{Commit: 10}}})
	advance := func() { m = m.Apply(m.Version+1, 1, Command{Advance: &Advance{From: m.Age}}) }
	advance() // It comes at once after the mark.
	marked := m.Age
	for m = upgraded(m, api.ClusterVersionCertain); m.Shards[0].Aged == 0; {
		advance()
	}
	if kept := m.Age - marked; kept < retention+timing.CursorSlack {
		t.Errorf("the records went after %v", kept)
	}
}
