package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// fillUp has a node's disk fill, and waits until it has left the first shard.
func (s *story) fillUp(n *sim.Node) {
	s.t.Helper()
	n.Volume.Capacity = 1 << 20
	n.FillDisk()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), n) })
}

func TestAFullHomePurgesADeletedStream(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Retention: 24 * time.Hour})
	_, _, home := s.cast()
	s.client.Append("runaway", "event").Must()
	s.fillUp(home)
	s.client.Delete("runaway", nil).Must()
	s.Run(12 * memdisk.PacksWithin)
	s.expect(!home.Disk.HasEvent(0, "runaway", 1), "the full home still has the event")
}

// The stand-in can't release its copy, since the full home has too few records.
func TestAFormerStandInPurgesADeletedStreamBesideAFullHome(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Retention: 24 * time.Hour})
	_, _, home := s.cast()
	homes := s.Replicas(0)
	s.fillUp(home)
	s.client.Append("runaway", "event").Must()
	standIn := s.Replicas(0)[slices.IndexFunc(s.Replicas(0), func(n *sim.Node) bool { return !slices.Contains(homes, n) })]
	end := s.logEnd()
	s.fillUp(standIn)
	s.expect(standIn.Disk.HasEvent(0, "runaway", end), "the stand-in never had the event")
	s.client.Delete("runaway", nil).Must()
	s.Run(12 * memdisk.PacksWithin)
	s.expect(!standIn.Disk.HasEvent(0, "runaway", end), "the former stand-in still has the event")
}

func TestStreamsAreListedThoughNoDiskHasThemAll(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Retention: 24 * time.Hour})
	for i, home := range s.Replicas(0) {
		s.client.Append([]string{"a", "b", "c"}[i], "event").Must()
		s.fillUp(home)
	}
	s.client.Append("d", "event").Must()
	s.expectList(s.client.Streams(0, ""), "a", "b", "c", "d")
}

func (s *story) useOf(prefix string) *api.Namespace {
	return s.client.Admin(s.Writer(0), &api.Admin{ListNamespaces: &prefix}).Must().Response.Namespaces.Namespaces[0]
}

func TestAWriterThatLacksTheHistoryCountsItOrSaysThatItCannot(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Retention: 24 * time.Hour, Tuning: node.Tuning{AwayAfter: time.Hour}})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.appendKilobytes("busy/a", 50)
	homes := s.Replicas(0)
	for _, home := range homes {
		s.fillUp(home)
	}
	s.expect(!slices.Contains(homes, s.Writer(0)), "a home still writes")
	for range 30 {
		use := s.useOf("busy/")
		s.expect(use.Partial || use.UsedBytes >= 48_000, "50 kB count as %d bytes", use.UsedBytes)
		s.Run(100 * time.Millisecond)
	}
	s.expect(!s.useOf("busy/").Partial, "the count stays partial, though the homes have the records")
}

func TestDeletedEventsPushOutNoLiveOnes(t *testing.T) {
	s := begin(t, sim.Config{MaxBytes: 100_000, Retention: 24 * time.Hour})
	s.appendKilobytes("oldest", 20)
	s.appendKilobytes("runaway", 70)
	s.client.Delete("runaway", nil).Must()
	s.appendKilobytes("newest", 12)
	s.Run(5 * time.Second)
	s.expect(len(s.client.Read("oldest")) == 20, "%d of 20 old events are left", len(s.client.Read("oldest")))
}

func TestAnIdleClusterIsNotOverloadedAfterItsDisksHaveStalled(t *testing.T) {
	s := begin(t, sim.Config{})
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	stalled := s.client.Append(orders, "stalled")
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	stalled.Wait()
	s.Run(10 * time.Second)
	said := s.overhear(func(m sim.Message) bool { return heartbeats(m) && m.Heartbeat.Health.Overloaded })
	s.Run(time.Second)
	atMost(s, "heartbeats that told of overload", len(*said), 0)
}

// The others purge the deleted events while one node is down, which then comes back over its limit.
func TestDeletedEventsPushOutNoLiveOnesAfterARestart(t *testing.T) {
	s := begin(t, sim.Config{MaxBytes: 100_000, Retention: 24 * time.Hour})
	s.WaiveLost() // The checker knows of only one limit.
	_, _, restarted := s.cast()
	s.appendKilobytes("oldest", 20)
	s.appendKilobytes("runaway", 70)
	restarted.Stop()
	s.client.Delete("runaway", nil).Must()
	s.Run(12 * memdisk.PacksWithin)
	restarted.Volume.MaxBytes = 60_000
	restarted.Start()
	s.Run(15 * time.Second)
	s.expect(len(s.client.Read("oldest")) == 20, "%d of 20 old events are left", len(s.client.Read("oldest")))
}
