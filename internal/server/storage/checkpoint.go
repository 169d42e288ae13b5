package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A checkpoint file is next (8) | data | checksum (4). The checksum is seeded
// with the shard, so a file under the wrong name doesn't pass.
const checkpointFormat = "%05d.ckpt"

// A shard's file has a spare name. A damaged one is moved there, so that it is found only
// once, but is taken back if it can be read after all. A good one is saved
// there while the usual name is broken.
const spareSuffix = ".spare"

// A retired file is never read again, and is left for an operator to delete.
const retiredSuffix = ".given-up"

func checkpointName(shard record.ShardID) string { return fmt.Sprintf(checkpointFormat, shard) }

func parseCheckpointName(name string) (shard record.ShardID, ok bool) {
	_, err := fmt.Sscanf(name, "%d.ckpt", &shard)
	return shard, err == nil && name == checkpointName(shard)
}

func encodeCheckpoint(shard record.ShardID, next record.Offset, data []byte) []byte {
	b := le.AppendUint64(pages.Grow(nil, len(data)+12), uint64(next))
	return logfile.Seal(append(b, data...), 0, uint32(shard))
}

func decodeCheckpoint(shard record.ShardID, sealed []byte) (next record.Offset, data []byte, err error) {
	b, ok := logfile.Unseal(sealed, uint32(shard))
	if !ok || len(b) < 8 {
		return 0, nil, logfile.ErrDamaged
	}
	return record.Offset(le.Uint64(b)), b[8:], nil
}

func readCheckpoint(dir directory, name string, shard record.ShardID) (next record.Offset, data []byte, err error) {
	b, err := dir.readFile(name)
	if err != nil {
		return 0, nil, err
	}
	return decodeCheckpoint(shard, b)
}

// checkpoints keeps a file for each shard that has a checkpoint.
type checkpoints struct {
	*env
	dir directory
	// files serializes the use of a shard's file, so that a load never sees a
	// checkpoint whose name is not yet synced. Shards share these locks.
	files [64]sync.Mutex
	// reading has when the read under each of those began, or nil. For a write it has when that becomes overdue.
	reading [64]atomic.Pointer[time.Time]

	mu   sync.Mutex
	good map[record.ShardID]checkpointInfo
}

type checkpointInfo struct {
	name string
	next record.Offset
	size int
}

func openCheckpoints(e *env) (*checkpoints, error) {
	dir, err := e.chooseDirectory(checkpointsDir)
	if err != nil {
		return nil, err
	}
	c := &checkpoints{env: e, dir: dir, good: make(map[record.ShardID]checkpointInfo)}
	names, err := c.dir.prepare()
	if err != nil {
		return nil, err
	}
	spares := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, spareSuffix) })
	usual := slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, spareSuffix) })
	if err := inParallel(usual, c.takeUp); err != nil {
		return nil, err
	}
	if err := inParallel(spares, c.takeUp); err != nil {
		return nil, err
	}
	return c, e.emptySpare(dir, c.reclaimFrom)
}

// reclaimFrom saves the newer checkpoints of a spare directory, and then removes that.
func (c *checkpoints) reclaimFrom(spare directory) error {
	names, err := spare.fs.List(spare.path)
	complete := err == nil
	for _, name := range names {
		shard, ok := parseCheckpointName(strings.TrimSuffix(name, spareSuffix))
		if !ok {
			continue
		}
		next, data, err := readCheckpoint(spare, name, shard)
		if known, ok := c.info(shard); err == nil && (!ok || next >= known.next) {
			if err = c.save(shard, next, data); err != nil && !isNoRoom(err) {
				return err
			}
		}
		complete = complete && err == nil
	}
	if complete {
		_ = spare.fs.RemoveAll(spare.path) // If it stays, that counts as damage.
	}
	return nil
}

