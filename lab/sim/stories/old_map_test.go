package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about clusters from before api.OldestClusterVersion. Today's code plays their nodes, so only
// their maps and heartbeats are old. Package test/released opens the real releases' disks.

func knowing(version api.ClusterVersion, nodes int) sim.Config {
	return sim.Config{Nodes: nodes, Tuning: node.Tuning{NewestVersion: version}}
}

// crashAllAndInstall leaves every node down, with this release installed.
func (s *story) crashAllAndInstall() {
	s.Run(2 * time.Second)
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.Install(api.NewestClusterVersion)
}

// untilRaised fails if the old map changes any shard's epoch first.
func (s *story) untilRaised() {
	s.t.Helper()
	old := s.Map()
	s.until(func() bool {
		m := s.Map()
		for id, shard := range m.Shards {
			reopened := shard.Open().Epoch != old.Shards[id].Open().Epoch
			s.expect(!reopened || m.ClusterVersion() >= api.OldestClusterVersion, "shard %d began an epoch at version %d", id, m.ClusterVersion())
		}
		return m.ClusterVersion() >= api.OldestClusterVersion
	})
	s.expect(s.Map().ClusterVersion() == api.OldestClusterVersion, "the cluster went to version %d unasked", s.Map().ClusterVersion())
}

func TestAnOldMapIsRaisedBeforeAnyShardServes(t *testing.T) {
	for _, version := range []api.ClusterVersion{api.FirstClusterVersion, api.ClusterVersionHeaders} {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) {
			s := begin(t, knowing(version, 3))
			s.save("old")
			s.crashAllAndInstall()
			for _, n := range s.Nodes {
				n.Start()
			}
			s.untilRaised()
			s.save("new")
			s.end("old", "new")
		})
	}
}

func TestAnOldMapIsRaisedWithoutAnAbsentMemberWhichThenNeedsANewBinary(t *testing.T) {
	s := begin(t, knowing(api.ClusterVersionHeaders, 5))
	s.save("old")
	absent := s.Others(s.Voters()...)[0]
	s.crashAllAndInstall()
	for _, n := range s.Others(absent) {
		n.Start()
	}
	s.untilRaised()

	s.Install(api.ClusterVersionHeaders)
	absent.Start()
	s.Run(5 * time.Second)
	s.expect(!absent.Running() && strings.Contains(fmt.Sprint(absent.Err), "knows only up to version 2"), "it stopped with %v", absent.Err)
	s.expect(!slices.ContainsFunc(s.Others(absent), func(n *sim.Node) bool { return !n.Running() }), "it stopped another node")

	s.Install(api.NewestClusterVersion)
	absent.Start()
	s.save("new")
	s.end("old", "new")
}

func TestAVouchOnAnOldMapStillLeaps(t *testing.T) {
	s := begin(t, knowing(api.ClusterVersionHeaders, 3))
	s.save("old")
	s.crashAllAndInstall()
	present := s.Nodes[:2]
	for _, n := range present {
		n.Start()
	}
	s.until(func() bool { return advisesVouching(present[0]) && advisesVouching(present[1]) })
	s.vouch(present...)
	s.untilRaised()
	next := s.client.Append(orders, "new").Must().Response.Offset
	s.expect(s.Map().LeaptIn != 0 && next > 1<<32, "the next offset is %d, after a leap in term %d", next, s.Map().LeaptIn)
	s.Nodes[2].Start()
	s.end("old", "new")
}

