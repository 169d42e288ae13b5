package cli

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestALossWaitsForAnUpgradeThatCanBeFinished(t *testing.T) {
	const older, newer = uint32(api.ClusterVersionHeaders), uint32(api.ClusterVersionCertain)
	for name, c := range map[string]struct {
		version, newest uint32
		member          string
		want            bool
	}{
		"unfinished":       {older, newer, "a", true},
		"finished":         {newer, newer, "a", false},
		"an older node":    {older, older, "a", false},
		"an absent member": {older, newer, "b", false},
	} {
		node := &api.NodeStatus{Address: "a", MapVersion: 1, ClusterVersion: c.version, NewestClusterVersion: c.newest, Members: []*api.MemberStatus{{Address: c.member}}}
		if got := awaitsFinish(client.Status{Nodes: []*api.NodeStatus{node}}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