// takeUp reads a file that Open found, and remembers it unless its shard has a better one.
func (c *checkpoints) takeUp(name string) error {
	usual, spare := strings.CutSuffix(name, spareSuffix)
	shard, ok := parseCheckpointName(usual)
	if !ok {
		return nil
	}
	if _, err := c.dir.syncFile(name); err != nil {
		return err
	}
	next, data, err := readCheckpoint(c.dir, name, shard)
	switch known, ok := c.info(shard); {
	case err == nil && (!ok || next > known.next):
		c.remember(shard, checkpointInfo{name, next, len(data)})
	case !isDamage(err):
		return err
	case !spare:
		return c.setAside(shard, name, err)
	}
	return nil
}

// setAside forgets a checkpoint that can't be read, so that the node saves another.
func (c *checkpoints) setAside(shard record.ShardID, name string, why error) error {
	if err := c.checkDevice(why); err != nil {
		return err
	}
	return c.cureDamage(c.dir.join(name), why, func() error {
		c.mu.Lock()
		delete(c.good, shard)
		c.mu.Unlock()
		// A spare that is there already may be the newer one, and good.
		if name == checkpointName(shard) && c.dir.sub(name+spareSuffix).isMissing() {
			// If this fails, the damage is only found again.
			_ = c.dir.fs.Rename(c.dir.join(name), c.dir.join(name+spareSuffix))
			return c.dir.sync()
		}
		return nil
	})
}

func (c *checkpoints) fileLock(shard record.ShardID) *sync.Mutex {
	return &c.files[int(shard)%len(c.files)]
}

// lockToWrite takes a shard's file, and times its use as a read's, since loads wait behind it. A file is
// written and synced whole, so it is first allowed as long for each piece as a read of one may take.
func (c *checkpoints) lockToWrite(shard record.ShardID, size int) (unlock func()) {
	c.fileLock(shard).Lock()
	began := &c.reading[int(shard)%len(c.reading)]
	began.Store(new(time.Now().Add(time.Duration(size/directBytes) * timing.ReadStuckAfter)))
	return func() {
		began.Store(nil)
		c.fileLock(shard).Unlock()
	}
}

func (c *checkpoints) save(shard record.ShardID, next record.Offset, data []byte) error {
	defer c.lockToWrite(shard, len(data))()
	if noted, _ := c.note.get(checkpointKey(shard)); noted > uint64(next) {
		c.note.set(checkpointKey(shard), uint64(next))
	}
	name := checkpointName(shard)
	spare := name + spareSuffix
	if c.dir.isBroken(name) {
		name = spare
	} else if c.wouldOverwriteNewer(shard, next) && !c.mayBeNewer(spare, shard, next) {
		_ = c.dir.fs.Rename(c.dir.join(name), c.dir.join(spare)) // If this fails, the save still matters more.
	}
	if err := c.dir.replace(name, encodeCheckpoint(shard, next, data)); err != nil {
		return err
	}
	c.note.set(checkpointKey(shard), uint64(next))
	c.remember(shard, checkpointInfo{name, next, len(data)})
	if name == spare || c.mayBeNewer(spare, shard, next) {
		return nil
	}
	return c.dir.remove(spare)
}

func (c *checkpoints) retire(shard record.ShardID) error {
	defer c.lockToWrite(shard, 0)()
	c.note.delete(checkpointKey(shard))
	known, ok := c.info(shard)
	if !ok || c.dir.fs.Rename(c.dir.join(known.name), c.dir.join(checkpointName(shard)+retiredSuffix)) != nil {
		return nil // The next save replaces it, which matters more.
	}
	c.mu.Lock()
	delete(c.good, shard)
	c.mu.Unlock()
	return c.dir.sync()
}

func (c *checkpoints) delete(shard record.ShardID) error {
	defer c.lockToWrite(shard, 0)()
	c.note.delete(checkpointKey(shard))
	c.mu.Lock()
	delete(c.good, shard)
	c.mu.Unlock()
	name := checkpointName(shard)
	return errors.Join(c.dir.remove(name+spareSuffix), c.dir.remove(name), c.dir.sync())
}

