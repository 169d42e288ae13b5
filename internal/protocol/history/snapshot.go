package history

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A Snapshot has all that a restore from the archive needs of a shard, beside its packs. The cluster itself never reads one.
//
// A restore replays the packs from a snapshot's checkpoint on. So they must reach that checkpoint, and lack no record after it.
// An upload therefore follows each snapshot that is ahead of the packs, and takes nothing thinned from beyond the last one.
type Snapshot struct {
	MapVersion uint64               `cbor:"1,keyasint"`
	Histories  []shardmap.History   `cbor:"2,keyasint,omitempty"`
	Namespaces []shardmap.Namespace `cbor:"3,keyasint,omitempty"`
	Shard      *shardmap.Shard      `cbor:"4,keyasint"`
	Floors     record.Floors        `cbor:"5,keyasint"`
	// Ends has where every shard's archived records end, or should: 0 if it never had any, and 1 if all have expired.
	// That tells an empty shard from one whose objects are gone, or were never uploaded.
	Ends []record.Offset `cbor:"6,keyasint"`
	Eras shardmap.Eras   `cbor:"7,keyasint"`
	// Unconfirmed says that an operator had yet to confirm the namespaces.
	Unconfirmed bool `cbor:"8,keyasint,omitempty"`
	// HalfRestored says that a restore into the cluster had not ended.
	HalfRestored bool `cbor:"10,keyasint,omitempty"`
	// Final is the shard's final marker, or 0. See shardmap/finish.go.
	Final uint64 `cbor:"12,keyasint,omitempty"`
	// ClusterVersion is the map's, or 0 from 0.5.0 or earlier. A release that doesn't know it could drop some of the state.
	ClusterVersion api.ClusterVersion `cbor:"13,keyasint,omitempty"`
}

// ErrNoState refuses a snapshot that would lack the effects of removed records, and displace one that has them.
var ErrNoState = errors.New("this node's checkpoint is unreadable, or too old for a snapshot")

// A snapshotBasis is what a restore can't work out from packs that are newer than its snapshot.
type snapshotBasis struct {
	history, namespaces, hold uint64
	era                       shardmap.EraID
	lostEnd                   record.Offset
	halfRestored              bool
	doubt, final              uint64
	lead                      record.Offset
	version                   api.ClusterVersion
}

func (s *Shard) snapshotBasis() snapshotBasis {
	return snapshotBasis{s.all.Map.History(), s.all.Map.TableRevision, s.all.Map.Eras.Hold(), s.all.Map.Eras.Present(), s.Info().Lost.End(), s.all.Map.IsBeingRestored(), s.Info().Doubts.State, s.finalMarker(), s.Info().Lead, s.all.Map.ClusterVersion()}
}

func (s *Shard) snapshotIsStale(now time.Duration) bool {
	a := &s.archiver
	return a.snapshotAt == 0 || now-a.snapshotAt >= s.all.collectionPeriod() || a.basis != s.snapshotBasis()
}

// removalPassedSnapshot reports whether the next upload may lack records that the last snapshot doesn't cover,
// or follows a rise of the floors or the base, which no record tells of.
func (s *Shard) removalPassedSnapshot() bool {
	whole := s.Info().WholeFrom()
	return whole > s.archiver.snapshotNext && whole >= s.Info().Archived().To || !slices.Equal(s.Info().Floors(), s.archiver.snapshotFloors) ||
		s.Info().ArchiveFloor() > s.archiver.snapshotOf.Floor
}

// snapshotIsAhead reports whether a restore can't use the last one yet, and so needs the packs as they were at an earlier one.
func (s *Shard) snapshotIsAhead() bool { return s.archiver.snapshotNext > s.archivedEnd() }

// endToRestore returns how far a shard's archive must go to pass for complete. That takes its first record at least.
func endToRestore(s *shardmap.Shard) record.Offset {
	end := s.Archived().To
	if first := s.PastVoid(0); end == 0 && s.Committed() > first {
		return first + 1
	}
	return end
}

// afterSnapshot saves one, and then starts a job. It stops if the era ends meanwhile.
func (s *Shard) afterSnapshot(job func()) {
	s.beginArchiveJob()
	s.all.Disk.LoadCheckpoint(s.ID, func(checkpoint []byte) {
		if !s.all.keepsEra() {
			s.endArchiveJob(nil)
			return
		}
		m, basis := s.all.Map, s.snapshotBasis()
		snapshot := Snapshot{MapVersion: m.Version, Histories: m.Histories, Shard: s.Info(), Floors: s.Info().Floors(), Eras: m.Eras, Unconfirmed: m.UnconfirmedRecovery() != 0}
		snapshot.HalfRestored = basis.halfRestored
		snapshot.Final = basis.final
		snapshot.ClusterVersion = basis.version
		if m.TableRevision > 0 {
			snapshot.Namespaces = m.Namespaces()
		}
		snapshot.Ends = make([]record.Offset, len(m.Shards))
		for id, other := range m.Shards {
			if end := endToRestore(other); end > other.Horizon {
				snapshot.Ends[id] = end
			} else {
				snapshot.Ends[id] = min(end, 1)
			}
		}
		archive, of, place := s.all.Archive, s.archived(), s.all.place()
		var next record.Offset
		var voided map[uint64]int
		var err error
		archive.Go(func() {
			if err = archive.Enter(place); err == nil {
				next, err = archive.SaveSnapshot(of, snapshot, checkpoint)
			}
			if err == nil && snapshot.Final != 0 {
				voided, err = archive.Voided(of.Cluster)
			}
		}, func() {
			if voided[snapshot.Final] > 0 {
				s.all.archiver.voiding.found = max(s.all.archiver.voiding.found, snapshot.Final)
			}
			if s.endArchiveJob(err); err == nil && s.all.keepsEra() {
				s.archiver.snapshotAt, s.archiver.basis, s.archiver.snapshotEnd = s.all.Now(), basis, snapshot.Shard.Archived().To
				s.archiver.snapshotNext, s.archiver.snapshotFloors, s.archiver.snapshotOf = next, snapshot.Floors, of
				job()
			}
		})
	})
}
