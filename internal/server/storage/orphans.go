package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A directory that has lost its identity becomes a new member, and may go on to join any
// cluster, where the same positions mean other records. So its data is set aside. An
// empty file, the label, is named for the cluster, and is set aside with the rest. If the
// node joins that cluster again it takes its log back, and needn't find room for a second copy.
// Its checkpoints stay aside, and the node copies those that it can use (shardlog/reclaim.go).
//
// A bad inode can't be set aside, and may come back when the file system is mended. So the new
// member then moves into a subdirectory, which is its data directory from there on.

const (
	successorDir = "successor"
	labelPrefix  = "cluster-"
	orphanMark   = ".orphaned-"
)

var dataDirs = []string{
	raftDir, nextRaftDir, checkpointsDir, logDir, packsDir, manifestName,
	checkpointsDir + spareSuffix, logDir + spareSuffix, packsDir + spareSuffix,
}

func labelName(cluster uint64) string { return fmt.Sprintf("%s%016x", labelPrefix, cluster) }

func orphanSuffix(successor disk.Identity) string {
	return fmt.Sprintf("orphaned-%016x", successor.Node)
}

// label notes which cluster the directory's data is from.
func (d directory) label(cluster uint64) error {
	if _, err := d.fs.Stat(d.join(labelName(cluster))); cluster == 0 || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return d.replace(labelName(cluster), nil)
}

// inUse returns the data directory's last successor, if it has one, and those that came before.
// A successor that can't be looked at is an error, since an earlier member must never come back.
func (d directory) inUse() (last directory, earlier []directory, err error) {
	for {
		next := d.sub(successorDir)
		if _, err := d.fs.Stat(next.path); err != nil {
			return d, earlier, ignoreMissing(err)
		}
		d, earlier = next, append(earlier, d)
	}
}

// moveToSuccessor leaves all that is in the directory behind.
func (e *env) moveToSuccessor() error {
	next := e.dir.sub(successorDir)
	e.logger.Error("the old node's files can't all be set aside; working in a subdirectory", "dir", next.path)
	e.dir, e.earlier = next, append(e.earlier, e.dir)
	return next.makePrivate()
}

// setAsideOrphans deletes nothing, since it may be the last copy, or an identity that yet proves readable.
func setAsideOrphans(e *env, suffix string) error {
	names, err := e.dir.fs.List(e.dir.path)
	if err != nil {
		return err
	}
	stuck := false
	for _, name := range names {
		isLabel := strings.HasPrefix(name, labelPrefix) && !strings.Contains(name, ".")
		if !isLabel && !slices.Contains(dataDirs, name) && !slices.Contains(identityNames, name) {
			continue
		}
		if e.dir.isBroken(name) {
			stuck = true
			continue
		}
		path := e.dir.join(name)
		if err := e.dir.fs.Rename(path, path+"."+suffix); err != nil {
			return err
		}
		e.logger.Error("the data directory has lost its identity; starting as a new node", "set_aside", path+"."+suffix)
	}
	if err := e.dir.sync(); err != nil || !stuck {
		return err
	}
	return e.moveToSuccessor()
}

// reclaim takes back each log of the given cluster that was set aside. What a crash or a
// lack of room leaves undone, the next Open does.
func (l *recordLog) reclaim(cluster uint64) error {
	for _, root := range append(slices.Clip(l.earlier), l.env.dir) {
		if err := l.reclaimIn(root, cluster); err != nil {
			return err
		}
	}
	return nil
}

func (l *recordLog) reclaimIn(root directory, cluster uint64) error {
	names, err := root.fs.List(root.path)
	for _, name := range names {
		suffix, ok := strings.CutPrefix(name, labelName(cluster)+orphanMark)
		if ok && err == nil {
			err = l.reclaimSetAside(root, orphanMark+suffix)
		}
	}
	return err
}