// wouldOverwriteNewer reports whether damage has left what may be beyond next under the usual name.
func (c *checkpoints) wouldOverwriteNewer(shard record.ShardID, next record.Offset) bool {
	name := checkpointName(shard)
	known, _ := c.info(shard)
	return c.sound.finding.Load() != 0 && (known.name != name || known.next > next) && c.mayBeNewer(name, shard, next)
}

// mayBeNewer reports whether a file that was set aside is beyond next, or may prove so before the
// disk's damage is mended. The node may be saving an old one only for want of it, so it stays.
func (c *checkpoints) mayBeNewer(name string, shard record.ShardID, next record.Offset) bool {
	found, _, err := readCheckpoint(c.dir, name, shard)
	return err == nil && found > next || isFailedRead(err) && c.sound.finding.Load() != 0
}

// load returns a shard's checkpoint, which it reads through dir, or nil if it can't.
func (c *checkpoints) load(dir directory, shard record.ShardID) []byte {
	c.fileLock(shard).Lock()
	defer c.fileLock(shard).Unlock()
	want, ok := c.info(shard)
	if !ok {
		return nil
	}
	next, data, err := c.readTimed(dir, want.name, shard)
	switch {
	case err == nil && next == want.next:
		return data
	case err == nil:
		err = fmt.Errorf("checkpoint is at %d, not %d", next, want.next)
	case errors.Is(err, errGaveUp):
		return nil
	}
	c.attempt(func() error { return c.setAside(shard, want.name, err) })
	return nil
}

// readTimed is readCheckpoint, and notes when each piece began. A large file takes long on a sound disk.
func (c *checkpoints) readTimed(dir directory, name string, shard record.ShardID) (next record.Offset, data []byte, err error) {
	began := &c.reading[int(shard)%len(c.reading)]
	began.Store(new(time.Now()))
	defer began.Store(nil)
	f, size, err := dir.open(name)
	if err != nil {
		return 0, nil, err
	}
	defer f.Close()
	b, r := make([]byte, size), io.NewSectionReader(f, 0, size)
	for piece := range slices.Chunk(b, directBytes) {
		began.Store(new(time.Now()))
		if _, err := io.ReadFull(r, piece); err != nil {
			return 0, nil, err
		}
	}
	return decodeCheckpoint(shard, b)
}

func (c *checkpoints) remember(shard record.ShardID, info checkpointInfo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.good[shard] = info
}

func (c *checkpoints) info(shard record.ShardID) (checkpointInfo, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	info, ok := c.good[shard]
	return info, ok
}

func (c *checkpoints) next(shard record.ShardID) record.Offset {
	info, _ := c.info(shard)
	return info.next
}

// list returns the shards that have good checkpoints, and the size of those.
func (c *checkpoints) list() (shards []record.ShardID, size uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard, info := range c.good {
		shards, size = append(shards, shard), size+uint64(info.size)
	}
	return shards, size
}

// SaveCheckpoint implements disk.Checkpoints.
func (s *Store) SaveCheckpoint(shard record.ShardID, next record.Offset, data []byte, done func()) {
	s.write(s.checkpointers, done, func() error {
		return s.space.untilRoom(func() error { return s.checkpoints.save(shard, next, data) })
	})
}

// RetireCheckpoint implements disk.Checkpoints.
func (s *Store) RetireCheckpoint(shard record.ShardID, done func()) {
	s.write(s.checkpointers, done, func() error { return s.checkpoints.retire(shard) })
}

// DeleteCheckpoint implements disk.Checkpoints.
func (s *Store) DeleteCheckpoint(shard record.ShardID, done func()) {
	s.write(s.checkpointers, done, func() error { return s.checkpoints.delete(shard) })
}

// LoadCheckpoint implements disk.Checkpoints.
func (s *Store) LoadCheckpoint(shard record.ShardID, done func(data []byte)) {
	s.checkpointers.submit(func() {
		data := s.checkpoints.load(s.checkpoints.dir, shard)
		s.deliver(func() { done(data) })
	})
}

// Checkpointed implements disk.Checkpoints.
func (s *Store) Checkpointed(shard record.ShardID) record.Offset { return s.checkpoints.next(shard) }
