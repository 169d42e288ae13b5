package baddisk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An inode names a file through its renames.
type inode uint64

func inodeOf(path string) (inode, error) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	return inode(stat.Ino), os.NewSyscallError("stat "+path, err)
}

// An undo is the note on one write. In its file it is the three numbers, of
// eight bytes each, and then the bytes.
type undo struct {
	offset, length int64
	size           int64  // Of the file, before the write.
	old            []byte // What the write covered, of the part that existed.
}

const undoHeaderBytes = 24

func (u undo) oldBytes() int64 { return max(0, min(u.length, u.size-u.offset)) }

// parseUndos ignores an incomplete last note: its write had not begun.
func parseUndos(b []byte) (undos []undo) {
	for len(b) >= undoHeaderBytes {
		number := func(i int) int64 { return int64(binary.LittleEndian.Uint64(b[8*i:])) }
		u := undo{offset: number(0), length: number(1), size: number(2)}
		if b = b[undoHeaderBytes:]; int64(len(b)) < u.oldBytes() {
			break
		}
		u.old, b = b[:u.oldBytes()], b[u.oldBytes():]
		undos = append(undos, u)
	}
	return undos
}

const newSuffix = ".new"

// listNotes returns each inode's files of undos, oldest first, the inodes whose
// names are unsynced, and the highest N in use.
func listNotes(dir string) (undos map[inode][]string, unnamed map[inode]string, last uint64, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, 0, err
	}
	undos, unnamed = map[inode][]string{}, map[inode]string{}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		before, after, _ := strings.Cut(entry.Name(), ".")
		id, _ := strconv.ParseUint(before, 10, 64)
		if n, err := strconv.ParseUint(after, 10, 64); err == nil {
			undos[inode(id)] = append(undos[inode(id)], path) // N is padded, so names sort by it.
			last = max(last, n)
		} else {
			unnamed[inode(id)] = path
		}
	}
	return undos, unnamed, last, nil
}

// notes keeps the directory of notes up to date.
type notes struct {
	dir string

	mu    sync.Mutex
	last  uint64
	files map[inode]*unsynced
}

// unsynced is what the next sync of one file or directory will cover.
type unsynced struct {
	mu      sync.Mutex // Held across a write, so that a sync covers all of it or none.
	paths   []string
	current *os.File // The last of paths, until a sync begins.
	buffer  []byte
}

// openNotes takes over what an earlier process left: a restart syncs nothing.
func openNotes(dir string) (*notes, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	undos, unnamed, last, err := listNotes(dir)
	n := &notes{dir: dir, last: last, files: map[inode]*unsynced{}}
	for id, paths := range undos {
		n.files[id] = &unsynced{paths: paths}
	}
	// Notes don't say which directory a name is in, so no sync could clear these.
	for _, path := range unnamed {
		err = errors.Join(err, os.Remove(path))
	}
	return n, err
}

func (n *notes) of(id inode) *unsynced {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files[id] = cmp.Or(n.files[id], &unsynced{})
	return n.files[id]
}

func (n *notes) nextPath(id inode) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last++
	return filepath.Join(n.dir, fmt.Sprintf("%d.%012d", id, n.last))
}

// opened returns f's inode and, if f is new, notes that its name is unsynced.
func (n *notes) opened(name string, f vfs.File, isNew bool) (inode, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	id := inode(info.Sys().(*syscall.Stat_t).Ino)
	if !isNew {
		return id, nil
	}
	dir, err := inodeOf(filepath.Dir(name))
	if err != nil {
		return 0, err
	}
	if err := n.forget(id); err != nil { // Inodes are reused.
		return 0, err
	}
	u := n.of(dir)
	u.mu.Lock()
	defer u.mu.Unlock()
	path := filepath.Join(n.dir, fmt.Sprint(id)+newSuffix)
	u.paths = append(u.paths, path)
	return id, os.WriteFile(path, nil, 0o644)
}

// write notes how to undo a write, and then does it.
func (n *notes) write(id inode, f vfs.File, p []byte, offset int64) (int, error) {
	u := n.of(id)
	u.mu.Lock()
	defer u.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	note := undo{offset: offset, length: int64(len(p)), size: info.Size()}
	b := u.buffer[:0]
	for _, number := range []int64{note.offset, note.length, note.size} {
		b = binary.LittleEndian.AppendUint64(b, uint64(number))
	}
	u.buffer = append(b, make([]byte, note.oldBytes())...)
	if _, err := f.ReadAt(u.buffer[undoHeaderBytes:], offset); err != nil {
		return 0, err
	}
	if u.current == nil {
		if u.current, err = os.Create(n.nextPath(id)); err != nil {
			return 0, err
		}
		u.paths = append(u.paths, u.current.Name())
	}
	if _, err := u.current.Write(u.buffer); err != nil {
		return 0, err
	}
	return f.WriteAt(p, offset)
}

// sync runs do and, if it succeeds, deletes the notes made before it began.
func (n *notes) sync(id inode, do func() error) error {
	u := n.of(id)
	u.mu.Lock()
	covered := slices.Clone(u.paths)
	if u.current != nil {
		u.current.Close()
		u.current = nil
	}
	u.mu.Unlock()

	if err := do(); err != nil {
		return err
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	// Oldest first, so that a kill half way leaves the latest writes unsynced.
	for _, path := range covered {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	u.paths = slices.DeleteFunc(u.paths, func(path string) bool { return slices.Contains(covered, path) })
	return nil
}

// forget deletes the notes on a file that is gone.
func (n *notes) forget(id inode) error {
	err := n.sync(id, func() error { return nil })
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.files, id)
	return err
}