func (l *recordLog) reclaimSetAside(root directory, suffix string) error {
	for _, spare := range []string{"", spareSuffix} {
		if err := errors.Join(l.reclaimFrom(root.sub(logDir+spare+suffix)), l.packs.reclaimFrom(root.sub(packsDir+spare+suffix))); err != nil {
			return err
		}
	}
	l.clock.advance(l.packs.newest() + 1)
	l.asides.Store(new(append(slices.Clip(l.setsAside()), aside{root, suffix})))
	return root.remove(manifestName + suffix)
}

// An aside is where an earlier member of this cluster has left its files.
type aside struct {
	root   directory
	suffix string
}

func (l *recordLog) setsAside() []aside {
	if asides := l.asides.Load(); asides != nil {
		return *asides
	}
	return nil
}

// SetsAside implements disk.Checkpoints.
func (s *Store) SetsAside() int { return len(s.records.setsAside()) }

// LoadSetAside implements disk.Checkpoints.
func (s *Store) LoadSetAside(set int, shard record.ShardID, done func(data []byte)) {
	s.checkpointers.submit(func() {
		data := s.records.setsAside()[set].checkpoint(shard)
		s.deliver(func() { done(data) })
	})
}

// checkpoint returns the newest of a shard that can be read, under any of its names.
func (a aside) checkpoint(shard record.ShardID) (newest []byte) {
	var furthest record.Offset
	for _, dir := range []string{checkpointsDir, checkpointsDir + spareSuffix} {
		for _, name := range []string{checkpointName(shard), checkpointName(shard) + spareSuffix} {
			if next, data, err := readCheckpoint(a.root.sub(dir+a.suffix), name, shard); err == nil && next > furthest {
				furthest, newest = next, data
			}
		}
	}
	return newest
}

func (l *recordLog) reclaimFrom(orphans directory) error {
	names, err := orphans.fs.List(orphans.path)
	if err != nil {
		return nil // It has been taken back or deleted, or can't be read.
	}
	var moved []*file
	complete := true
	for _, name := range names {
		if id, ok := parseFileName(name, logSuffix); ok && !l.has(id) { // A power cut may have left both names.
			if f := newFile(id); l.moveIn(orphans, f) {
				moved = append(moved, f)
			} else {
				complete = false
			}
		}
	}
	// Nothing is held whose name a power cut could take back.
	if err := l.dir.sync(); err != nil {
		return err
	}
	if complete {
		_ = orphans.fs.RemoveAll(orphans.path) // It has no records left.
	}
	l.logger.Info("taking back the log that was set aside", "from", orphans.path, "files", len(moved))
	return inParallel(moved, l.addFound)
}

func (l *recordLog) has(id fileID) bool {
	_, err := l.dir.fs.Stat(l.dir.join(id.stem() + logSuffix))
	return err == nil
}

func (l *recordLog) moveIn(from directory, f *file) bool {
	if err := l.dir.fs.Rename(from.join(f.logName), l.dir.join(f.logName)); err != nil {
		return false
	}
	_ = l.dir.fs.Rename(from.join(f.sidecarName), l.dir.join(f.sidecarName)) // A scan can make another.
	l.clock.advance(f.number + 1)
	return true
}

// addFound loads a file into a log that may be in use.
func (l *recordLog) addFound(f *file) error {
	f.work.Lock() // Or the janitor could take it for empty.
	defer f.work.Unlock()
	l.catalog.addFile(f)
	return l.load(f)
}

// orphans lists the directories that have been set aside, or left behind for a successor.
func (d directory) orphans() (orphans []string) {
	names, _ := d.fs.List(d.path) // They are only for status.
	slices.Sort(names)
	left := slices.Contains(names, successorDir)
	for _, name := range names {
		if base, _, found := strings.Cut(name, orphanMark); (found || left) && slices.Contains(dataDirs, base) {
			orphans = append(orphans, name)
		}
	}
	if left {
		for _, name := range d.sub(successorDir).orphans() {
			orphans = append(orphans, d.fs.PathJoin(successorDir, name))
		}
	}
	return orphans
}
