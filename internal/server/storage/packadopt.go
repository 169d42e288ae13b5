package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A pack that the manifest lacks may be the only copy of its records, so it is never deleted, but adopted. It
// may be newer than the manifest, or have come back after a crash, or be in a directory that was set aside.
// In each case its records are true, and if they are no longer needed they soon go again. But it may have
// stubs that a refill had replaced (reconcile.go).

var errPacksMissing = errors.New("some packs are missing")

func openPacks(e *env, h *handles) (*packs, error) {
	dir, err := e.chooseDirectory(packsDir)
	if err != nil {
		return nil, err
	}
	p := &packs{
		env: e, dir: dir, tablesIn: chooseTablesFolder(dir), handles: h, opened: time.Now(), nextID: 1, indexerWake: newSignal(), keeperWake: newSignal(),
		shards: make(map[record.ShardID]*shardPacks), doomed: make(map[string]int64), freshTables: make(map[packID][]byte),
	}
	var folders []string
	if !dir.isMissing() { // It is made with the first pack, since a start may have no room.
		if folders, err = dir.prepare(); err != nil {
			return nil, err
		}
	}
	others := slices.DeleteFunc(slices.Clone(folders), isFolder)
	folders = slices.DeleteFunc(folders, func(name string) bool { return !isFolder(name) })
	switch err := p.loadManifest(); {
	case err == nil, errors.Is(err, fs.ErrNotExist) && len(folders) == 0:
	case !isDamage(err):
		return nil, err
	default:
		if err := p.reportUnreadable(e.dir.join(manifestName), err); err != nil {
			return nil, err
		}
		p.unsaved = true
	}
	buried := p.forgetBuried(others)
	if err := p.loseMissingFolders(folders); err != nil {
		return nil, err
	}
	if err := p.adoptNewest(folders, buried); err != nil {
		return nil, err
	}
	for id := range buried {
		p.nextID = max(p.nextID, id+1)
	}
	p.recheckFlagged(others)
	return p, p.removeStrayTables()
}

func isFolder(name string) bool {
	_, err := strconv.ParseUint(name, 10, 64)
	return err == nil
}

// reportUnreadable reports damage, unless the device can read nothing at all, which is an error.
func (p *packs) reportUnreadable(path string, why error) error {
	if err := p.checkDevice(why); err != nil {
		return err
	}
	return p.reportDamage(path, why)
}

// reportUnreadablePack can take its finding back if the pack keeps its name.
func (p *packs) reportUnreadablePack(dir directory, f packFile, why error) error {
	if dir.path != p.dir.path || f.id < p.nextID {
		return p.reportUnreadable(p.dir.join(f.name()), why)
	}
	if err := p.checkDevice(why); err != nil {
		return err
	}
	return p.cureUnread(p.dir.join(f.name()), unreadFile{name: f.base()}, why, func() error { return nil })
}

// loseMissingFolders finds at once a directory of packs that was removed or emptied. The check after a start finds single files.
func (p *packs) loseMissingFolders(folders []string) error {
	present, lost := make(map[packID]bool), false
	for _, name := range folders {
		number, _ := strconv.ParseUint(name, 10, 64)
		present[packID(number)] = true
	}
	for info := range p.all {
		if !present[info.id/packsPerFolder] && !info.empty {
			p.narrow(info, nil)
			lost = true
		}
	}
	if lost {
		return p.reportDamage(p.dir.path, errPacksMissing)
	}
	return nil
}

// packsIn lists a folder's packs, in order of id.
func packsIn(folder directory) (files []packFile, err error) {
	names, err := folder.fs.List(folder.path)
	for _, name := range names {
		if f, ok := parsePackName(name); ok && f.id.folder() == folder.fs.PathBase(folder.path) {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b packFile) int { return cmp.Compare(a.id, b.id) })
	return files, err
}

