package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// An identity file is:
//
//	"tideline" | format version (4) | node (8) | cluster (8) | checksum (4)
//
// The version covers every file in the directory, and the rules by which the Raft log
// is replayed. All versions begin and end in this way, and the checksum is tested
// first, so that a flipped bit is taken for damage and not for a newer format.
const (
	identityMagic = "tideline"
	formatVersion = 3
	// oldestFormat is the oldest that Open takes. Its files are valid in the present format, so
	// Open only rewrites the identity. It does so before any other write, and the release that
	// made the directory then refuses it, instead of taking newer records for damage.
	oldestFormat = 2
)

// identityNames are the two copies. They are written in this order, so the first
// that is good is the newest.
var identityNames = []string{"identity.0", "identity.1"}

// HasIdentity reports whether the entries of a directory have a copy, sound or not. Open sets all the others aside if they don't.
func HasIdentity(entries []fs.DirEntry) bool {
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return slices.Contains(identityNames, e.Name()) })
}

// A copy with a bad inode can't be written, but may come back when the file system is mended.
// So before the other changes, an empty file with this suffix says that it doesn't count.
const outdatedSuffix = ".outdated"

var errOutdated = fmt.Errorf("it missed a change: %w", logfile.ErrDamaged)

var le = binary.LittleEndian

func encodeIdentity(id disk.Identity) []byte {
	b := le.AppendUint32([]byte(identityMagic), formatVersion)
	return logfile.Seal(le.AppendUint64(le.AppendUint64(b, id.Node), id.Cluster), 0, 0)
}

func decodeIdentity(sealed []byte) (disk.Identity, error) {
	b, _ := logfile.Unseal(sealed, 0)
	b, ok := bytes.CutPrefix(b, []byte(identityMagic))
	if !ok || len(b) < 4 {
		return disk.Identity{}, logfile.ErrDamaged
	}
	if version := le.Uint32(b); version < oldestFormat || version > formatVersion {
		return disk.Identity{}, fmt.Errorf("%w (format %d, not %d to %d)", ErrVersion, version, oldestFormat, formatVersion)
	}
	if len(b) != 20 {
		return disk.Identity{}, logfile.ErrDamaged
	}
	return disk.Identity{Node: le.Uint64(b[4:]), Cluster: le.Uint64(b[12:])}, nil
}

