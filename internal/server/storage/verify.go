package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// Damage is a file that doesn't hold what its node believes it does.
type Damage struct {
	Path string
	Err  error
}

func (d Damage) String() string { return fmt.Sprintf("%s: %v", d.Path, d.Err) }

// Verify reads the data directory of a stopped node, and changes nothing in it.
// fsys is nil for the real file system.
//
// It calls visit with every good record, first the log's and then the packs',
// so twice with one that is there twice. The record's bytes are
// valid only during the call.
//
// It returns the damage to records, their indexes, checkpoints and the identity that
// the node had yet to find. Records that the node knew it had lost are absent,
// but are not damage; nor is the torn batch that a crash leaves.
func Verify(path string, fsys vfs.FS, visit func(record.ShardID, record.Entry)) ([]Damage, error) {
	root := directory{cmp.Or(fsys, vfs.Default), path}
	dir, _, err := root.inUse()
	if err != nil {
		return nil, err
	}
	if _, err := dir.fs.Stat(dir.join(logDir)); err != nil {
		return nil, fmt.Errorf("not a data directory: %w", err)
	}
	lock, err := root.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	var found []Damage
	check := func(dir directory, name string, err error) {
		if err != nil {
			found = append(found, Damage{dir.join(name), err})
		}
	}
	for _, name := range identityNames {
		_, err := readIdentity(dir, name)
		if errors.Is(err, ErrVersion) {
			return nil, fmt.Errorf("%s is %w", path, err)
		}
		check(dir, name, err)
	}
	for _, sub := range []directory{dir.sub(checkpointsDir), dir.sub(logDir)} {
		names, err := sub.fs.List(sub.path)
		if ignoreMissing(err) != nil {
			return nil, err
		}
		slices.Sort(names)
		for _, name := range names {
			if shard, ok := parseCheckpointName(name); ok {
				_, _, err := readCheckpoint(sub, name, shard)
				check(sub, name, err)
			} else if id, ok := parseFileName(name, logSuffix); ok {
				check(sub, name, verifyFile(sub, newFile(id), visit))
			} else if isOrphanSidecar(name, names) {
				check(sub, name, errLogMissing)
			}
		}
	}
	return found, verifyPacks(dir, visit, check)
}

// verifyPacks visits the packs that the manifest lists, and those that a start would adopt.
func verifyPacks(root directory, visit func(record.ShardID, record.Entry), check func(directory, string, error)) error {
	p := &packs{env: &env{dir: root}, dir: root.sub(packsDir), tablesIn: chooseTablesFolder(root.sub(packsDir)), shards: make(map[record.ShardID]*shardPacks)}
	folders, err := p.dir.fs.List(p.dir.path)
	if ignoreMissing(err) != nil {
		return err
	}
	names := slices.Clone(folders)
	folders = slices.DeleteFunc(folders, func(name string) bool { return !isFolder(name) })
	if err := p.loadManifest(); len(folders) > 0 || !errors.Is(err, fs.ErrNotExist) {
		check(root, manifestName, err)
	}
	p.forgetBuried(names)
	infos := slices.Collect(p.all)
	for _, name := range folders {
		files, err := packsIn(p.dir.sub(name))
		check(p.dir, name, err)
		for _, f := range files {
			if _, listed := p.info(f); !listed {
				infos = append(infos, packInfo{packFile: f})
			}
		}
	}
	for _, info := range infos {
		check(p.dir, info.name(), p.verify(info, visit))
	}
	for _, shard := range p.shardIDs() {
		for _, t := range p.tablesOf(shard) {
			check(p.dir, t.name, p.checkTable(t, p.countScrubbed))
		}
	}
	return nil
}

func (p *packs) verify(info packInfo, visit func(record.ShardID, record.Entry)) error {
	salvaged, why := info.salvage(p.dir)
	if salvaged != nil {
		entries, err := salvaged.Entries()
		if err = cmp.Or(err, salvaged.Check()); err != nil {
			return err
		}
		for _, e := range entries {
			visit(info.shard, e)
		}
	}
	if listed := p.stretchesOf(info); countOf(commonTo(listed, salvaged)) < countOf(listed) {
		return cmp.Or(why, errNotAsListed)
	} else if info.damaged {
		return nil
	}
	return why
}

func verifyFile(dir directory, f *file, visit func(record.ShardID, record.Entry)) error {
	r, size, err := dir.open(f.logName)
	if err != nil {
		return err
	}
	defer r.Close()
	var reader fileReader
	found := reader.Scan(r, size, f.salt, func(b logfile.Batch) {
		b.Walk(func(shard record.ShardID, e record.Entry, _ int64) { visit(shard, e) })
	})
	switch indexed, _, err := reader.checkSidecar(dir, f); {
	case errors.Is(err, fs.ErrNotExist):
		return compareExtents(found, logfile.Extent{End: found.End, Intact: found.End})
	case err != nil:
		return fmt.Errorf("its sidecar: %w", err)
	default:
		return compareExtents(found, indexed)
	}
}