// adoptNewest lists the packs that were published after the manifest was saved, under their own ids.
func (p *packs) adoptNewest(folders []string, buried map[packID]bool) error {
	for _, name := range folders {
		if number, _ := strconv.ParseUint(name, 10, 64); packID(number) < p.nextID/packsPerFolder {
			continue
		}
		folder := p.dir.sub(name)
		files, err := packsIn(folder)
		if err == nil {
			err = folder.sync() // A killed process may have left a name only in the page cache.
		} else if isDamage(err) {
			// Nothing more is put in this folder.
			number, _ := strconv.ParseUint(name, 10, 64)
			p.nextID, p.unsaved, err = packID(number+1)*packsPerFolder, true, p.reportUnreadable(folder.path, err)
		}
		for _, f := range files {
			for p.nextID < f.id && buried[p.nextID] {
				p.nextID++
			}
			if err == nil && f.id >= p.nextID {
				err = p.adoptInPlace(f)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *packs) adoptInPlace(f packFile) error {
	if f.id > p.nextID && p.hasManifest {
		if err := p.reportDamage(p.dir.path, errPacksMissing); err != nil {
			return err
		}
	}
	info, stretches, err := p.describe(p.dir, f)
	if err == nil {
		p.nextID = f.id + 1
		p.change(f.shard, func(s *shardPacks) { s.add(info, stretches) })
	}
	return err
}

// describe reads what a pack says that it holds. Its stamp is left out, so the check after a start reads the rest.
func (p *packs) describe(dir directory, f packFile) (packInfo, []record.Stretch, error) {
	r, size, err := dir.open(f.name())
	if err == nil {
		defer r.Close()
		var opened *pack.Pack
		if opened, err = pack.OpenPack(r, size); err == nil && opened.Shard == f.shard {
			info := infoOf(opened.Contents, int(size), f.written)
			info.id = f.id
			return info, opened.Stretches, nil
		}
	}
	if err = cmp.Or(err, logfile.ErrDamaged); isDamage(err) {
		err = p.reportUnreadablePack(dir, f, err)
	}
	return packInfo{packFile: f, size: uint32(size), damaged: true}, nil, err
}

// adoptFrom gives new ids to the packs in a directory that are not in use, and reports whether it has taken them all.
func (p *packs) adoptFrom(dir directory) (complete bool, err error) {
	folders, err := dir.fs.List(dir.path)
	complete = err == nil
	for _, name := range folders {
		if !isFolder(name) {
			continue
		}
		files, err := packsIn(dir.sub(name))
		complete = complete && err == nil
		for _, f := range files {
			if p.isClosing() {
				return false, nil
			}
			complete = p.adopt(dir, f) && complete
		}
	}
	return complete, p.failure()
}

func (p *packs) adopt(dir directory, f packFile) (taken bool) {
	if dir.path == p.dir.path && p.knows(f) { // Nearly all come this way, and needn't wait for the lock.
		return true
	}
	if !p.tolerate(p.prepare()) {
		return false
	}
	p.work.Lock()
	defer p.work.Unlock()
	if dir.path == p.dir.path && p.knows(f) || dir.sub(f.name()).isMissing() {
		return true
	}
	if dir.isBroken(f.name()) {
		return false
	}
	info, stretches, err := p.describe(dir, f)
	return err == nil && p.publish(dir.join(f.name()), info, stretches, nil) == nil
}

// knows reports whether a pack is in use, or is about to be deleted.
func (p *packs) knows(f packFile) bool {
	if _, listed := p.info(f); listed {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_, doomed := p.doomed[f.name()]
	return doomed
}

// reclaimFrom takes the packs of a directory that was set aside, or of a spare, and removes it if it has taken all.
func (p *packs) reclaimFrom(other directory) error {
	complete, err := p.adoptFrom(other)
	if complete && err == nil {
		p.logger.Info("took back the packs that were set aside", "from", other.path)
		_ = other.fs.RemoveAll(other.path) // It has no records left.
	}
	return err
}

// newest returns the latest time that any pack has, or 0.
func (p *packs) newest() (written uint64) {
	for info := range p.all {
		written = max(written, info.written)
	}
	return written
}
