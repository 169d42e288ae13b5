package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
)

// The note (disk.Note) is a table of numbers in a file of the machine's memory. Each change is one
// write of one slot, which lies within a page, so a process that is killed leaves none half done:
//
//	kind (8) | a (8) | b (8) | value (8)
//
// Only this machine's running kernel has ever held the file, so it needs neither a sync nor a checksum.
// proof.go says what goes in it, and when the next Open believes it.
const slotBytes = 32

type noteKind uint64

const (
	freeSlot noteKind = iota
	// placeSlot has a hash of where the directory is. A note has two while a start moves it.
	placeSlot
	// bootSlot has a boot in a, and in its value how many were noted before.
	bootSlot
	termSlot
	// raftSlot has the state of the Raft log, as synced (a is 0) or as a save will leave it (a is 1).
	raftSlot
	// fileSlot has a log file's id, and how much of it is synced.
	fileSlot
	// checkpointSlot has a shard, and the offset that its checkpoint has reached.
	checkpointSlot
	// packSlot has the id that the next pack will get.
	packSlot
	// raftFileSlot has hashes of the folder and the name of one of Pebble's files, and how much of it is synced.
	raftFileSlot
	// nextPlaceSlot is a placeSlot for the moment in which a start moves the lock file's times.
	nextPlaceSlot
)

type noteKey struct {
	kind noteKind
	a, b uint64
}

func (k noteKey) isProof() bool { return k.kind == bootSlot || k.kind == termSlot }

type noteValues map[noteKey]uint64

// A note may be used by any goroutine. The zero note is void: it is empty, and ignores changes.
type note struct {
	mu     sync.Mutex
	file   *os.File
	path   string
	values noteValues
	slots  map[noteKey]int64
	free   []int64
	logger *slog.Logger
	// disproved is set once the note says only how far files are synced.
	disproved bool
	// inherited is set if it has taken over an earlier process's proof.
	inherited bool
}

func appendSlot(b []byte, key noteKey, value uint64) []byte {
	for _, field := range [...]uint64{uint64(key.kind), key.a, key.b, value} {
		b = le.AppendUint64(b, field)
	}
	return b
}

func readNote(r io.Reader) (noteValues, error) {
	b, err := io.ReadAll(r)
	values := noteValues{}
	for ; len(b) >= slotBytes; b = b[slotBytes:] {
		if kind := noteKind(le.Uint64(b)); kind != freeSlot {
			values[noteKey{kind, le.Uint64(b[8:]), le.Uint64(b[16:])}] = le.Uint64(b[24:])
		}
	}
	return values, err
}

// prepare has a void note keep its changes until it begins.
func (n *note) prepare() { n.values = noteValues{} }

// begin adds some values, and fills an empty file, which the note then owns, and which takes the place of any at path.
func (n *note) begin(file *os.File, path string, values noteValues, logger *slog.Logger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.file, n.path, n.slots, n.logger = file, file.Name(), map[noteKey]int64{}, logger
	if n.values == nil { // It has been voided meanwhile.
		n.voidLocked()
		return
	}
	maps.Copy(n.values, values)
	n.inherited = slices.ContainsFunc(slices.Collect(maps.Keys(values)), noteKey.isProof)
	var b []byte
	for key, value := range n.values {
		n.slots[key], b = int64(len(b)), appendSlot(b, key, value)
	}
	if n.write(b, 0); n.file != nil && n.check(os.Rename(n.path, path)) {
		n.path = path
	}
}

func (n *note) isAt(path string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.file != nil && n.path == path
}

func (n *note) get(key noteKey) (value uint64, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	value, ok = n.values[key]
	return value, ok
}

func (n *note) set(key noteKey, value uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.disproved && key.isProof():
	case n.file != nil:
		n.setLocked(key, value)
	case n.values != nil:
		n.values[key] = value
	}
}

func (n *note) setLocked(key noteKey, value uint64) {
	pos, ok := n.slots[key]
	if last := len(n.free) - 1; !ok && last >= 0 {
		pos, n.free = n.free[last], n.free[:last]
	} else if !ok {
		pos = int64(len(n.slots)) * slotBytes
	}
	n.slots[key], n.values[key] = pos, value
	var slot [slotBytes]byte
	n.write(appendSlot(slot[:0], key, value), pos)
}

func (n *note) delete(key noteKey) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deleteLocked(key)
}

func (n *note) deleteLocked(key noteKey) {
	delete(n.values, key)
	if pos, ok := n.slots[key]; ok {
		delete(n.slots, key)
		n.free = append(n.free, pos)
		n.write(make([]byte, slotBytes), pos)
	}
}

// inOrder returns the keys of one kind, by their values.
func (n *note) inOrder(kind noteKind) []noteKey {
	n.mu.Lock()
	defer n.mu.Unlock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(n.values)), func(key noteKey) bool { return key.kind != kind })
	slices.SortFunc(keys, func(a, b noteKey) int { return int(n.values[a] - n.values[b]) })
	return keys
}

func (n *note) write(b []byte, pos int64) {
	_, err := n.file.WriteAt(b, pos)
	n.check(err)
}

// check voids the note after an error, since one that lags behind the disk would match an old copy.
func (n *note) check(err error) (ok bool) {
	if err != nil {
		n.logger.Warn(noNoteWarning, "error", err)
		n.voidLocked()
	}
	return err == nil
}

// disprove leaves the next Open no proof, but still tells it how far the files are synced.
func (n *note) disprove() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.disproved = true
	for key := range n.values {
		if key.isProof() {
			n.deleteLocked(key)
		}
	}
}

// close voids the note, unless it is disproved or inherited. The node may not have used an inherited proof yet.
func (n *note) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if (n.disproved || n.inherited) && n.file != nil {
		n.file.Close()
		n.file, n.slots = nil, nil
	}
	n.voidLocked()
}

// void leaves the next Open no proof, whenever this process dies.
func (n *note) void() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.voidLocked()
}

func (n *note) voidLocked() {
	if n.values = nil; n.file == nil {
		return
	}
	// Either is enough, and neither needs room.
	if emptied, removed := n.file.Truncate(0), os.Remove(n.path); emptied != nil && ignoreMissing(removed) != nil {
		panic(fmt.Sprintf("storage: cannot void the note, so nothing more may be acknowledged: %v", errors.Join(emptied, removed)))
	}
	n.file.Close()
	n.file, n.slots, n.free = nil, nil, nil
}
