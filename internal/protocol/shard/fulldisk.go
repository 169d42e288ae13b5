package shard

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A disk that is nearly full keeps a reserve, so that the registry and the map can
// go on when events are refused. This file keeps clients from using that reserve up.

const (
	// fullDiskAllowance is how much a node writes for clients to shards that have a
	// full disk, until no disk is full any more. Tokens share it.
	fullDiskAllowance = 64 << 20
	// writeOverhead is about what a write takes on the disk beside its contents.
	writeOverhead = 128
)

func (set *Set) hasFullDisk(id shardmap.NodeID) bool {
	m := set.detector.View().Member(id)
	return m.Said.Full && m.Reachable
}

// anySaidFull spares nearly every write a look at its shard's replicas.
func (set *Set) anySaidFull() bool {
	members := set.detector.View().Members
	for i := range members {
		if members[i].Said.Full {
			return true
		}
	}
	return false
}

// awaitsRoomierReplicas reports whether a replica's disk is full, and an epoch without
// it is on its way. Events then wait for that epoch, instead of being refused.
func (s *shard) awaitsRoomierReplicas() bool {
	set := s.set
	return slices.ContainsFunc(s.Info().Open().Replicas, func(r shardmap.Replica) bool {
		if !set.hasFullDisk(r.Node) || !set.detector.View().Spare(r.Node) {
			return false
		}
		// A leader with a full disk gives way, so there may be none for a moment.
		return set.store.Available() || set.store.CanSpare(r.Node)
	})
}

// checkDisks turns a write away while a disk of the shard is nearly full.
func (s *shard) checkDisks(w *write) verdict {
	switch {
	case !s.set.anySaidFull():
	case len(w.Events) > 0 && s.awaitsRoomierReplicas():
		return s.pushBack(api.Code_RETRY, needsOtherReplicas)
	case !s.takeDiskRoom(w):
		return s.pushBack(api.Code_FULL, "a disk of this shard is nearly full: free some space, shorten what is retained with --max-bytes, or add a node")
	}
	return admitted
}

// HasFullDisk reports whether the disk of any replica is nearly full. It implements dispatch.Log.
func (s *shard) HasFullDisk() bool {
	return slices.ContainsFunc(s.Info().Open().Replicas, func(r shardmap.Replica) bool { return s.set.hasFullDisk(r.Node) })
}

// takeDiskRoom reports whether the disks of the shard's replicas have room for a
// write. If one is nearly full, the write is charged to the allowance.
func (s *shard) takeDiskRoom(w *write) bool {
	if !s.HasFullDisk() {
		return true
	}
	if len(w.Events) > 0 {
		return false
	}
	// Removals are free. They can write no more than the shard's state holds.
	if freer, ok := w.machine.(machine.Freer); ok && freer.Frees(w.Write) {
		return true
	}
	return s.set.writtenWhileFull.Take(w.session.Tenant(), w.SizeVT()+writeOverhead, fullDiskAllowance)
}

// renewFullDiskAllowance starts the allowance afresh if every disk has room.
func (set *Set) renewFullDiskAllowance() {
	full := func(m shardmap.Member) bool { return set.hasFullDisk(m.ID) }
	if set.writtenWhileFull.Total() > 0 && !slices.ContainsFunc(set.host.Map.Members, full) {
		set.writtenWhileFull = fairshare.Account{}
	}
}
