package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A disk without any room can't write stubs, so retention frees nothing on it unless it gives up all that is below
// the horizon. Those are the streams' heads, so it may only while every other home says that it has them, and has room.
// A node that is asking never says so itself, nor does one whose disk may still be deleting. Repair fetches them later.

// A stubLeave is a node's leave to drop its copy of a shard's stubs.
type stubLeave struct {
	hadRoomAt time.Duration
	// ask is the question that is open, or zero, and keepers has the homes that have said yes to it.
	ask     peer.HistoryAsk
	keepers []shardmap.NodeID
	// usedAt is the call of Disk.Keep that followed the last use of a leave. It is 0 once the disk has counted a later one, and so deletes no more.
	usedAt int
}

// reviewStubs asks for leave when that is due, and ends one that is no longer needed or has grown old.
func (s *Shard) reviewStubs(usage disk.Usage) {
	const patience = 10 * timing.LongestMarkGap
	l, now := &s.stubLeave, s.all.Now()
	if !usage.RanOut || l.hadRoomAt == 0 {
		l.hadRoomAt = now
	}
	if !usage.RanOut || now-l.ask.Stamp >= timing.ReleaseLifetime {
		l.ask, l.keepers = peer.HistoryAsk{}, nil
	}
	if s.mayDropBelow() > 0 {
		l.usedAt, s.all.keeping.due = s.all.keeping.calls+1, true
	} else if l.usedAt > 0 && usage.Keeps > l.usedAt {
		l.usedAt, s.inventory = 0, inventory{}
	} else if l.usedAt > 0 && l.usedAt == s.all.keeping.calls {
		s.all.keeping.due = true
	}
	if l.ask.Below == 0 && now-l.hadRoomAt >= patience && s.Horizon() > s.Info().OnDisksFrom() {
		l.ask = peer.HistoryAsk{At: s.at(), Boot: s.all.From.Boot, Stamp: now, Below: s.Horizon()}
		s.askHomes(l.ask)
	}
}

// mayDropBelow returns the offset below which the other homes keep the stubs for this node, or 0.
func (s *Shard) mayDropBelow() record.Offset {
	l, homes := &s.stubLeave, s.Info().Homes
	silent := func(home shardmap.NodeID) bool { return home != s.all.ID() && !slices.Contains(l.keepers, home) }
	if len(homes) < shardmap.Copies || slices.ContainsFunc(homes, silent) {
		return 0
	}
	return l.ask.Below
}

// keepsStubs reports whether a home that has no gaps has all that is retained below an offset, and is not about to drop it.
func (s *Shard) keepsStubs(below record.Offset) bool {
	checked := s.Info().Open().Start
	if p := s.replica.Progress(); p.IsReplica {
		checked = max(checked, min(p.Synced, p.Commit))
	}
	return below <= checked && s.stubLeave.ask.Below == 0 && !s.all.Disk.Usage().RanOut
}

func (s *Shard) onStubsKept(from peer.Sender, ask peer.HistoryAsk) {
	if l := &s.stubLeave; ask == l.ask && !slices.Contains(l.keepers, from.Node) {
		l.keepers = append(l.keepers, from.Node)
	}
}