func readIdentity(dir directory, name string) (disk.Identity, error) {
	b, err := dir.readFile(name)
	if err != nil {
		return disk.Identity{}, err
	}
	if _, err := dir.fs.Stat(dir.join(name + outdatedSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return disk.Identity{}, cmp.Or(err, errOutdated)
	}
	return decodeIdentity(b)
}

func writeIdentity(dir directory, name string, id disk.Identity) error {
	if err := dir.replace(name, encodeIdentity(id)); err != nil {
		return err
	}
	if _, err := dir.fs.Stat(dir.join(name + outdatedSuffix)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(dir.remove(name+outdatedSuffix), dir.sync())
}

func newIdentity(cluster uint64) disk.Identity {
	return disk.Identity{Node: max(rand.Uint64(), 1), Cluster: cluster, New: true}
}

// identity keeps the directory's identity.
type identity struct {
	*env
	current atomic.Pointer[disk.Identity]
	writing sync.Mutex
}

// findIdentities returns the good copies, and whether any is damaged.
func findIdentities(e *env) (found []disk.Identity, damaged bool, err error) {
	var unreadable error
	for _, name := range identityNames {
		switch id, err := readIdentity(e.dir, name); {
		case err == nil:
			found = append(found, id)
		case errors.Is(err, ErrVersion):
			return nil, false, err
		case errors.Is(err, fs.ErrNotExist):
		case isDamage(err):
			if err := e.reportDamage(e.dir.join(name), err); err != nil {
				return nil, false, err
			}
			damaged = true
		default:
			unreadable = err
		}
	}
	if len(found) == 0 {
		err = unreadable // It may be only a matter of permissions, which is no reason to start again.
	}
	return found, damaged, err
}

func openIdentity(e *env) (*identity, error) {
	found, damaged, err := findIdentities(e)
	if err == nil && damaged && len(found) == 0 {
		if err = e.dir.testRead(); err == nil {
			found, _, err = findIdentities(e)
		}
	}
	if err != nil {
		return nil, err
	}
	i := &identity{env: e}
	if len(found) == 0 {
		id := newIdentity(0)
		if err := setAsideOrphans(e, orphanSuffix(id)); err != nil {
			return nil, err
		}
		if err := e.dir.syncOwnName(); err != nil {
			return nil, err
		}
		// A new member has been given nothing that it could have lost.
		if err := e.clearDamage(e.sound.finding.Load()); err != nil {
			return nil, err
		}
		return i, i.set(id)
	}
	if !hasPresentFormat(e.dir, found[0]) {
		if err := i.set(found[0]); err != nil {
			return nil, fmt.Errorf("move it to format %d, which takes room for two small files: %w", formatVersion, err)
		}
		return i, nil
	}
	// Writing both again syncs them, and mends a bad copy.
	if !e.space.isFull() && !slices.ContainsFunc(identityNames, e.dir.isBroken) {
		if err := i.set(found[0]); !isNoRoom(err) {
			return i, err
		}
	}
	// A node must be able to start on a full disk, to run retention there. Each copy
	// was synced before it got its name, and the scrub mends a bad one later.
	i.current.Store(&found[0])
	return i, e.dir.sync()
}

// hasPresentFormat reports whether a copy that counts has formatVersion. One is enough, since
// a release refuses a directory if either copy has a format that it doesn't know.
func hasPresentFormat(dir directory, id disk.Identity) bool {
	return slices.ContainsFunc(identityNames, func(name string) bool {
		_, err := readIdentity(dir, name)
		b, _ := dir.readFile(name)
		return err == nil && bytes.Equal(b, encodeIdentity(id))
	})
}

func (i *identity) get() disk.Identity { return *i.current.Load() }

func (i *identity) set(id disk.Identity) error {
	i.writing.Lock()
	defer i.writing.Unlock()
	names, err := i.leaveOutBroken()
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := writeIdentity(i.dir, name, id); err != nil {
			return err
		}
	}
	i.current.Store(&id)
	return i.dir.label(id.Cluster)
}

// leaveOutBroken returns the copies to write. It outdates a broken one only if the other is good.
func (i *identity) leaveOutBroken() ([]string, error) {
	for n, name := range identityNames {
		if !i.dir.isBroken(name) {
			continue
		}
		other := identityNames[1-n]
		if _, err := readIdentity(i.dir, other); err == nil {
			return []string{other}, i.dir.replace(name+outdatedSuffix, nil)
		}
	}
	return identityNames, nil
}

// scrub writes again any copy that is damaged.
func (i *identity) scrub() {
	i.writing.Lock()
	defer i.writing.Unlock()
	for _, name := range identityNames {
		if _, err := readIdentity(i.dir.onDevice(), name); isDamage(err) && !i.dir.isBroken(name) && i.failure() == nil {
			err := i.cureDamage(i.dir.join(name), err, func() error { return writeIdentity(i.dir, name, i.get()) })
			if err != nil && !isNoRoom(err) { // Without room, it waits for the next scrub.
				i.fail(err)
			}
		}
	}
}

// Identity implements disk.RaftStore.
func (s *Store) Identity() disk.Identity { return s.identity.get() }

// SaveCluster implements disk.RaftStore.
func (s *Store) SaveCluster(cluster uint64, done func()) {
	s.write(s.metadata, done, func() error {
		id := s.identity.get()
		id.Cluster = cluster
		if err := s.space.untilRoom(func() error { return s.identity.set(id) }); err != nil {
			return err
		}
		return s.records.reclaim(cluster)
	})
}

// RenewIdentity makes the directory a new member of its cluster: it draws a new
// node id and empties the Raft log. Records and checkpoints stay. It blocks, and
// waits for room like any write, until the Store is closed.
func (s *Store) RenewIdentity() error {
	s.note.void()
	done := make(chan error, 1)
	s.metadata.submit(func() {
		done <- s.attempt(func() error {
			// In this order, a crash can't leave the new member with the old one's votes.
			if err := s.raft.save(nil, true); err != nil {
				return err
			}
			id := newIdentity(s.identity.get().Cluster)
			return s.space.untilRoom(func() error { return s.identity.set(id) })
		})
	})
	s.raftAtOpen = nil
	select {
	case err := <-done:
		return err
	case <-s.closing:
		return errGaveUp
	}
}
