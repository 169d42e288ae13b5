// Package stampfile times a node's stamps and its threads' spells, and keeps them in a file for the bench.
// Only the same build need read it.
package stampfile

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/poller"
)

const (
	// FlushEvery bounds what a killed node loses, and how far a file is behind.
	FlushEvery = 100 * time.Millisecond
	// A file takes mostRecordStamps, which is about 100 MB, and from then on only steps and spells.
	mostRecordStamps = 4 << 20
	// While the file can't be written, at most mostWaiting of each kind wait, and the rest are dropped.
	mostWaiting = 1 << 17
	pattern     = "*.stamps"
)

// A Batch is what the node at Addr has noted since the last one.
type Batch struct {
	Addr   string
	Stamps []Stamp
	Spells []Spell
}

// A Stamp has its time, in Unix nanoseconds.
type Stamp struct {
	stamp.Stamp
	At int64
}

// A Spell has its end, in Unix nanoseconds.
type Spell struct {
	poller.Spell
	At int64
}

// A Writer's methods never wait for the disk, and any goroutine may call them.
type Writer struct {
	stop chan struct{}
	done chan error

	mu           sync.Mutex
	waiting      Batch
	recordStamps int
}

// Create begins a new file in dir, for the node at addr.
func Create(dir, addr string) (*Writer, error) {
	file, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return nil, err
	}
	w := &Writer{stop: make(chan struct{}), done: make(chan error, 1), waiting: Batch{Addr: addr}}
	go func() { w.done <- errors.Join(w.run(file, addr), file.Close()) }()
	return w, nil
}

// Add notes a stamp that happened at some time.
func (w *Writer) Add(s stamp.Stamp, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.Point < stamp.RecordPoints {
		if w.recordStamps == mostRecordStamps {
			return
		}
		w.recordStamps++
	}
	if len(w.waiting.Stamps) < mostWaiting {
		w.waiting.Stamps = append(w.waiting.Stamps, Stamp{s, at.UnixNano()})
	}
}

// AddSpell notes a spell that has just ended.
func (w *Writer) AddSpell(s poller.Spell) {
	at := time.Now().UnixNano()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting.Spells) < mostWaiting {
		w.waiting.Spells = append(w.waiting.Spells, Spell{s, at})
	}
}

// Close writes what is waiting, and returns the error that ended the file early, if one did.
func (w *Writer) Close() error {
	close(w.stop)
	return <-w.done
}

func (w *Writer) run(file io.Writer, addr string) error {
	ticker := time.NewTicker(FlushEvery)
	defer ticker.Stop()
	encoder := gob.NewEncoder(file)
	var batch Batch
	for last := false; !last; {
		select {
		case <-ticker.C:
		case <-w.stop:
			last = true
		}
		spare := Batch{addr, batch.Stamps[:0], batch.Spells[:0]}
		w.mu.Lock()
		batch, w.waiting = w.waiting, spare
		w.mu.Unlock()
		if err := encoder.Encode(&batch); err != nil {
			return err
		}
	}
	return nil
}

// ReadAll gives take each batch of each file in dir. A file may be cut short, as by a kill.
func ReadAll(dir string, take func(*Batch)) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if ours, _ := filepath.Match(pattern, entry.Name()); ours {
			err = errors.Join(err, read(filepath.Join(dir, entry.Name()), take))
		}
	}
	return err
}

func read(path string, take func(*Batch)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for {
		var batch Batch
		err := decoder.Decode(&batch)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil {
			return err
		}
		take(&batch)
	}
}
