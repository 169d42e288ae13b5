package storage

import (
	"errors"
	"io/fs"
)

// A directory with a bad inode can't be listed, renamed or removed. The Store leaves it as it
// is, since it may hold last copies, and works in a spare. The first Open that can list it
// again moves in what the spare has.

// chooseDirectory returns the subdirectory of that name or, if it can't be listed, its spare.
func (e *env) chooseDirectory(name string) (directory, error) {
	usual := e.dir.sub(name)
	if usual.listingDamage() == nil {
		return usual, nil
	}
	if err := e.dir.testRead(); err != nil && !isNoRoom(err) {
		return usual, err
	}
	if why := usual.listingDamage(); why != nil {
		return usual.spare(), e.reportDamage(usual.path, why)
	}
	return usual, nil
}

func (d directory) spare() directory { return directory{d.fs, d.path + spareSuffix} }

func (d directory) listingDamage() error {
	if _, err := d.fs.List(d.path); isDamage(ignoreMissing(err)) {
		return err
	}
	return nil
}

func (d directory) isMissing() bool {
	_, err := d.fs.Stat(d.path)
	return errors.Is(err, fs.ErrNotExist)
}

// emptySpare has reclaim take what is in a directory's spare, if it has one. reclaim
// removes the spare if it took all. Otherwise the Store lacks what it was given.
func (e *env) emptySpare(of directory, reclaim func(directory) error) error {
	spare := of.spare()
	if spare.isMissing() {
		return nil
	}
	if err := reclaim(spare); err != nil {
		return err
	}
	if spare.isMissing() {
		return e.dir.sync()
	}
	return e.reportDamage(spare.path, errors.New("not all of it can be taken back"))
}
