// Package storage keeps a node's data in files. Store is the real disk.Disk.
//
// A data directory holds:
//
//	tideline.lock           held while a Store is open
//	sync-test               a block that is written only to time an idle disk
//	read-test               there for a moment, to tell a damaged file from a device that fails
//	identity.0, identity.1  format version, node id and cluster id, twice
//	cluster-ID              an empty file that says whose data this is, should both be lost
//	scrubbed                when each log file was last checked (scrubtimes.go)
//	refilled                which shards have been searched for the stubs of a lost history (refill.go)
//	sound                   absent while the disk has damage that is not mended
//	unread-*                stands for a file that has lost records, unless it reads whole again (unread.go)
//	log/N-SALT.log          records of all shards; N orders the files by their records' age
//	log/N-SALT.idx          the sidecar: the index of a closed log file
//	log/N-SALT.free.tmp     a spare: a log file that waits to be used again (recycle.go)
//	log/marker, log-has-marker
//	                        show that log/ has not been emptied (marker.go)
//	packs/N/ID-SHARD-T.pack older records of one shard, sorted by stream (packs.go)
//	packs/gone-*            a pack that was deleted without room for a manifest (packgone.go)
//	packs/tables/           for each shard, which packs may have each stream (packindex.go)
//	manifest                the list of packs and tables (manifest.go)
//	checkpoints/SHARD.ckpt  each shard's checkpoint, and perhaps a spare (checkpoint.go)
//	raft/                   the epoch store's Raft items, in Pebble
//	log.spare/, packs.spare/, packs/tables.spare/, checkpoints.spare/
//	                        in use while the usual one can't be listed (sparedir.go)
//	successor/              the data directory of a new member, if the old one's files
//	                        could not be set aside (orphans.go)
//	ballast                 space to give back when the disk fills
//
// It is a disk.WAL in append.go, a History in history.go, Checkpoints in checkpoint.go, a RaftStore in
// raft.go and identity.go, a Health in health.go and scrub.go, and a Note in proof.go.
//
// The node's own calls only queue work and read small tables. One goroutine writes
// the log (append.go) and publishes what it has synced in the catalog (catalog.go).
// Another writes the old records that repair copies, to files of their own (age.go).
// A pool of readers finds records in the catalog (read.go), and copies them out of a
// mapping if the file is in demand (mapping.go). A janitor saves sidecars, deletes
// or recycles files and watches free space (janitor.go, recycle.go, excess.go, space.go). A packer moves older records
// out of the log (packs.go). Checkpoints and Raft items have goroutines of their own, so
// neither waits for the log. Packages logfile and pack have the formats.
//
// Damage to the log has one cure, whether Open, a read, the scrub or the check
// after a start (startcheck.go) finds it:
// scan the file again, and let the batches that still check out be its index
// (reindex, in log.go). What is lost thereby leaves Held, and the node copies it
// from a peer like anything else that it lacks. Nothing is mended in place, and
// a restart never appends to an old file. That there was damage is remembered
// until the node has made up for it (damage.go), and meanwhile the file is tried
// again (reread.go).
//
// A write or sync that fails stops the Store for good. The kernel may have
// dropped the dirty pages, so a second sync that succeeded would prove nothing.
// For the same reason, the next Open believes only the device (device.go), and what was
// not synced is cut off (unsynced.go). A lack of room or of descriptors is no such failure:
// the call waits (room.go, descriptors.go).
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/stall"
)

// Options configures a Store. Dir, Post and Fail are required.
type Options struct {
	Dir string
	// FS is the file system, or nil for the real one.
	FS vfs.FS
	// NoteDir is a tmpfs for the note that proves the directory current after a crash, or "" for none.
	NoteDir string
	// MaxBytes is the size of the log and the packs above which Usage has an Excess, or 0.
	MaxBytes uint64
	// PackAfter is the longest that a record waits to be packed, or 0 for DefaultPackAfter.
	PackAfter time.Duration
	Log       *slog.Logger
	// Stalls, if set, is told of slow syncs.
	Stalls *stall.Log
	// Stamps, if set, is told as each batch of new records begins, and once it is synced.
	Stamps stamp.Sink
	// Post runs a callback in a turn of the node, in order of call. It is called
	// from any goroutine, and must not wait for a caller that is in Close or
	// RenewIdentity.
	Post func(func())
	// Fail is called once, from any goroutine, when a write or sync has failed.
	// No write is begun or confirmed afterwards, and the node must stop.
	Fail func(error)
}

