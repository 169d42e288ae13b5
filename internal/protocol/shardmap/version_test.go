package shardmap

import (
	"testing"

	"github.com/harborline/tideline/api"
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
