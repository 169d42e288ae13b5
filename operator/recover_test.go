package operator

import (
	"errors"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func TestARecoveryIsRefusedBesideAnOlderRelease(t *testing.T) {
	for version, want := range map[api.ClusterVersion]error{api.ClusterVersionHeaders: client.ErrInvalid, api.ClusterVersionCertain: nil} {
		members := []*api.MemberStatus{{Address: "a", Id: 1}, {Address: "b", Id: 2}, {Address: "c", Id: 3}, {Address: "d", Id: 4}}
		status := client.Status{Nodes: []*api.NodeStatus{
			{Address: "a", MapVersion: 2, Members: members, NewestClusterVersion: uint32(api.ClusterVersionCertain)},
			{Address: "b", MapVersion: 1, Members: members, NewestClusterVersion: uint32(version)},
		}}
		if _, _, err := planRecovery(status, RecoverOptions{Lost: []string{"c", "d"}}); !errors.Is(err, want) {
			t.Errorf("beside a node that knows version %d: %v", version, err)
		}
	}
}
