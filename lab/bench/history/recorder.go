package history

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"sync"
	"time"
)

// A stream is a sequence of frames, the last of which is empty and has the time Never:
//
//	time (8 bytes) | length (8 bytes) | records
const frameHeaderBytes = 16

const (
	frameInterval = 50 * time.Millisecond
	laneCount     = 64
	// maxLaneBytes bounds what waits for a slow checker. Beyond it Add waits,
	// which shows in the report as the generator's lag.
	maxLaneBytes = 8 << 20
	// A lane fills chunks, and begins another when one has less than recordRoom left. One
	// buffer would be copied again and again as it grew, just when a herd has the CPU.
	chunkBytes = 32 << 10
	recordRoom = 256
)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// A Recorder writes records to a stream, from any number of goroutines.
type Recorder struct {
	lanes [laneCount]Lane
	stop  chan struct{}
	done  chan error
}

// A Lane takes records and keeps them in order. There are many, so that
// goroutines seldom meet at one.
type Lane struct {
	mu      sync.Mutex
	drained sync.Cond
	full    [][]byte
	filling []byte
	_       [64]byte // Keeps lanes in different cache lines.
}

// NewRecorder starts writing frames to w.
func NewRecorder(w io.Writer, clock Clock) *Recorder {
	r := &Recorder{stop: make(chan struct{}), done: make(chan error, 1)}
	for i := range r.lanes {
		r.lanes[i].drained.L = &r.lanes[i].mu
	}
	go func() { r.done <- r.run(w, clock) }()
	return r
}

// Lane returns the same lane for the same key.
func (r *Recorder) Lane(key int) *Lane { return &r.lanes[key%laneCount] }

// Add records r, and keeps no reference to it.
func (l *Lane) Add(r *Record) {
	l.mu.Lock()
	for len(l.full) > maxLaneBytes/chunkBytes {
		l.drained.Wait()
	}
	if cap(l.filling)-len(l.filling) < recordRoom {
		l.closeChunk()
		l.filling = chunks.Get().(*[chunkBytes]byte)[:0]
	}
	l.filling = r.encode(l.filling)
	l.mu.Unlock()
}

// AwaitRoom waits while the lane is over half full. It is for work that can wait for a slow checker, so that the rest need not.
func (l *Lane) AwaitRoom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.full) > maxLaneBytes/chunkBytes/2 {
		l.drained.Wait()
	}
}

func (l *Lane) closeChunk() {
	if l.filling != nil {
		l.full, l.filling = append(l.full, l.filling), nil
	}
}

// Close writes what is pending and ends the stream. It returns the first error in writing.
func (r *Recorder) Close() error {
	close(r.stop)
	return <-r.done
}

// run goes on emptying the lanes after an error, so that Add never hangs.
func (r *Recorder) run(w io.Writer, clock Clock) error {
	out := bufio.NewWriterSize(w, 2*chunkBytes)
	ticker := time.NewTicker(frameInterval)
	defer ticker.Stop()
	var err error
	for stopped := false; !stopped; {
		select {
		case <-ticker.C:
		case <-r.stop:
			stopped = true
		}
		now := clock.Now()
		var taken [][]byte
		for i := range r.lanes {
			taken = r.lanes[i].drain(taken)
		}
		err = cmp.Or(err, writeFrame(out, now, taken...), out.Flush())
		for _, chunk := range taken {
			if cap(chunk) == chunkBytes { // A large record may have outgrown it.
				chunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
			}
		}
	}
	return cmp.Or(err, WriteFrame(out, Frame{At: Never}), out.Flush())
}

// drain appends the lane's chunks to taken, and leaves it empty.
func (l *Lane) drain(taken [][]byte) [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeChunk()
	taken, l.full = append(taken, l.full...), nil
	l.drained.Broadcast()
	return taken
}

// A Frame is a batch of encoded records. What was recorded before At is in this
// frame or an earlier one.
type Frame struct {
	At      time.Duration
	records []byte
}

// NewFrame returns a frame of some records.
func NewFrame(at time.Duration, records ...Record) Frame {
	f := Frame{At: at}
	for i := range records {
		f.records = records[i].encode(f.records)
	}
	return f
}

// Size returns the bytes that f holds.
func (f Frame) Size() int { return len(f.records) }

// WriteFrame appends f to a stream.
func WriteFrame(w io.Writer, f Frame) error { return writeFrame(w, f.At, f.records) }

func writeFrame(w io.Writer, at time.Duration, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	var header [frameHeaderBytes]byte
	binary.LittleEndian.PutUint64(header[:], uint64(at))
	binary.LittleEndian.PutUint64(header[8:], uint64(length))
	for _, part := range append([][]byte{header[:]}, parts...) {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Each calls visit with each record of the frame. It reuses the Record, but not its Members.
func (f Frame) Each(visit func(*Record)) error {
	return f.Select(func(Head) bool { return true }, visit)
}

// Select is Each for the records that are wanted. The others cost little.
func (f Frame) Select(wanted func(Head) bool, visit func(*Record)) error {
	var r Record
	for rest := f.records; len(rest) > 0; {
		head, size, err := peek(rest)
		if err != nil {
			return err
		}
		if wanted(head) {
			if err := r.decode(rest[:size]); err != nil {
				return err
			}
			visit(&r)
		}
		rest = rest[size:]
	}
	return nil
}
