package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxFrameBytes = 2 * laneCount * maxLaneBytes
	framesAhead   = 1200
)

// A source is a stream that is being merged.
type source struct {
	index  int
	at     time.Duration
	frames chan Frame
	room   *semaphore.Weighted
	most   int64 // The size of room.
	err    error // Why frames was closed.
}

// Merge reads streams as one, and gives its frames to visit until all the
// streams have ended. It always takes from the stream that is furthest behind,
// and reads each up to bytesAhead ahead.
func Merge(streams []io.Reader, bytesAhead int64, visit func(Frame) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	sources := make([]*source, len(streams))
	for i, stream := range streams {
		sources[i] = &source{index: i, at: -Never, frames: make(chan Frame, framesAhead), room: semaphore.NewWeighted(bytesAhead), most: bytesAhead}
		go sources[i].readAhead(ctx, stream)
	}
	behind := func() *source {
		return slices.MinFunc(sources, func(a, b *source) int { return cmp.Compare(a.at, b.at) })
	}
	for s := behind(); s.at != Never; s = behind() {
		frame, ok := <-s.frames
		if !ok {
			return fmt.Errorf("history %d: %w", s.index, s.err)
		}
		s.room.Release(s.weight(frame))
		s.at = frame.At
		frame.At = behind().at
		if err := visit(frame); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) readAhead(ctx context.Context, r io.Reader) {
	defer close(s.frames)
	for frame := (Frame{}); frame.At != Never; {
		if frame, s.err = readFrame(r); s.err != nil || s.room.Acquire(ctx, s.weight(frame)) != nil {
			return
		}
		select {
		case s.frames <- frame:
		case <-ctx.Done():
			return
		}
	}
}

func (s *source) weight(f Frame) int64 { return min(int64(f.Size()), s.most) }

func readFrame(r io.Reader) (Frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return Frame{}, fmt.Errorf("%w: %v", errGarbled, err)
	}
	length := binary.LittleEndian.Uint64(header[8:])
	if length > maxFrameBytes {
		return Frame{}, errGarbled
	}
	f := Frame{time.Duration(binary.LittleEndian.Uint64(header[:])), make([]byte, length)}
	if _, err := io.ReadFull(r, f.records); err != nil {
		return Frame{}, fmt.Errorf("%w: %v", errGarbled, err)
	}
	return f, nil
}
