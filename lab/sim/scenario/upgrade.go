package scenario

import (
	"time"

	"github.com/harborline/tideline/api"
)

// upgrades reports whether the story begins with the last release, and leaves it. Most keep it, since only its epochs have no skips.
func (s *story) upgrades() bool { return s.config.Tuning.NewestVersion != 0 && s.config.Seed%4 == 1 }

// upgrade restarts the nodes one at a time with this release, and has the cluster version raised among the load and the faults that follow.
func (s *story) upgrade(calm bool) {
	s.Install(api.NewestClusterVersion)
	for _, n := range s.Nodes {
		n.Stop()
		n.Start()
		s.awaitStart("the upgrade of a node")
	}
	var finish func()
	finish = func() {
		if s.Map().ClusterVersion() == api.NewestClusterVersion {
			return
		}
		if !calm && s.Chance(0.3) {
			s.ambush()
		}
		s.users[0].Admin(s.anyNode(), &api.Admin{FinishUpgrade: uint32(api.OldestClusterVersion)})
		s.later(100*time.Millisecond, finish)
	}
	s.later(s.Between(0, 4*time.Second), finish)
}
