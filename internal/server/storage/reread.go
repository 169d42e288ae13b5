package storage

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"
)

// What a disk can't read leaves Held. If that happens to every copy, the cluster reports
// a loss, and an operator may accept it for good. But a read that failed may yet succeed.
// So a device that can read nothing stops the Store before it has given anything up,
// and single files are tried again and again until the node has made up for them.

const (
	// Between two tries there is rereadRest, or rereadRestFactor times as long as a try took if that is more.
	rereadRest, rereadRestFactor = time.Second, 4
	rereadBytesPerSecond         = 50 << 20
)

// isFailedRead reports whether a file is there, but the device or the file system would not give it.
func isFailedRead(err error) bool {
	_, refused := errors.AsType[syscall.Errno](err)
	return refused && isDamage(ignoreMissing(err))
}

// checkDevice returns an error if a read has failed for why, and the device can read no other file either.
func (e *env) checkDevice(why error) error {
	if !isFailedRead(why) {
		return nil
	}
	// The identity comes first, since that takes no room.
	for _, name := range identityNames {
		if _, err := e.dir.onDevice().readFile(name); !isFailedRead(err) {
			return nil
		}
	}
	e.sound.changing.Lock() // Two tests would remove each other's file.
	defer e.sound.changing.Unlock()
	if err := e.dir.testRead(); isDamage(err) || isNoRoom(err) {
		return fmt.Errorf("the disk can read nothing: %v", why)
	}
	return nil
}

// runRereader doesn't wait for the scrub, which may come back to a file only after hours.
func (s *Store) runRereader() {
	for rest := s.scrubDelay; s.sleep(rest); {
		began := time.Now()
		if s.Damage() != 0 {
			s.checkpoints.reread()
			s.records.packs.reread()
			for _, f := range s.records.catalog.list() {
				s.records.reread(f)
			}
		}
		rest = max(rereadRest, rereadRestFactor*time.Since(began))
	}
}

var errReadable = errors.New("more of it can be read than before")

// reread takes a scan only if it is better than the last. Each finding has repair
// start its inventory again, so a file that comes and goes could keep it from ending.
func (l *recordLog) reread(f *file) {
	var intact int64
	var awaitsRepair bool
	f.work.Lock()
	generation := f.generation
	l.catalog.inspect(f, func(c *contents) { intact, awaitsRepair = c.Intact, l.awaitsRepair(c) })
	f.work.Unlock()
	// A file of this boot in which nothing was found may still be growing.
	if !awaitsRepair && !l.sound.unread.has(f.logName) || generation == 0 && !f.created.IsZero() || l.isClosing() {
		return
	}
	index, size, err := l.scan(f)
	defer (&pacer{env: l.env, rate: rereadBytesPerSecond}).pace(int(size))
	f.work.Lock()
	defer f.work.Unlock()
	if f.deleted || f.generation != generation {
		return
	}
	if index.Intact > intact {
		l.takeScan(f, index, size, errReadable)
	}
	// Of a file that was never indexed, no more can be asked than a start after a crash does.
	l.attempt(func() error {
		return l.takeBack(func(u unreadFile) bool {
			return u.name == f.logName && index.Intact >= u.intact && (u.intact > 0 || err == nil && index.Intact == index.End)
		})
	})
}

func (c *checkpoints) reread() {
	names, _ := c.dir.fs.List(c.dir.path) // The next try may do better.
	for _, name := range names {
		shard, ok := parseCheckpointName(strings.TrimSuffix(name, spareSuffix))
		if !ok || c.isClosing() {
			continue
		}
		c.fileLock(shard).Lock()
		// After a failed save, a name may not be synced.
		if known, ok := c.info(shard); name != known.name && c.failure() == nil {
			if next, data, err := readCheckpoint(c.dir.onDevice(), name, shard); err == nil && (!ok || next > known.next) {
				c.remember(shard, checkpointInfo{name, next, len(data)})
			}
		}
		c.fileLock(shard).Unlock()
	}
}
