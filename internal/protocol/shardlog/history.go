package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// replica is a shard as package history sees it.
type replica struct{ *Shard }

func (s replica) Progress() history.Progress {
	return history.Progress{
		IsReplica: s.isReplica, Ready: s.Ready(), Synced: s.synced, Commit: s.commit, Applied: s.state.applied,
		Serving: s.Serving(), Next: s.Next(), FreshAt: s.freshness.at,
	}
}

func (s replica) Recent(q record.Query) record.Page { return s.recent(q) }

func (s replica) SendCheckpoint(from peer.Sender, request peer.Fetch) {
	s.onCheckpointRequest(from, request)
}

func (s replica) Report() shardmap.Progress {
	report, saved := shardmap.Progress{Shard: s.ID}, s.saved()
	if s.Serving() {
		report.Commit, report.Indexed = s.Info().BeforeSkips(s.commit), saved // A skip alone needs no mark, and moves no floor.
		for _, f := range s.writer.followers {
			report.Saved = max(report.Saved, min(saved, f.saved))
			if !f.idle {
				report.Indexed = min(report.Indexed, f.saved)
			}
		}
		report.Indexed = s.log.Map.Forgettable(s.Info(), min(report.Indexed, report.Saved), s.savedBy)
	}
	return report
}

// savedBy returns how far the writer knows a member's checkpoint to have come. Only replicas tell it.
func (s *Shard) savedBy(node shardmap.NodeID) record.Offset {
	if node == s.log.ID() {
		return s.saved()
	}
	for _, f := range s.writer.followers {
		if f.Node == node {
			return f.saved
		}
	}
	return 0
}
