package history

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Any of a shard's homes may do any of its jobs for the archive, and the map takes the first result. To spare
// the work, they stand in line, and each acts only once a job has waited a little longer than for the one before.

// archiveJobsAtOnce bounds a node's memory for the archive, at a few times archivedPackBytes each.
const archiveJobsAtOnce = 4

type archiver struct {
	jobs      int
	nextShard int
	// proposeAt is when the steps that the map has yet to take are proposed next.
	proposeAt time.Duration
	// waitingSince is when the map took this boot's request to be admitted to the era. held is as in the map at the last look.
	waitingSince time.Duration
	held         bool
	// keptSince is when this boot began to keep the era.
	keptSince time.Duration
	// markAt is when the node next looks for its marker, unless it is marking now.
	markAt  time.Duration
	marking bool
	voiding voiding

	reads, waitingReads           []*archiveRead
	failedReads, failedJobs       uint64
	readFailure                   error
	readFailedAt, readSucceededAt time.Duration
}

// shardArchiver is a node's work on one shard's archive.
type shardArchiver struct {
	busy bool
	// step is the result of the last job, until the map has it or has moved on.
	step *shardmap.ArchiveStep
	// failure is the last job's. Jobs have failed since failingSince, and the next waits until retryAt.
	failure               error
	failingSince, retryAt time.Duration

	// seen is the map's entry at the last look, which has had the same staged volume, or none, since changedAt.
	seen      shardmap.Archive
	changedAt time.Duration
	// Some records have waited to be archived since backlogSince, and been due since dueSince. Either may be 0.
	backlogSince, dueSince time.Duration
	collectAt, evictAt     time.Duration
	// The records below agedTo are at least agedBy old. A look for evictable ones ended there, inside an archived pack.
	agedTo record.Offset
	agedBy time.Duration
	// mirrored has the volumes whose indexes this node has, or has found damaged.
	mirrored []shardmap.Volume
	// damage is the latest that a job has found. unmendable is set once mending it has been tried.
	damage       *ArchiveDamage
	unmendable   bool
	damagedSince time.Duration
	// uncollected is the failure of the last collection. Some delete has failed in each since undeletedSince, unless that is 0.
	uncollected    error
	undeletedSince time.Duration
	// others is as the last collection found them.
	others []shardmap.EraID
	scrub  archiveScrub
	whole  wholeChecker
	// purging is what is being removed from the archive, if anything. hasPurged is set once
	// that has left garbage, and hasGarbage from its end until that is collected.
	purging               *record.Removal
	hasPurged, hasGarbage bool
	// This node last saved a snapshot at snapshotAt, on some basis, when the archived records ended at snapshotEnd.
	snapshotAt  time.Duration
	snapshotEnd record.Offset
	basis       snapshotBasis
	// snapshotNext is how far that snapshot's checkpoint had come.
	snapshotNext   record.Offset
	snapshotFloors record.Floors
	// snapshotOf is the shard as that snapshot's map had it.
	snapshotOf ArchivedShard
	// writesEnd is as this node, being the writer, first saw it in the Finish whose ID is writesEndOf.
	writesEnd   shardmap.WritesEnd
	writesEndOf uint64
	lastReading lastReading
}

// SweepArchive starts the jobs that are due, and tells the map of those that are done.
func (h *History) SweepArchive(now time.Duration) {
	if h.Archive != nil {
		h.expireArchiveReads(now)
		h.followEras(now)
		h.markSeen(now)
		h.voidMarkers(now)
		h.startArchiveJobs(now)
	}
	// If admissions waited, a quick rolling restart would stop the last keeper, and so end the era.
	if now < h.archiver.proposeAt && !h.owesEraReport(now) {
		return
	}
	report := shardmap.ArchiveReport{Node: h.ID(), Flags: shardmap.ArchiveFlags{On: h.Archive != nil, Local: h.Local}, Boot: h.From.Boot, Begin: h.newEra(now)}
	report.Finish = h.finishReport()
	for _, s := range h.shards {
		if step := s.archiver.step; step != nil {
			report.Steps = append(report.Steps, *step)
		}
	}
	if self, isMember := h.Map.Member(h.ID()); isMember && (self.Archive != report.Flags || len(report.Steps) > 0 || report.Finish != nil || h.owesEraReport(now)) {
		h.Propose(shardmap.Command{Archiving: &report})
	}
	h.archiver.proposeAt = now + timing.LongestMarkGap
}