// tuning holds the sizes and times that tests shrink.
type tuning struct {
	fileBytes int64
	// Up to mostSpares files wait to be used again, each for up to spareFor.
	mostSpares int
	spareFor   time.Duration
	// gatherBytes is how much a rewrite reads before it takes no more files.
	gatherBytes int64
	// minFileAge keeps Drop from cutting the log into tiny files.
	minFileAge time.Duration
	// tick paces the janitor, and bounds the wait of a run that no Sync follows.
	tick time.Duration
	// filesPerTick is how many files the janitor looks at in a tick, on average, or 0 for all.
	filesPerTick int
	// The scrub begins scrubDelay after a start, and reads a file at most once in scrubRest.
	scrubDelay, scrubRest time.Duration
	// startCheckBytes is how much of the newest log each start checks.
	startCheckBytes int64
	// A span that takes slowSpan to search was probably not in the page cache.
	slowSpan time.Duration
	// A search says how far it has got after longestSearch.
	longestSearch time.Duration
	// A record is packed within packAfter, or never if that is 0. It is packed sooner if packAtBytes are waiting.
	packAfter   time.Duration
	packAtBytes int64
	// A closed file stays in the log for keepInLog first.
	keepInLog time.Duration
	// The packer takes about passBytes of the log at a time, and ends a pack at packBytes.
	passBytes, packBytes int64
	// A table below smallTableBytes is always merged with the next.
	smallTableBytes int64
	// A file that has had mapAfter reads is mapped, for up to mapFor.
	mapAfter int64
	mapFor   time.Duration
}

var defaultTuning = tuning{
	fileBytes:  64 << 20,
	minFileAge: 10 * time.Second,
	tick:       200 * time.Millisecond,
	scrubDelay: 2 * time.Second,
	scrubRest:  30 * time.Second,
	slowSpan:   60 * time.Microsecond,
	mapAfter:   2000,
	mapFor:     4 * time.Second,

	longestSearch: 20 * time.Millisecond,
	filesPerTick:  1000,
	gatherBytes:   256 << 20,

	startCheckBytes: 256 << 20,

	mostSpares: 20, // The most that a pass frees.
	spareFor:   DefaultPackAfter,

	packAfter:       DefaultPackAfter,
	packAtBytes:     1 << 30,
	keepInLog:       5 * time.Second,
	passBytes:       1 << 30,
	packBytes:       16 << 20,
	smallTableBytes: 64 << 10,
}

// A Store is an open data directory. Besides the methods of disk.Disk, which
// are for the node's turns, it has Stats, which any goroutine may call.
type Store struct {
	*env
	lock               io.Closer
	lockedDir, noteDir string
	identity           *identity
	records            *recordLog
	checkpoints        *checkpoints
	raft               *raftLog
	raftAtOpen         [][]byte
	refilledAtOpen     []byte

	appender                                     *appender
	readers, checkpointers, metadata, backfiller *pool
	packAdders, listers, measurers               *pool
	logStreams                                   logStreams
	scrub                                        scrubState
	janitorWake                                  signal
	background                                   sync.WaitGroup
	// purgesAsked counts the times that a Removal's Purged has risen, and purgesDone those that Usage has followed.
	purgesAsked, purgesDone atomic.Uint64
	closeOnce               sync.Once
}

var _ disk.Disk = (*Store)(nil)

// Open opens the data directory, making it if need be. It refuses one that is in
// use, isn't Tideline's, or has an unknown format. Damage is not an error, and nor
// is a full disk, unless the directory is new.
func Open(o Options) (*Store, error) { return open(o, defaultTuning) }

