package baddisk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

type fileInfo struct {
	path string
	size int64
}

// listFiles returns the regular files under dir, in order of path.
func listFiles(dir string) (files []fileInfo, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, fileInfo{path, info.Size()})
		}
		return err
	})
	return files, err
}

// Corrupt flips a few bits under dir, and says where. Half are anywhere among
// the bytes. The rest are in any one file, or the small files that everything
// depends on would hardly ever be hit.
func Corrupt(dir string, random *rand.Rand) (flipped []string, err error) {
	files, err := listFiles(dir)
	files = slices.DeleteFunc(files, func(f fileInfo) bool { return f.size == 0 })
	if err != nil || len(files) == 0 {
		return nil, err
	}
	var total int64
	for _, f := range files {
		total += f.size
	}
	for i := range 3 + random.IntN(4) {
		f := files[random.IntN(len(files))]
		offset := random.Int64N(f.size)
		if i%2 == 0 {
			f, offset = locate(files, random.Int64N(total))
		}
		if err := flip(f.path, offset, 1<<random.IntN(8)); err != nil {
			return nil, err
		}
		flipped = append(flipped, fmt.Sprintf("%s:%d", f.path, offset))
	}
	return flipped, nil
}

// locate finds an offset into all the files laid end to end.
func locate(files []fileInfo, offset int64) (fileInfo, int64) {
	for offset >= files[0].size {
		offset, files = offset-files[0].size, files[1:]
	}
	return files[0], offset
}

func flip(path string, offset int64, bit byte) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	b := make([]byte, 1)
	if _, err := f.ReadAt(b, offset); err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{b[0] ^ bit}, offset)
	return err
}

// Copy replaces the directory to with a copy of from, which may be in use. Like
// any backup of a running node, it has each file as of a different moment.
func Copy(from, to string) error {
	for attempt := 1; ; attempt++ {
		if err := os.RemoveAll(to); err != nil {
			return err
		}
		// A file that vanishes has been replaced by one that the copy may have missed.
		err := os.CopyFS(to, os.DirFS(from))
		if !errors.Is(err, fs.ErrNotExist) || attempt == 10 {
			return err
		}
	}
}
