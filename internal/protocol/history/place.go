package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Place is what a node needs to tell whether its --archive leads to the cluster's.
type Place struct {
	Cluster uint64
	Shards  int
	Node    shardmap.NodeID
	// IsFixed is set once the disks rely on what is archived, and while that has a final marker. Otherwise an empty bucket is simply filled again.
	IsFixed bool
}

func (h *History) place() Place {
	evicts := h.Map.LocalRetention() > 0
	isReliedOn := func(s *Shard) bool {
		return evicts && len(s.Info().Archive.Volumes) > 0 || s.hasEvictedFrom(0) || s.Info().Archive.Final.MarkedIn != 0
	}
	return Place{Cluster: h.Map.Cluster, Shards: len(h.shards), Node: h.ID(), IsFixed: slices.ContainsFunc(h.shards, isReliedOn)}
}

// markSeen is done again and again, since a mount may come or go while the node runs.
func (h *History) markSeen(now time.Duration) {
	a := &h.archiver
	if h.Local == 0 || a.marking || now < a.markAt || !h.keepsEra() {
		return
	}
	archive, place := h.Archive, h.place()
	var err error
	a.marking = true
	archive.Go(func() { err = archive.MarkSeen(place) }, func() {
		gap := timing.LongestMarkerGap
		if err != nil { // A node that lacks the marker for an eviction reports that.
			gap = timing.LongestArchiveRetry
		}
		a.marking, a.markAt = false, h.Now()+min(gap, h.collectionPeriod())
	})
}

// witnesses returns the members that must have seen a bucket before the disks give records up to it. A job may keep the list.
func (h *History) witnesses() []shardmap.Member { return slices.Clone(h.Map.Members) }
