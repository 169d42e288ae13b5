package client

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestARecoveryIsRefusedBesideAnOlderRelease(t *testing.T) {
	for version, want := range map[api.ClusterVersion]error{api.ClusterVersionHeaders: ErrConflict, api.ClusterVersionCertain: nil} {
		members := []*api.MemberStatus{{Address: "a", Id: 1}, {Address: "b", Id: 2}, {Address: "c", Id: 3}, {Address: "d", Id: 4}}
		status := Status{Nodes: []*api.NodeStatus{
			{Address: "a", MapVersion: 2, Members: members, NewestClusterVersion: uint32(api.ClusterVersionCertain)},
			{Address: "b", MapVersion: 1, Members: members, NewestClusterVersion: uint32(version)},
		}}
		if _, _, err := planRecovery(status, RecoverOptions{Lost: []string{"c", "d"}}); !errors.Is(err, want) {
			t.Errorf("beside a node that knows version %d: %v", version, err)
		}
	}
}

func TestALossNeedsTheLockTTLUntilTheUpgradeIsFinished(t *testing.T) {
	status := Status{Nodes: []*api.NodeStatus{{ClusterVersion: uint32(api.ClusterVersionHeaders)}}}
	if err := checkLockTTL(status, 0); !errors.Is(err, ErrInvalid) {
		t.Errorf("without a TTL: %v", err)
	}
	if err := checkLockTTL(status, time.Second); err != nil {
		t.Errorf("with a TTL: %v", err)
	}
}