// startArchiveJobs takes the shards in turn, so that one with a backlog starves no other.
func (h *History) startArchiveJobs(now time.Duration) {
	first := h.archiver.nextShard
	for i := range h.shards {
		s := h.shards[(first+i)%len(h.shards)]
		s.followArchive(now)
		if a := &s.archiver; !a.busy && a.step == nil && now >= a.retryAt && h.archiver.jobs < archiveJobsAtOnce {
			if s.startArchiveJob(now); a.busy {
				h.archiver.nextShard = int(s.ID) + 1
			}
		}
	}
}

// followArchive takes note of what has changed in the map.
func (s *Shard) followArchive(now time.Duration) {
	a, is := &s.archiver, s.Info().Archive
	if a.step != nil && !s.all.Map.WantsStep(s.all.ID(), *a.step) {
		a.step = nil
	}
	if a.changedAt == 0 || is.NextChange != a.seen.NextChange || (is.Staged == nil) != (a.seen.Staged == nil) {
		a.changedAt = now
	}
	if !slices.Equal(is.Volumes, a.seen.Volumes) {
		a.backlogSince, a.dueSince = 0, 0
	}
	if _, stands := s.damagedVolume(); !stands {
		a.damage = nil
	}
	if a.purging != nil && !s.purgesArchive() {
		a.purging = nil
	}
	a.seen = is
}

func (s *Shard) startArchiveJob(now time.Duration) {
	a, staged := &s.archiver, s.Info().Archive.Staged
	// Each rejection in a row doubles the wait, since every attempt uploads the same records again.
	mayStage := staged == nil && (s.IsHome() || a.purging != nil) && now-a.changedAt >= min(timing.ArchiveRetry<<min(a.seen.Failing, 16), timing.LongestArchiveRetry)-timing.ArchiveRetry
	switch {
	case !slices.Equal(a.mirrored, s.volumesToMirror()):
		s.mirror()
	case s.owesRecheck():
		s.askForRecheck()
	case !s.all.keepsEra(): // This may be a copy of the cluster, which needs an era of its own first.
	case staged != nil && s.hasTurn(now-a.changedAt, staged.By):
		s.readBack(staged.Volume)
	case mayStage && a.damage != nil && !a.unmendable && s.hasTurn(now-a.damagedSince, 0):
		s.mend()
	case s.lastReadingIsDue():
		s.readForTheLastTime()
	case s.LacksCheckpoint():
		a.failure = nil // Its snapshot would have no state, and would replace one that has.
	case s.all.Disk.Checkpointed(s.ID) < s.Info().ReplayFrom():
		// The same is true of a node that is no home. It may never get a checkpoint, so it leaves any problem to the homes.
		a.failure, a.damage, a.uncollected = nil, nil, nil
	case s.collectionIsDue(now):
		removal := s.Removal() // A restore must know of it before the packs lack those records.
		s.afterSnapshot(func() {
			a.purging, a.collectAt = cmp.Or(a.purging, removal), s.all.Now()+s.all.collectionPeriod()
			s.collect()
		})
	case a.hasGarbage:
		s.afterSnapshot(s.collect)
	// A shard with nothing to upload still has its state, and a restore must learn of a recovery or a new namespace.
	case s.snapshotIsStale(now) && (mayStage && s.uploadIsDue(now) || s.hasArchived() && s.IsHome() && s.tendsArchive()):
		s.afterSnapshot(func() {})
	case mayStage && s.uploadIsDue(now):
		if s.removalPassedSnapshot() {
			s.afterSnapshot(s.upload)
		} else {
			s.upload()
		}
	case mayStage && a.purging != nil && !s.snapshotIsAhead():
		s.purge()
	case s.evictionIsDue(now):
		if s.evictable().To > a.snapshotEnd {
			s.afterSnapshot(s.evict) // Only a snapshot tells a copy of the cluster that this one has gone on, and needs those packs.
		} else {
			s.evict()
		}
	case s.wholeCheckIsDue(now):
		s.checkWhole()
	case s.scrubIsDue():
		s.scrubArchive()
	default:
		a.failure = nil // Another node has done the job.
	}
}

// hasTurn reports whether this node should do a job that has waited so long, and that one node may not do.
// Each rejection turns the line, so that a home which sees another bucket than the rest can't stop them.
func (s *Shard) hasTurn(waited time.Duration, except shardmap.NodeID) bool {
	return s.hasTurnIn(s.archiveLine(except), waited)
}

