package epochstore

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// To retire a node takes three steps, and an orchestrator that grows again gives the returning node its old disk.
// It then takes no shards, or exits at each start. The status says so, or the operator would count on a node that isn't there.

// unfinished is what a node has seen of such changes.
type unfinished struct {
	// wasInService is set once this boot has been a member that is not draining. drainingSince is when that ended, or 0.
	wasInService  bool
	drainingSince time.Duration
	// removed is the last removed node that has called, and reportedUntil is when the status forgets it.
	removed       peer.Sender
	reportedUntil time.Duration
}

func (s *Store) watchOwnDrain(now time.Duration) {
	u := &s.unfinished
	if self, _ := s.host.Map.Member(s.host.ID()); self.State == shardmap.Draining {
		u.drainingSince = cmp.Or(u.drainingSince, now)
	} else {
		u.wasInService, u.drainingSince = u.wasInService || s.CaughtUp(), 0
	}
}

// noteRemovedCaller takes the first question of a node that has just started.
func (s *Store) noteRemovedCaller(from peer.Sender) {
	if s.host.Map == nil || s.foreign(from) {
		return
	}
	u, now := &s.unfinished, s.host.Now()
	if tombstone, gone := s.host.Map.Tombstone(from.Node); !gone || tombstone.Replaced || from.Boot == u.removed.Boot {
		return
	}
	u.reportedUntil = now + timing.RemovedCallMemory
	if from.Node == u.removed.Node {
		u.reportedUntil = now + timing.RemovedLoopMemory
	}
	u.removed = from
}

// UnfinishedChanges describes the changes of members that were left half done, and the ways on and back. It needs a map.
func (s *Store) UnfinishedChanges() (problems []string) {
	u, now := &s.unfinished, s.host.Now()
	if u.drainingSince != 0 && (!u.wasInService || now-u.drainingSince > timing.LongDrain) {
		problems = append(problems, fmt.Sprintf("this node is drained or draining, so it takes no shards. To use it again, run `tideline node undrain %s`."+
			" To retire it, wait for `tideline node drain %[1]s`, stop it, and run `tideline node remove %[1]s`", s.host.From.Addr))
	}
	if _, taken := s.host.Map.MemberAt(u.removed.Addr); now < u.reportedUntil && !taken {
		problems = append(problems, fmt.Sprintf("%s was removed from the cluster, but has been started on its old disk: to add it again,"+
			" start it with an empty data directory (on Kubernetes, delete its volume claim and its pod). Otherwise leave it stopped", u.removed.Addr))
	}
	return problems
}
