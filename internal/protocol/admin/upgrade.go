package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A trial is how long every member has run a release that is newer than the cluster version, under the same boots.
type trial struct {
	boots        []shardmap.Boot
	lasted, last time.Duration
}

// SweepUpgrade finishes an upgrade that no operator has, once every member has run the newer release for some time. Some
// fixes need the newer formats, so a cluster must not stay without them by oversight. A member that is absent stops
// that time, and one that restarts begins it again, since a crash is the very reason to go back.
func (a *Admin) SweepUpgrade(now time.Duration) {
	version, t := a.host.Map.ClusterVersion(), &a.trial
	if version >= a.newestVersion {
		return
	}
	elapsed := min(now-t.last, 2*timing.Sweep) // This node may have been paused.
	t.last = now
	upgrade := shardmap.Upgrade{To: a.newestVersion}
	var boots []shardmap.Boot
	members := a.detector.View().Members
	for i := range members {
		m := &members[i]
		if !m.Reachable || m.Said.Leaving || m.Said.NewestVersion <= version || m.Said.HoldsUpgrade {
			return
		}
		upgrade.To, upgrade.Members = min(upgrade.To, m.Said.NewestVersion), append(upgrade.Members, m.ID)
		boots = append(boots, m.Boot)
	}
	if !slices.Equal(boots, t.boots) {
		t.boots, t.lasted = boots, 0
	}
	if t.lasted += elapsed; t.lasted >= timing.UpgradeFinishesAfter {
		t.lasted -= timing.UpgradeRetry
		a.host.Log.Info("finishing the upgrade, since every member has run the new release for some time", "cluster_version", upgrade.To)
		a.store.Propose(shardmap.Command{Upgrade: &upgrade})
	}
}

// finishUpgrade proposes the newest cluster version that the operator or any member knows, once
// all members have said that they know it. One that doesn't answer could come back with an old binary.
func (a *Admin) finishUpgrade(s *session.Session, r *api.Request) {
	members := a.detector.View().Members
	upgrade := shardmap.Upgrade{To: api.ClusterVersion(r.Admin.FinishUpgrade)}
	for i := range members {
		upgrade.To, upgrade.Members = max(upgrade.To, members[i].Said.NewestVersion), append(upgrade.Members, members[i].ID)
	}
	var obstacles []string
	for i := range members {
		switch m := &members[i]; {
		case !m.Reachable || m.Said.NewestVersion == 0:
			obstacles = append(obstacles, m.Addr+" doesn't answer")
		case m.Said.NewestVersion < upgrade.To:
			obstacles = append(obstacles, fmt.Sprintf("%s knows only version %d", m.Addr, m.Said.NewestVersion))
		}
	}
	switch version := a.host.Map.ClusterVersion(); {
	case version >= upgrade.To:
		s.Send(&api.Response{Id: r.Id, Status: &api.NodeStatus{ClusterVersion: uint32(version)}})
	case len(obstacles) > 0:
		s.Fail(r, api.Code_CONFLICT, fmt.Sprintf("the cluster can't move to version %d, since %s: start each with the new binary, or remove it if it is gone for good",
			upgrade.To, strings.Join(obstacles, ", ")))
	default:
		a.propose(s, shardmap.Command{Upgrade: &upgrade})
		s.Fail(r, api.Code_RETRY, "the map does not have the new version yet")
	}
}