// archiveLine returns the homes that can do a job, but for one.
func (s *Shard) archiveLine(except shardmap.NodeID) (line []shardmap.NodeID) {
	for _, home := range s.Info().Homes {
		if member, _ := s.all.Map.Member(home); home != except && member.Archive.On && (home == s.all.ID() || s.all.detector.View().Reachable(home)) {
			line = append(line, home)
		}
	}
	return line
}

func (s *Shard) hasTurnIn(line []shardmap.NodeID, waited time.Duration) bool {
	i := slices.Index(line, s.all.ID())
	return i >= 0 && waited >= time.Duration((i+s.Info().Archive.Rejections)%len(line))*timing.ArchivePatience
}

func (s *Shard) replicasInLine() []shardmap.NodeID {
	return slices.DeleteFunc(s.archiveLine(0), func(home shardmap.NodeID) bool {
		_, isReplica := s.Info().Open().On(home)
		return !isReplica
	})
}

// tendsArchive reports whether this is the home that collects, purges and evicts. It is
// a replica if any home is, since no other node knows which events have been trimmed.
func (s *Shard) tendsArchive() bool {
	if line := s.replicasInLine(); len(line) > 0 {
		return s.hasTurnIn(line, 0)
	}
	return s.hasTurn(0, 0)
}

// purgesArchive is tendsArchive, but also true of the writer while no home is a replica.
func (s *Shard) purgesArchive() bool {
	if s.IsHome() {
		return s.tendsArchive()
	}
	return s.Info().Open().Writer().Node == s.all.ID() && len(s.replicasInLine()) == 0
}

func (s *Shard) beginArchiveJob() {
	s.archiver.busy = true
	s.all.archiver.jobs++
}

// endArchiveJob waits, after a failure, for about as long as jobs have been failing.
func (s *Shard) endArchiveJob(err error) {
	h, a, now := s.all, &s.archiver, s.all.Now()
	if a.failure == nil {
		a.failingSince = now
	}
	if a.failure = err; err != nil {
		h.archiver.failedJobs++
		a.retryAt = now + min(max(now-a.failingSince, timing.ArchiveRetry), timing.LongestArchiveRetry)
	}
	a.busy = false
	h.archiver.jobs--
}

// runArchiveJob is runAnywhere for work that must not be done in the wrong bucket.
func (s *Shard) runArchiveJob(of ArchivedShard, work func(Archive, ArchivedShard) error, finish func(error) error) {
	place := s.all.place()
	s.runAnywhere(of, func(a Archive, of ArchivedShard) error {
		if err := a.Enter(place); err != nil {
			return err
		}
		return work(a, of)
	}, finish)
}

// errJobGoesOn is returned by a finish that has begun another step of its job, which will end it.
var errJobGoesOn = errors.New("the job goes on")

// runAnywhere gives the error of work to finish, which returns it unless it has dealt with it.
func (s *Shard) runAnywhere(of ArchivedShard, work func(Archive, ArchivedShard) error, finish func(error) error) {
	h := s.all
	s.beginArchiveJob()
	var err error
	h.Archive.Go(func() { err = work(h.Archive, of) }, func() {
		if err = finish(err); !errors.Is(err, errJobGoesOn) {
			s.endArchiveJob(err)
		}
		h.startArchiveJobs(h.Now())
	})
}

func (s *Shard) takeStep(step shardmap.ArchiveStep) {
	step.Shard = s.ID
	s.archiver.step, s.all.archiver.proposeAt = &step, 0
}

func (s *Shard) volumesToMirror() []shardmap.Volume {
	if s.keeps() || s.replica.Progress().IsReplica {
		return s.Info().Archive.Volumes
	}
	return nil
}

func (s *Shard) mirror() {
	of := s.archived()
	of.Volumes = s.volumesToMirror()
	s.runAnywhere(of, Archive.Mirror, func(err error) error {
		if err = s.noteDamage(err); err == nil {
			s.archiver.mirrored = of.Volumes
		}
		return err
	})
}

func (s *Shard) readBack(staged shardmap.Volume) {
	s.runArchiveJob(s.archived(), Archive.ReadBack, func(err error) error {
		if _, damaged := errors.AsType[*ArchiveDamage](err); damaged {
			s.all.Count(coverage.UploadRejected)
			s.takeStep(shardmap.ArchiveStep{Reject: &staged})
		} else if err == nil {
			s.takeStep(shardmap.ArchiveStep{Accept: &staged})
		}
		return err
	})
}
