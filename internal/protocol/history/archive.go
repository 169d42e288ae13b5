package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An Archive keeps committed records in a bucket. shardmap/archive.go has the rules, and package archive the objects.
// Every method but Go may wait for the bucket, and so is called only from the work that is given to Go.
type Archive interface {
	// Go runs work outside any turn, and then done in one.
	Go(work, done func())
	// Read answers a query whose range is archived, whatever its epochs. Unless it fails, the page covers at least one offset.
	Read(of ArchivedShard, q record.Query) (record.Page, error)
	// RulesOut reports whether this node's copies of the indexes show that nothing matches such a query. It never waits for the bucket.
	RulesOut(of ArchivedShard, q record.Query) bool
	// Streams and Sizes are those of disk.History, for a range that is archived. Streams gives a page for each volume.
	Streams(of ArchivedShard, q disk.StreamQuery) ([]*peer.StreamNames, error)
	Sizes(of ArchivedShard, q disk.StreamQuery) ([]uint64, error)
	// Purge makes a volume again without some of the records that are removed. It returns nil if none has any.
	Purge(of ArchivedShard, removal *record.Removal) (*shardmap.Volume, error)
	// Extend uploads all the records of a range that follows the archived ones.
	Extend(of ArchivedShard, span record.Range, pages [][]record.Entry) (shardmap.Volume, error)
	// Mend makes a volume again from the sound packs in the bucket, up to the first gap that the disks can fill.
	Mend(of ArchivedShard, damaged shardmap.Volume) (shardmap.Volume, error)
	// Refill makes a volume again with the first of some records, which are in order, in place of their stubs and holes.
	// It returns nil if they are no longer archived.
	Refill(of ArchivedShard, entries []record.Entry) (*shardmap.Volume, error)
	// ReadBack checks every byte that the staged volume has added to the bucket.
	ReadBack(of ArchivedShard) error
	// Enter comes before each job that writes to the bucket or judges it. It fails if that is the wrong one.
	Enter(Place) error
	// MarkSeen leaves word in the bucket that this node sees it, unless it is the wrong one.
	MarkSeen(Place) error
	// VoidMarkers has every restore ignore the final markers of a shardmap.Finish. It reports whether another node has done so in this bucket.
	VoidMarkers(p Place, finish uint64) (shared bool, _ error)
	// Voided returns how many nodes have done so for each of a cluster's.
	Voided(cluster uint64) (map[uint64]int, error)
	// Confirm reads the first packs that end within a range, whole, from a bucket that all
	// the witnesses have seen. It returns how far they are sound, even if it also fails.
	Confirm(of ArchivedShard, span record.Range, witnesses []shardmap.Member) (record.Offset, error)
	// Collect deletes the objects that nobody will need again, a pack only after some time in the trash, and looks for damage. It reads the suspect packs whole.
	Collect(of ArchivedShard, suspects []shardmap.Object) (Collected, error)
	// Scrub reads the first of the packs that are due between two times, each being
	// due once in a period. It returns those that are damaged and how far it came, even if it also fails.
	Scrub(of ArchivedShard, from, to time.Time, period time.Duration) (damaged []shardmap.Object, reached time.Time, _ error)
	// SaveSnapshot uploads one, with what a restore needs of the shard's checkpoint, which may be nil.
	// It returns how far that has come, or fails with ErrNoState.
	SaveSnapshot(of ArchivedShard, s Snapshot, checkpoint []byte) (next record.Offset, _ error)
	// Highest returns the highest offset that any of the shard's objects reaches, in whatever era or history.
	Highest(of ArchivedShard) (record.Offset, error)
	// Mirror keeps the volumes' indexes, and no others, on this node. It can then tell without the bucket that a stream is not in it.
	Mirror(of ArchivedShard) error
}