func open(o Options, t tuning) (*Store, error) {
	if o.MaxBytes > 0 {
		// The log shrinks by whole files, so the limit must hold many.
		t.fileBytes = int64(min(uint64(t.fileBytes), max(o.MaxBytes/16, 64<<10)))
		t.passBytes = int64(min(uint64(t.passBytes), max(o.MaxBytes/16, 64<<10)))
	}
	t.packAfter = cmp.Or(o.PackAfter, t.packAfter)
	t.spareFor = cmp.Or(o.PackAfter, t.spareFor)
	s := &Store{lockedDir: o.Dir, noteDir: o.NoteDir, janitorWake: newSignal(), env: &env{
		dir:      directory{privateFS{cmp.Or(o.FS, vfs.Default)}, o.Dir},
		logger:   cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		stalls:   o.Stalls,
		stamps:   o.Stamps,
		tuning:   t,
		maxBytes: o.MaxBytes,
		post:     o.Post,
		onFail:   o.Fail,
		closing:  make(chan struct{}),
	}}
	s.space = newSpace(s.dir, s.logger, s.pauseForRoom)
	waiting := &descriptorFS{FS: s.dir.fs, env: s.env, closeSpare: s.closeSpareFiles}
	s.patientFS = ballastFS{FS: waiting, space: s.space, patient: true}
	s.dir.fs = ballastFS{FS: waiting, space: s.space}

	s.note.prepare()
	var err error
	if s.lock, err = s.dir.claim(); err != nil {
		return nil, err
	}
	s.hasFileTimes = s.dir.isReal()
	s.space.poll() // What load writes depends on whether the disk is full.
	if err := s.load(); err != nil {
		s.lock.Close()
		return nil, fmt.Errorf("open data directory %s: %w", o.Dir, err)
	}
	s.openNote()
	s.measure()
	scrubber := s.newScrubber()
	s.running.Store(true)
	s.appender = startAppender(s.records, s.janitorWake)
	s.readers = startPool(min(max(runtime.GOMAXPROCS(0), 4), maxReaders))
	s.checkpointers = startPool(4)
	s.metadata = startPool(1)
	s.backfiller = startPool(1)
	s.packAdders = startPool(3)
	s.listers = startPool(2)
	s.measurers = startPool(1)
	s.doubtPacks()
	s.background.Go(s.runJanitor)
	s.background.Go(s.runStartCheck)
	s.background.Go(scrubber.run)
	s.background.Go(s.runRereader)
	s.background.Go(s.records.packs.runIndexer)
	s.background.Go(s.records.packs.runKeeper)
	if s.packAfter > 0 {
		s.background.Go(s.runPacker)
		s.background.Go(s.runPurger)
	}
	return s, nil
}

func (s *Store) closeSpareFiles() {
	if s.records != nil { // Otherwise Open has yet to get that far.
		s.records.handles.close()
	}
}

func (s *Store) load() (err error) {
	if s.dir, s.earlier, err = s.dir.inUse(); err != nil {
		return err
	}
	if err := s.loadSoundness(); err != nil {
		return err
	}
	if s.identity, err = openIdentity(s.env); err != nil {
		return err
	}
	s.lastNote = s.readLastNote()
	if s.Identity().Cluster != 0 {
		if err := s.checkLogDirectory(); err != nil {
			return err
		}
	}
	if s.records, err = openLog(s.env); err != nil {
		return err
	}
	if s.records.dir.path == s.dir.join(logDir) { // Otherwise it can't be listed, and is left alone.
		if err := s.markLogDirectory(); err != nil {
			return err
		}
	}
	if err := s.records.reclaim(s.Identity().Cluster); err != nil {
		return err
	}
	if s.checkpoints, err = openCheckpoints(s.env); err != nil {
		return err
	}
	if s.raft, err = openRaftLog(s.env); err != nil {
		return err
	}
	s.raftAtOpen, s.refilledAtOpen = s.raft.snapshot(), s.loadRefilled()
	return nil
}

// Close syncs the runs that are queued and releases the directory. Other work
// that has not begun is abandoned, and no more callbacks are posted. It returns
// the failure that stopped the Store, if there was one.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		close(s.closing)
		s.appender.wait()
		s.readers.stop()
		s.checkpointers.stop()
		s.metadata.stop()
		s.backfiller.stop()
		s.packAdders.stop()
		s.listers.stop()
		s.measurers.stop()
		s.background.Wait()
		s.records.close()
		err = ignoreGaveUp(s.raft.db.close())
		s.note.close()
		err = errors.Join(err, s.lock.Close())
	})
	return cmp.Or(s.failure(), err)
}

// write runs op on p, and posts done if it succeeds.
func (s *Store) write(p *pool, done func(), op func() error) {
	p.submit(func() {
		if s.attempt(op) == nil {
			s.deliver(done)
		}
	})
}
