package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/record"
)

// After a crash of the process, the note (note.go) proves that the directory is current. It has
//
//   - how far each log file, the packs, each checkpoint and the Raft log are synced. A number is raised after
//     the sync and before anyone is told, and is lowered or deleted before the disk loses anything.
//     So the directory always has at least what the note lists, and an old copy, whole or in part, has less;
//   - the directory's place: this run of the kernel, this mount of the file system, and the lock file's
//     inode and change time. Each Open ends by moving that time, and no program can set it. So no copy is believed,
//     however recent, and nor is a directory that another process has opened since, with or without this note.
//
// Open takes over the noted boots and term only if both match, and it finds no damage. Damage, a new identity
// and Close void the note, but Close leaves one that it has taken over, as a crash would.
// A failed write leaves only how far the files are synced (unsynced.go).

const (
	notePrefix = "tideline-note-"
	// maxNotedBoots bounds the note in a crash loop.
	maxNotedBoots = 1024
	// staleNoteAge is how long the note of a node that doesn't come back takes up memory.
	staleNoteAge = 24 * time.Hour

	noNoteWarning = "this node can't keep the note that proves its disk current: after a crash it will wait for absent nodes, as after a power cut"
)

var (
	termKey        = noteKey{kind: termSlot}
	nextPackKey    = noteKey{kind: packSlot}
	syncedRaftKey  = noteKey{kind: raftSlot}
	pendingRaftKey = noteKey{kind: raftSlot, a: 1}
)

func bootKey(boot uint64) noteKey { return noteKey{kind: bootSlot, a: boot} }
func fileKey(id fileID) noteKey   { return noteKey{fileSlot, id.number, id.salt} }
func checkpointKey(shard record.ShardID) noteKey {
	return noteKey{kind: checkpointSlot, a: uint64(shard)}
}

// DefaultNoteDir returns the directory for notes that systemd has made for the service, if it has, or else /dev/shm.
func DefaultNoteDir() string {
	if dir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":"); dir != "" {
		return dir
	}
	return "/dev/shm"
}

// A place is where a data directory is, and when it was last opened.
type place struct {
	mount string
	lock  unix.Stat_t
}

func placeOf(dir string) (p place, err error) {
	if err = unix.Stat(filepath.Join(dir, lockName), &p.lock); err == nil {
		p.mount, err = mountOf(&p.lock)
	}
	return p, err
}

func (p place) keyOf(kind noteKind, when any) noteKey {
	sum := sha256.Sum256(fmt.Append(nil, p.mount, p.lock.Dev, p.lock.Ino, when))
	return noteKey{kind, le.Uint64(sum[:]), le.Uint64(sum[8:])}
}

func (p place) key() noteKey { return p.keyOf(placeSlot, p.lock.Ctim) }

// nextKey is for a lock file that has been given a modification time. Unlike its change time, that is known beforehand.
func (p place) nextKey(modified int64) noteKey { return p.keyOf(nextPlaceSlot, modified) }

func (s *Store) notePath() string {
	return filepath.Join(s.noteDir, fmt.Sprintf("%s%016x", notePrefix, s.Identity().Node))
}

// readLastNote returns the note of the last process that opened the directory, or nil.
func (s *Store) readLastNote() noteValues {
	here, err := placeOf(s.lockedDir)
	if err != nil || s.noteDir == "" || !s.hasFileTimes {
		return nil
	}
	last := readIdleNote(s.notePath())
	_, samePlace := last[here.key()]
	if _, moved := last[here.nextKey(here.lock.Mtim.Nano())]; !samePlace && !moved {
		return nil
	}
	return last
}

// openNote ends Open. The last note holds until the new one does, so the process may die at any
// moment. Without a note the node only waits longer after a crash, so nothing here is an error.
func (s *Store) openNote() {
	last, now := s.lastNote, time.Now()
	s.lastNote = nil
	before, err := placeOf(s.lockedDir)
	var file *os.File
	if s.noteDir != "" && s.hasFileTimes && s.Damage() == 0 {
		if err == nil {
			file, err = createNote(s.notePath() + tempSuffix)
		}
		if err != nil {
			s.logger.Warn(noNoteWarning, "error", err)
		}
	}
	if file != nil {
		values := s.syncedValues()
		values.takeProofFrom(last, s.logger)
		values[before.key()], values[before.nextKey(now.UnixNano())] = 0, 0
		s.note.begin(file, s.notePath(), values, s.logger)
		removeStaleNotes(s.noteDir)
	}
	if !s.note.isAt(s.notePath()) {
		if s.note.void(); s.noteDir != "" {
			_ = os.Remove(s.notePath()) // If it stays, it is about to lose the directory's place.
		}
	}
	if !s.hasFileTimes {
		return
	}
	moveErr := moveTimes(filepath.Join(s.lockedDir, lockName), now)
	after, err := placeOf(s.lockedDir)
	if err != nil || moveErr != nil {
		s.note.void()
		return
	}
	if s.note.set(after.key(), 0); after.key() != before.key() {
		s.note.delete(before.key())
	}
	s.note.delete(before.nextKey(now.UnixNano()))
}

