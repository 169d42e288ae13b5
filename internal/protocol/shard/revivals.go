package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file appends marks and revivals (see registry/unheard.go) at a pace, and keeps
// the renewals of unheard leases waiting until their revival is committed.

// flipsPerSweep bounds the marks and revivals of all of a node's shards, to 5,000 a second. An outage
// of every holder costs two records for each lease, and every watcher of the service gets both.
const flipsPerSweep = 500

// appendFlips lets the shards take turns, so that one with many silent leases delays no other.
func (set *Set) appendFlips() {
	shards := slices.DeleteFunc(slices.Clone(set.shards), func(s *shard) bool { return s.registry.Leases == nil || !s.Serving() })
	for budget := flipsPerSweep; budget > 0 && len(shards) > 0; {
		shards = slices.DeleteFunc(shards, func(s *shard) bool {
			cost := s.appendFlip()
			budget -= cost
			return cost == 0
		})
	}
}

// appendFlip returns the cost of the record that it has appended, or 0 if none is due.
func (s *shard) appendFlip() (cost int) {
	flip, ok := s.registry.Leases.NextFlip(s.Next())
	if !ok {
		return 0
	}
	if flip.Unheard {
		s.set.served.marks++
		s.set.host.Count(coverage.LeaseMarked)
	} else {
		s.set.served.revivals++
		s.set.host.Count(coverage.LeaseRevived)
	}
	s.Append([]record.Record{record.New(flip.Kind, flip.Service, record.Origin{}, false, flip.Data)}, nil)
	return flip.Cost()
}

// revivals has the renewals that wait for a mark to be removed. Telling them to retry instead
// would have every holder ask ten times a second, just when an outage has ended.
type revivals struct {
	byKey map[registry.Key][]*renewal
	// inOrder has them oldest first, and some that no longer wait.
	inOrder []*renewal
}

// awaitRevival makes a renewal wait, within the bound on requests that wait for the shard's replicas.
func (s *shard) awaitRevival(r renewal) {
	if !s.reserveWait(r.session, r.request.SizeVT()) {
		r.done(api.Code_RETRY)
		return
	}
	if s.revivals.byKey == nil {
		s.revivals.byKey = map[registry.Key][]*renewal{}
	}
	r.waiting = true
	s.revivals.byKey[r.key()] = append(s.revivals.byKey[r.key()], &r)
	s.revivals.inOrder = append(s.revivals.inOrder, &r)
}

// resumeRenewals follows a record about a key. Unless that has revived or ended the lease, they go on waiting.
func (s *shard) resumeRenewals(key registry.Key) {
	waiting := s.revivals.byKey[key]
	if len(waiting) == 0 || !s.Serving() || s.Epoch() != s.leasesEpoch || s.registry.Leases.AwaitsRevival(key, waiting[0].request.Incarnation) {
		return
	}
	delete(s.revivals.byKey, key)
	for _, r := range waiting {
		s.stopWaiting(r)
		s.tryRenewal(*r)
	}
}

// failRenewals tells those that have waited since before a time to try again.
func (s *shard) failRenewals(before time.Duration) {
	for len(s.revivals.inOrder) > 0 {
		r := s.revivals.inOrder[0]
		if r.waiting && r.since >= before {
			return
		}
		s.revivals.inOrder = s.revivals.inOrder[1:]
		if !r.waiting {
			continue
		}
		if s.revivals.byKey[r.key()] = s.revivals.byKey[r.key()][1:]; len(s.revivals.byKey[r.key()]) == 0 {
			delete(s.revivals.byKey, r.key())
		}
		s.stopWaiting(r)
		r.done(api.Code_RETRY)
	}
	s.revivals = revivals{}
}

func (s *shard) failLateRenewals(now time.Duration) { s.failRenewals(now - timing.ReadIndexTimeout) }

func (s *shard) stopWaiting(r *renewal) {
	r.waiting = false
	s.releaseWait(r.session, r.request.SizeVT())
}