// An ArchivedShard is what one version of the map says of a shard's archive.
type ArchivedShard struct {
	shardmap.Archive
	Eras    shardmap.Eras
	Cluster uint64
	Shard   record.ShardID
	// Node is this one.
	Node shardmap.NodeID
	// Floor is where the records begin that are still wanted. All events below Horizon have expired.
	Floor, Horizon record.Offset
	// End is the first offset that has yet to be archived.
	End     record.Offset
	History uint64
	// Unnoticed is set while an original, of which this may be a copy, may have yet to find its objects.
	Unnoticed bool
	// Lost and Fork are as in the map.
	Lost record.Ranges
	Fork shardmap.Fork
	// All has every shard of the cluster, for a collection.
	All []ArchivedShard
	// Now is the time of day of a collection, and TrashTime how long that keeps a pack which is garbage.
	Now       time.Time
	TrashTime time.Duration
}

// Collected is what a collection has found.
type Collected struct {
	// Found is an object that may be an unknown copy's. Nothing else was done then.
	Found *shardmap.Object
	// Others has the eras in which other histories have left objects, unless the archive is held anyway.
	Others []shardmap.EraID
	// Unsettled says that the archive stays held, since some shard may yet turn out to have lost its state.
	Unsettled bool
	Damage    *ArchiveDamage
	// Suspects has those that are still damaged.
	Suspects []shardmap.Object
	// Undeleted is the first failure to delete an object.
	Undeleted error
}

// An ArchiveDamage says that the bucket has answered, and that an object is missing or is not as it was written.
// Any other error of an Archive says nothing about the objects.
type ArchiveDamage struct {
	Name string
	// Volume is the one that names the object, if a job has found the damage.
	Volume shardmap.Volume
	Object shardmap.Object
	// InIndex is set if the object is an index, which can be made again from the packs.
	InIndex bool
	// HasSpare is set if the bucket has another pack with its first records, which is sound.
	HasSpare bool
	Cause    error
}

func (e *ArchiveDamage) Error() string { return fmt.Sprintf("object %s: %v", e.Name, e.Cause) }

// ArchiveConfig is how a node uses the archive.
type ArchiveConfig struct {
	// Archive is nil if the node has none.
	Archive Archive
	// Local is as in shardmap.ArchiveFlags.
	Local time.Duration
	// PackAfter is the longest that the disk waits to pack a record.
	PackAfter time.Duration
	// ScrubPeriod is how often each archived pack is read.
	ScrubPeriod time.Duration
	// TimeOfDay dates an era, and paces the scrub.
	TimeOfDay func() time.Time
}

// maxArchiveReads bounds the goroutines and the memory that a bucket can tie up by not answering. Other reads wait their turn.
const maxArchiveReads = 256

// ErrArchive is in the error of a read that the archive has failed.
var ErrArchive = errors.New("the records are in the archive, which can't be read")

var (
	errNoArchive   = errors.New("this node was started without --archive")
	errArchiveSlow = fmt.Errorf("it has not answered in %v", timing.ArchiveReadTimeout)
)

// An archiveRead is under way, or waits to start. done is nil once it has been given up.
type archiveRead struct {
	began time.Duration
	work  func() error
	done  func(error)
}

func (s *Shard) archived() ArchivedShard {
	return ArchivedShard{
		Archive: s.Info().Archive, Eras: s.all.Map.Eras, Cluster: s.all.Map.Cluster, Shard: s.ID,
		Node: s.all.ID(), End: s.archivedEnd(), Floor: s.Info().ArchiveFloor(), Horizon: s.Info().Horizon, History: s.all.Map.History(),
		Lost: s.Info().Lost, Fork: s.Info().Fork,
	}
}

// readEvicted is readArchive, but a stream that has no evicted records doesn't wait behind the reads of a bucket that hangs.
func (s *Shard) readEvicted(q record.Query, done func(record.Page, error)) {
	archive, of, absent := s.all.Archive, s.archived(), false
	if archive == nil || q.Filter.Class == record.All {
		s.readArchive(q, done)
		return
	}
	archive.Go(func() { absent = archive.RulesOut(of, q) }, func() {
		switch {
		case absent:
			done(record.Page{Next: q.End()}, nil)
		case q.Urgent && s.all.archiver.hangs():
			done(record.Page{Next: q.Start()}, s.all.noteFailedRead(errArchiveSlow))
		default:
			s.readArchive(q, done)
		}
	})
}

