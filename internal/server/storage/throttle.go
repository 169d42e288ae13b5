package storage

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	// Background work rests after each workSlice, so that it never keeps a core from the node's turns for longer.
	workSlice = 500 * time.Microsecond
	// longestRest keeps one slow step, such as a sync, from stopping the work for many times as long.
	longestRest = 50 * time.Millisecond
	// flushBytes is how much a large file may have that is not on its way to the device. The
	// log's syncs wait behind whatever is flushed, so megabytes at once would delay appends.
	flushBytes = 256 << 10
)

var errClosing = errors.New("the store is closing")

// A throttle holds one goroutine's background work to a share of its time, and stops it while the node gives way.
type throttle struct {
	env *env
	// share is how much of the time it may work, or 0 for half.
	share float64
	// hurried has it only yield, for work that others wait for or that has a pace of its own.
	hurried bool
	// finishes has it go on while the Store is closing.
	finishes bool

	wokeAt time.Time
	// worked is the time between its rests so far. owed is the rest that is due, since sleeps are not exact.
	worked, owed time.Duration
}

// resume follows a wait for more work, which must not count as work.
func (t *throttle) resume() { t.wokeAt = time.Now() }

// rest is called between small steps. It fails once the Store is closing or has failed.
func (t *throttle) rest() error {
	step := time.Since(t.wokeAt)
	switch {
	case step < workSlice:
	case t.hurried || t.wokeAt.IsZero():
		runtime.Gosched()
		t.resume()
	default:
		share := cmp.Or(t.share, 0.5)
		t.worked += step
		t.owed = min(max(t.owed, -workSlice)+time.Duration(float64(step)*(1-share)/share), longestRest)
		began := time.Now()
		time.Sleep(t.owed)
		t.owed -= time.Since(began)
		for t.env.yielding.left() > 0 && t.env.sleep(t.env.yielding.left()) {
		}
		t.resume()
	}
	if t.env.isClosing() && !t.finishes {
		return errClosing
	}
	return t.env.failure()
}

// A yielding is a time for which background work stands still. Such times may add up to only a
// share of all time, or a cluster in constant trouble would never pack its logs.
type yielding struct {
	until atomic.Pointer[time.Time]
	// earnedAt is when the time so far given will have been earned. It belongs to the node's turns.
	earnedAt time.Time
}

const (
	// One part in yieldShare of the time may be given, and up to longestYield at once.
	yieldShare   = 3
	longestYield = 3 * time.Second
)

func (y *yielding) left() time.Duration {
	if until := y.until.Load(); until != nil {
		return max(time.Until(*until), 0)
	}
	return 0
}

// GiveWay implements disk.Packs.
func (s *Store) GiveWay(d time.Duration) {
	y, now := &s.yielding, time.Now()
	added := d - y.left()
	if debt := max(y.earnedAt.Sub(now), 0) + yieldShare*added; added >= workSlice && debt <= yieldShare*longestYield {
		y.earnedAt = now.Add(debt)
		y.until.Store(new(now.Add(d)))
	}
}

// A pacedWriter rests between pieces. If it has a file, it sends each piece on to the device.
type pacedWriter struct {
	to               io.Writer
	file             vfs.File
	pace             *throttle
	written, flushed int64
	copied           []byte
}

func (w *pacedWriter) Write(b []byte) (int, error) {
	for piece := range slices.Chunk(b, flushBytes) {
		if err := w.pace.rest(); err != nil {
			return 0, err
		}
		// A file in memory may change what it is given, and a pack is compared with its bytes afterwards.
		if w.file != nil && w.file.Fd() == vfs.InvalidFd {
			w.copied = append(w.copied[:0], piece...)
			piece = w.copied
		}
		if _, err := w.to.Write(piece); err != nil {
			return 0, err
		}
		if w.written += int64(len(piece)); w.file != nil && w.written-w.flushed >= flushBytes {
			if _, err := w.file.SyncTo(w.written); err != nil {
				return 0, err
			}
			w.flushed = w.written
		}
	}
	return len(b), nil
}

// writePaced makes a file and syncs its contents, but not its name. After a failure there is no such file.
func (d directory) writePaced(name string, pace *throttle, write func(io.Writer) error) (size int64, err error) {
	f, err := d.fs.Create(d.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	w := &pacedWriter{to: f, file: f, pace: pace}
	if err = write(w); err == nil {
		err = f.SyncData()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return 0, errors.Join(err, d.remove(name))
	}
	return w.written, nil
}

// writeLarge is writePaced for contents that are in memory.
func (d directory) writeLarge(name string, contents []byte, pace *throttle) error {
	_, err := d.writePaced(name, pace, func(to io.Writer) error {
		_, err := to.Write(contents)
		return err
	})
	return err
}

// compare fails unless a file begins with these bytes.
func compare(f io.ReaderAt, want []byte, pace *throttle) error {
	reader := fileReaders.Get().(*fileReader)
	defer fileReaders.Put(reader)
	for at := 0; at < len(want); at += flushBytes {
		if err := pace.rest(); err != nil {
			return err
		}
		piece := want[at:min(at+flushBytes, len(want))]
		reader.whole = slices.Grow(reader.whole[:0], len(piece))[:len(piece)]
		if n, err := f.ReadAt(reader.whole, int64(at)); !bytes.Equal(reader.whole[:n], piece) {
			return cmp.Or(err, logfile.ErrDamaged)
		}
	}
	return nil
}
