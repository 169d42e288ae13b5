package admin

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// SweepUpgrade finishes an upgrade that no operator has, once every member has had the newer release for some time. Some
// fixes need the newer formats, so a cluster must not stay without them by oversight.
func (a *Admin) SweepUpgrade(now time.Duration) {
	version := a.host.Map.ClusterVersion()
	if version >= a.newestVersion {
		return
	}
	members := a.detector.View().Members
	upgrade, allAnswer := shardmap.Upgrade{To: a.newestVersion}, true
	for i := range members {
		switch m := &members[i]; {
		case !m.Reachable || m.Said.NewestVersion == 0 || m.Said.Leaving: // It may be on its way back to the older release.
			allAnswer = false
		case m.Said.NewestVersion <= version || m.Said.HoldsUpgrade:
			a.upgradableSince = 0
			return
		}
		upgrade.To, upgrade.Members = min(upgrade.To, members[i].Said.NewestVersion), append(upgrade.Members, members[i].ID)
	}
	if !allAnswer {
		return
	}
	a.upgradableSince = cmp.Or(a.upgradableSince, now)
	if now-a.upgradableSince >= timing.UpgradeFinishesAfter {
		a.upgradableSince = now - timing.UpgradeFinishesAfter + timing.UpgradeRetry
		a.host.Log.Info("finishing the upgrade, since every member has had the new release for some time", "cluster_version", upgrade.To)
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