// hangs reports whether a read that was given up is still waiting, and none has succeeded since it began.
func (a *archiver) hangs() bool {
	return slices.ContainsFunc(a.reads, func(read *archiveRead) bool { return read.done == nil && read.began >= a.readSucceededAt })
}

func (h *History) noteFailedRead(cause error) error {
	a := &h.archiver
	a.failedReads++
	a.readFailure, a.readFailedAt = fmt.Errorf("%w: %w", ErrArchive, cause), h.Now()
	return a.readFailure
}

// readArchive answers q from the archive. A failure always counts as Unavailable: an object
// that is missing or damaged may be put back, or be so only as this node sees the bucket.
func (s *Shard) readArchive(q record.Query, done func(record.Page, error)) {
	var page record.Page
	s.askArchive(func(a Archive, of ArchivedShard) (err error) {
		page, err = a.Read(of, q)
		return err
	}, func(err error) {
		if err != nil {
			done(record.Page{Next: q.Start()}, err)
			return
		}
		s.all.Count(coverage.ReadFromArchive)
		done(page, nil)
	})
}

// askArchive runs work for a reader. If done gets an error, work may still be running.
func (s *Shard) askArchive(work func(Archive, ArchivedShard) error, done func(error)) {
	h, of := s.all, s.archived()
	read := &archiveRead{began: h.Now(), done: func(err error) {
		if err != nil {
			err = h.noteFailedRead(err)
		}
		done(err)
	}}
	if h.Archive == nil {
		read.done(errNoArchive)
		return
	}
	read.work = func() error { return work(h.Archive, of) }
	h.archiver.waitingReads = append(h.archiver.waitingReads, read)
	h.startArchiveReads()
}

func (h *History) startArchiveReads() {
	for a := &h.archiver; len(a.waitingReads) > 0 && len(a.reads) < maxArchiveReads; {
		read := a.waitingReads[0]
		a.waitingReads, a.reads = a.waitingReads[1:], append(a.reads, read)
		var err error
		h.Archive.Go(func() { err = read.work() }, func() {
			a.reads = slices.DeleteFunc(a.reads, func(other *archiveRead) bool { return other == read })
			if now := h.Now(); err == nil {
				a.readSucceededAt = now
			} else if now-read.began > timing.ArchiveReadTimeout && !a.hangs() {
				// One read goes on waiting for as long as the bucket hangs, so that no write has to find that out again.
				a.waitingReads = append(a.waitingReads, &archiveRead{began: now, work: read.work})
			}
			if h.startArchiveReads(); read.done != nil {
				read.done(err)
			}
		})
	}
}

func (h *History) expireArchiveReads(now time.Duration) {
	a := &h.archiver
	isLate := func(read *archiveRead) bool { return now-read.began > timing.ArchiveReadTimeout }
	all := slices.Concat(a.reads, a.waitingReads)
	a.waitingReads = slices.DeleteFunc(a.waitingReads, isLate)
	for _, read := range all {
		if done := read.done; done != nil && isLate(read) {
			read.done = nil
			done(errArchiveSlow)
		}
	}
}

// fetchArchived answers a fetch that no peer could, and reports whether the archive has its first record.
func (s *Shard) fetchArchived(q record.Query, done func(peer.Fetched, error)) bool {
	archived, first := s.Info().Archived(), q.First()
	epoch, span, known := s.locate(first)
	if first < archived.From || first >= archived.To || !known || epoch != q.Epoch {
		return false
	}
	q.Range = q.Range.Within(span).Within(archived)
	s.readArchive(q, func(page record.Page, err error) { done(peer.Fetched{Page: page}, err) })
	return true
}

// anyEpoch is that of a step which the archive answers. No record is in epoch 0.
const anyEpoch record.Epoch = 0

// locateStep is locate for a read, to which all that the disks have given up is one segment.
func (s *Shard) locateStep(offset record.Offset) (record.Epoch, record.Range, bool) {
	info := s.Info()
	if offset < info.Archive.Evicted {
		return anyEpoch, record.Range{From: info.ArchiveFloor(), To: info.Archive.Evicted}, true
	}
	epoch, span, known := s.locate(offset)
	span.From = max(span.From, info.Archive.Evicted)
	return epoch, span, known
}