func TestAnOldMapTakesNoCommandWhileAMemberMayBeOlder(t *testing.T) {
	s := begin(t, knowing(api.ClusterVersionHeaders, 4))
	s.save("old")
	voters := s.Voters()
	older, absent := s.Others(voters...)[0], voters[2]
	s.crashAllAndInstall()
	checking := s.Drop(func(m sim.Message) bool { // It passes for an older binary that is still in its restart check.
		if m.From == older {
			m.Proposals = nil
		}
		if m.From == older && m.Heartbeat != nil {
			m.Heartbeat.Health = peer.Health{NewestVersion: api.ClusterVersionHeaders}
		}
		return false
	})
	for _, n := range s.Others(absent) {
		n.Start()
	}
	s.until(func() bool { return advisesVouching(voters[0]) && advisesVouching(voters[1]) })
	s.vouch(s.Others(absent)...)
	s.Run(5 * time.Second)
	s.ProposeTokens(access.Change{Create: &access.Token{Serial: 1, Name: "early"}})
	s.Run(5 * time.Second)
	m := s.Map()
	s.expect(m.ClusterVersion() == api.ClusterVersionHeaders, "the cluster is at version %d", m.ClusterVersion())
	s.expect(m.LeaptIn == 0 && m.Tokens.Issued == 0, "the old map has a leap in term %d, and %d tokens", m.LeaptIn, m.Tokens.Issued)

	checking.Discard()
	s.untilRaised()
	s.save("new")
	s.expect(s.Map().LeaptIn != 0, "the vouch led to no leap")
	absent.Start()
	s.end("old", "new")
}

func TestARecoveryOfAnOldMapPutsItsStateAndLocksInDoubt(t *testing.T) {
	s := begin(t, knowing(api.ClusterVersionHeaders, 3))
	survivor, _ := s.deposeWith(putValue("owner", "stranded"))
	gateway := s.NewGatewayOf(s.Writer(0))
	gateway.Write(putValue("owner", "acknowledged")).Must()
	gateway.Write(contend("first")).Must()
	s.crashAllAndInstall()
	survivor.Start()
	s.rebuildFrom(survivor)
	s.expect(s.Map().CheckVersion(api.ClusterVersionHeaders) != nil, "an older release could run in the new history")

	s.client = s.NewClient()
	s.expectError(s.getValue("owner"), clientcore.ErrLost)
	s.expectError(s.client.Write(contend("second")), clientcore.ErrRefused, clientcore.ErrLost)
	s.confirmRecovery()
	s.expect(s.getValue("owner").Must().Response.Unsure, "the value is not marked")
	s.confirmLocks()
	s.client.Write(contend("second")).Must()
}

// An older node would trim a quota by estimates, and accept a loss that put nothing in doubt.
func TestANodeStopsBesideAReleaseThatIsTooOld(t *testing.T) {
	for i := range 4 {
		t.Run(fmt.Sprint("node ", i), func(t *testing.T) {
			s := begin(t, knowing(api.ClusterVersionHeaders, 4))
			s.save("before")
			upgraded := s.Nodes[i]
			upgraded.Stop()
			s.Install(api.NewestClusterVersion)
			upgraded.Start()
			s.Run(5 * time.Second)
			s.expect(!upgraded.Running() && strings.Contains(fmt.Sprint(upgraded.Err), "to 0.4.0 first"), "it stopped with %v", upgraded.Err)
			s.expect(s.Map().ClusterVersion() == api.ClusterVersionHeaders, "the cluster is at version %d", s.Map().ClusterVersion())
			s.save("beside")

			s.Install(api.ClusterVersionHeaders)
			upgraded.Start()
			s.end("before", "beside")
		})
	}
}

func TestANewNodeJoinsOnlyOnceAnOldMapIsRaised(t *testing.T) {
	s := begin(t, knowing(api.ClusterVersionHeaders, 3))
	s.save("old")
	members := slices.Clone(s.Nodes)
	s.Install(api.NewestClusterVersion)
	newcomer := s.AddNode()
	s.Run(10 * time.Second)
	problems := strings.Join(newcomer.Status().Problems, " ")
	s.expect(len(s.Map().Members) == 3 && strings.Contains(problems, "upgrade finish"), "the newcomer says %q", problems)

	for _, n := range members {
		n.Crash()
	}
	for _, n := range members {
		n.Start()
	}
	s.until(func() bool { return len(s.Map().Members) == 4 })
	s.end("old")
}