// moveTimes gives a file a modification time. Only its owner may choose that, but anyone who may write it can move it.
func moveTimes(path string, to time.Time) error {
	err := os.Chtimes(path, time.Time{}, to)
	if err != nil {
		_ = unix.Utimes(path, nil)
	}
	return err
}

// takeProofFrom adds the boots and the term of the last note, if the directory has all that it lists.
func (found noteValues) takeProofFrom(last noteValues, logger *slog.Logger) {
	if last == nil || !found.cover(last) {
		return
	}
	proved := false
	for key, value := range last {
		if key.isProof() {
			found[key], proved = value, true
		}
	}
	if proved {
		logger.Info("the last process crashed, and this machine's note proves that the disk has all that it synced")
	}
}

// syncedValues returns what a note should say of the directory as Open has found it.
func (s *Store) syncedValues() noteValues {
	values := noteValues{syncedRaftKey: s.raft.state(), nextPackKey: uint64(s.records.packs.nextID)}
	for _, f := range s.records.catalog.list() {
		s.records.catalog.inspect(f, func(c *contents) { values[fileKey(f.fileID)] = uint64(c.End) })
	}
	for shard, info := range s.checkpoints.good {
		values[checkpointKey(shard)] = uint64(info.next)
	}
	return values
}

// cover reports whether a directory has all that an earlier note lists. It may have more, since
// the process may have died between a sync and the change of its note.
func (found noteValues) cover(earlier noteValues) bool {
	for key, value := range earlier {
		if (key.kind == fileSlot || key.kind == checkpointSlot || key.kind == packSlot) && found[key] < value {
			return false
		}
	}
	pending, saving := earlier[pendingRaftKey]
	return found[syncedRaftKey] == earlier[syncedRaftKey] || saving && found[syncedRaftKey] == pending
}

// readIdleNote returns nil for one that another user could have written,
// or whose process still runs, on a copy of the directory.
func readIdleNote(path string) noteValues {
	f, err := openIdleNote(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	values, err := readNote(f)
	if err != nil {
		return nil
	}
	return values
}

func openIdleNote(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var info unix.Stat_t
	err = errors.Join(unix.Fstat(int(f.Fd()), &info), unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	if err == nil && (int(info.Uid) != os.Geteuid() || info.Mode != unix.S_IFREG|fileMode) {
		err = fs.ErrPermission
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// createNote returns an empty file, which is locked for as long as it is open.
func createNote(path string) (*os.File, error) {
	if err := checkInMemory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	_ = os.Remove(path) // A start that was killed may have left one.
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, f.Close(), os.Remove(path))
	}
	return f, nil
}

func removeStaleNotes(dir string) {
	entries, _ := os.ReadDir(dir) // They take only a little memory.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), notePrefix) {
			continue
		}
		if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < staleNoteAge {
			continue
		}
		if f, err := openIdleNote(filepath.Join(dir, entry.Name())); err == nil {
			_ = os.Remove(f.Name())
			f.Close()
		}
	}
}

// NoteBoot implements disk.Note.
func (s *Store) NoteBoot(boot uint64) {
	var count uint64
	boots := s.note.inOrder(bootSlot)
	if len(boots) > 0 {
		count, _ = s.note.get(boots[len(boots)-1])
	}
	if len(boots) >= maxNotedBoots {
		s.note.delete(boots[0])
	}
	s.note.set(bootKey(boot), count+1)
}

// HasAllOf implements disk.Note.
func (s *Store) HasAllOf(boot uint64) bool {
	_, ok := s.note.get(bootKey(boot))
	return ok
}

// NoteTerm implements disk.Note.
func (s *Store) NoteTerm(term uint64) { s.note.set(termKey, term) }

// NotedTerm implements disk.Note.
func (s *Store) NotedTerm() uint64 {
	term, _ := s.note.get(termKey)
	return term
}
