package baddisk

import (
	"errors"
	"math/rand/v2"
	"os"
)

// A disk writes a sector whole or not at all, and a kernel writes back pages in any order.
const sectorBytes, pageBytes = 512, 4096

// PowerCut does to dir what a loss of power could have done when its process
// died, given the notes that an FS kept in undo. It returns how many writes
// were unsynced. What is left afterwards counts as synced.
func PowerCut(dir, undo string, random *rand.Rand) (unsynced int, err error) {
	undos, unnamed, _, err := listNotes(undo)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil // The process died before it opened its disk.
	} else if err != nil {
		return 0, err
	}
	files, err := listFiles(dir)
	if err != nil {
		return 0, err
	}
	for _, f := range files {
		id, err := inodeOf(f.path)
		if err != nil {
			return 0, err
		}
		writes, err := readUndos(undos[id])
		if err != nil {
			return 0, err
		}
		unsynced += len(writes)
		if unnamed[id] != "" && random.IntN(2) == 0 {
			err = os.Remove(f.path)
		} else if len(writes) > 0 {
			err = loseWrites(f, writes, random)
		}
		if err != nil {
			return 0, err
		}
	}
	return unsynced, os.RemoveAll(undo)
}

func readUndos(paths []string) (writes []undo, err error) {
	for _, path := range paths {
		b, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		writes = append(writes, parseUndos(b)...)
	}
	return writes, nil
}

// loseWrites loses all of a file's unsynced writes, or those after some point in
// one of them, or the latest few of each page.
func loseWrites(info fileInfo, writes []undo, random *rand.Rand) error {
	f, err := os.OpenFile(info.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	switch random.IntN(3) {
	case 0:
		return tear(f, writes, writes[0].offset)
	case 1:
		writes = writes[random.IntN(len(writes)):]
		at := writes[0].offset + random.Int64N(writes[0].length+1)
		return tear(f, writes, max(writes[0].offset, at-at%sectorBytes))
	default:
		return scatter(f, writes, random)
	}
}

// tear keeps only the part of the first write that lies below at.
func tear(f *os.File, writes []undo, at int64) error {
	first, size := writes[0], writes[0].size
	if at > first.offset {
		size = max(size, at)
	}
	for i := len(writes) - 1; i > 0; i-- {
		if err := writes[i].apply(f, 0, size); err != nil {
			return err
		}
	}
	return errors.Join(first.apply(f, at, size), f.Truncate(size))
}

// scatter keeps the file's size, and takes each page back to some moment of its own.
func scatter(f *os.File, writes []undo, random *rand.Rand) error {
	kept := map[int64]int{} // How many of the writes had reached each page.
	for i := len(writes) - 1; i >= 0; i-- {
		w := writes[i]
		for page := w.offset / pageBytes; page*pageBytes < w.offset+w.length; page++ {
			if _, drawn := kept[page]; !drawn {
				kept[page] = random.IntN(len(writes) + 1)
			}
			if i < kept[page] {
				continue
			}
			if err := w.apply(f, page*pageBytes, (page+1)*pageBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// apply undoes the part of the write in [from, to). What didn't exist becomes zeros.
func (u undo) apply(f *os.File, from, to int64) error {
	from, to = max(from, u.offset), min(to, u.offset+u.length)
	if from >= to {
		return nil
	}
	old := make([]byte, to-from)
	copy(old, u.old[min(from-u.offset, int64(len(u.old))):])
	_, err := f.WriteAt(old, from)
	return err
}
