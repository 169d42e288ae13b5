package scenario

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// troubleBucket gives the bucket one fault after another, with calm spells between. Now and then one node has a bucket of its own,
// or the operator claims an archive that is held.
func (s *story) troubleBucket() {
	some := pick(s.Rand, ".", ".index", ".pack", "0.", "1.", "a", "b")
	s.Bucket.BucketFaults = pick(s.Rand,
		sim.BucketFaults{}, sim.BucketFaults{}, sim.BucketFaults{}, sim.BucketFaults{},
		sim.BucketFaults{Down: true}, sim.BucketFaults{Hung: true}, sim.BucketFaults{Flaky: 0.3}, sim.BucketFaults{Hidden: some}, sim.BucketFaults{Garbled: some},
		sim.BucketFaults{Delay: s.spread(10*time.Millisecond, 3*time.Second)},
	)
	s.Bucket.Stagger = pick(s.Rand, 0, s.spread(time.Millisecond, time.Second))
	s.Tracef("the bucket has the faults %+v", s.Bucket.BucketFaults)
	if s.config.Local == 0 && s.Chance(0.1) { // The disks then have all records, so every promise still holds.
		s.ArchiveHarmed = true
		s.Tracef("the bucket has changed or lost %q", s.Bucket.Harm(s.Rand))
	}
	if s.Chance(0.05) {
		s.anyNode().Bucket = s.NewBucket()
	}
	if m := s.Map(); m != nil && m.Eras.Held && s.Chance(0.3) {
		s.Dial(s.anyNode()).Send(&api.Request{Admin: &api.Admin{ClaimArchive: m.Eras.Hold()}})
	}
	s.later(s.spread(100*time.Millisecond, 3*time.Second), s.troubleBucket)
}

// calmBucket also mounts the cluster's bucket in place of any node's own.
func (s *story) calmBucket() {
	s.Bucket.BucketFaults = sim.BucketFaults{}
	for _, n := range s.Nodes {
		n.ShareBucket()
	}
}

// claimAfterCatastrophe does so as the runbook says, and lets the claim act.
func (s *story) claimAfterCatastrophe() {
	for range 3 {
		if hold := s.Map().Eras.Hold(); hold != 0 {
			s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{ClaimArchive: hold}})
		}
		s.Run(10 * s.config.ArchiveAfter)
	}
}

// requireArchiving waits for all that is committed now to be archived, and then tries to restore it.
func (s *story) requireArchiving() {
	for shard := range record.ShardID(s.config.Shards) {
		var committed record.Offset
		if log := s.Log(shard); len(log) > 0 {
			committed = log[len(log)-1].Offset + 1
		}
		s.Await("the archive", func() error {
			if end := s.Map().Shards[shard].Archived().To; end < committed {
				return fmt.Errorf("shard %d is archived up to %d of %d", shard, end, committed)
			}
			return nil
		})
	}
	s.CheckSalvage()
}

// idleAndFinish restarts the nodes, together and in turn, while no shard gets a record. Once the map could have forgotten
// those epochs, it finishes the archive. A restore must then lack nothing, and invent no loss.
func (s *story) idleAndFinish() {
	s.Tracef("the cluster idles until its archive is finished")
	for range 1 + s.Rand.IntN(8) {
		if s.Chance(0.25) {
			for _, n := range s.Others(s.retired...) {
				n.Crash()
			}
		} else {
			s.anyNode().Stop()
		}
		s.Run(200 * time.Millisecond) // calmDown starts them again.
		s.AwaitRepair()
	}
	s.Run(pick(s.Rand, 0, timing.CheckpointAfter))
	s.Await("the finish", func() error {
		if m := s.Map(); m.Unmarked() > 0 {
			if m.Finish.State == shardmap.Writing && s.Leader() != nil {
				s.Dial(s.Leader()).Send(&api.Request{Admin: &api.Admin{FinishArchive: new(m.Finish.ID)}})
			}
			return fmt.Errorf("%d shards have no final marker", m.Unmarked())
		}
		return nil
	})
	s.CheckFinishedArchive()
}
