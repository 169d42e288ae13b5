package shard

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file has the shards' part of a node's status.

// served counts what the node has done for clients.
type served struct{ events, renewals, expiries, marks, revivals, lookups, scans, timers uint64 }

// DescribeWork adds what the shards have served, and how long commits have taken, to a status that has Counters.
func (set *Set) DescribeWork(status *api.NodeStatus) {
	status.CommitWaits = slices.Clone(set.waited.buckets[:])
	status.CommitWaitUs = uint64(set.waited.total.Microseconds())
	maps.Copy(status.Counters, map[string]uint64{
		"events": set.served.events, "renewals": set.served.renewals, "expiries": set.served.expiries,
		"marks": set.served.marks, "revivals": set.served.revivals, "lookups": set.served.lookups, "scans": set.served.scans,
		"timers_fired": set.served.timers,
	})
}

// DescribeMargin reports it if the node has begun to refuse its busiest tenants' events for want of space.
func (set *Set) DescribeMargin(status *api.NodeStatus, usage disk.Usage) {
	status.RefusingAtLimit = usage.NearLimit && !set.host.Map.MayShorten()
	if status.RefusingAtLimit {
		status.Report(api.ProblemAtMaxBytes.New(limitProblem))
	}
	if margin, _, ofLimit := set.OwnMargin(usage); margin > 0 && !ofLimit {
		status.Report(api.ProblemDiskFull.New(lowDiskProblem))
	}
}

// DescribeExpiry says why leases don't expire, if they don't.
func (set *Set) DescribeExpiry(status *api.NodeStatus) {
	if reason := set.expiryHeld(); reason != "" {
		status.ExpiryHeld, status.ExpiryHeldReason = true, string(reason)
		if reason.IsTrouble() {
			status.Report(api.ProblemExpiryHeld.New(holdProblem(reason)))
		}
	}
}

// Describe adds each shard, the leases, the namespaces and the groups to a status, and advice about unconfirmed state.
func (set *Set) Describe(status *api.NodeStatus) {
	set.describeUnconfirmed(status)
	set.describeTrims(status)
	set.describeTimers(status)
	for _, s := range set.shards {
		status.Shards = append(status.Shards, s.status(set.host.Map))
		if s.registry.Leases != nil {
			status.Leases += uint64(s.registry.Leases.Len())
			status.UnheardLeases += uint64(s.registry.Leases.Unheard())
		}
	}
	status.Namespaces = set.Namespaces("")
	status.HotStreams = set.quotas.Hot.Busiest(set.host.Now())
	status.Groups = set.groups.Summaries()
}

// These bound the epochs that a status lists for each shard, and the skips between them, which take less room.
const (
	listedSegments = 128
	listedSkips    = 1024
)

func (s *shard) status(m *shardmap.Map) *api.ShardStatus {
	status := &api.ShardStatus{Shard: uint32(s.ID), Horizon: uint64(s.Horizon()), Applied: uint64(s.Applied()), Moving: s.Moving()}
	status.Evicted = uint64(s.Info().Archive.Evicted)
	status.Shortened, status.PackedBytes = s.Info().Shortened, s.set.host.Disk.PackedBytes(s.ID)
	if behind, known := s.History.Behind(); known {
		status.BehindMs = new(uint64(behind.Milliseconds()) + 1) // A bound is rounded up.
	}
	if s.IsWriter() {
		status.Serving = s.Serving() && s.HasFollower()
		for _, id := range s.InSync() {
			status.InSync = append(status.InSync, m.Addr(id))
		}
	}
	for _, home := range s.Info().Homes {
		status.Homes = append(status.Homes, m.Addr(home))
	}
	var skipped record.Ranges
	for _, leap := range s.Info().Leaps {
		skipped = skipped.Add(leap.Offsets)
	}
	for segment := range s.History.Backward(shardmap.NoEnd) {
		if len(status.Segments) < listedSegments {
			status.Segments = append(status.Segments, describeSegment(segment, m))
		} else if len(skipped) >= listedSkips {
			break
		}
		skipped = skipped.Add(segment.Skip())
	}
	status.Skipped = wireRanges(skipped)
	slices.Reverse(status.Segments)
	status.Homes = slices.DeleteFunc(status.Homes, func(addr string) bool { return addr == "" })
	return status
}

func describeSegment(segment shardmap.Segment, m *shardmap.Map) *api.SegmentStatus {
	described := &api.SegmentStatus{Epoch: uint64(segment.Epoch), Start: uint64(segment.Start), Reason: segment.Reason.String()}
	for i, r := range segment.Replicas {
		if i == 0 {
			described.Replicas = append(described.Replicas, segment.WriterAddr)
		} else if m.Has(r.Node) {
			described.Replicas = append(described.Replicas, m.Addr(r.Node))
		}
	}
	return described
}
