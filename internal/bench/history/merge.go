package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

const maxFrameBytes = 2 * laneCount * maxLaneBytes

// Merge reads streams as one, and gives its frames to visit until all the
// streams have ended. It always reads the stream that is furthest behind. A
// frame is valid only during the call.
func Merge(streams []io.Reader, visit func(Frame) error) error {
	type source struct {
		io.Reader
		index int
		at    time.Duration
	}
	sources := make([]*source, len(streams))
	for i, stream := range streams {
		sources[i] = &source{stream, i, -Never}
	}
	behind := func() *source {
		return slices.MinFunc(sources, func(a, b *source) int { return cmp.Compare(a.at, b.at) })
	}
	var frame Frame
	for s := behind(); s.at != Never; s = behind() {
		if err := frame.read(s); err != nil {
			return fmt.Errorf("history %d: %w", s.index, err)
		}
		s.at = frame.At
		frame.At = behind().at
		if err := visit(frame); err != nil {
			return err
		}
	}
	return nil
}

func (f *Frame) read(r io.Reader) error {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return fmt.Errorf("%w: %v", errGarbled, err)
	}
	length := binary.LittleEndian.Uint64(header[8:])
	if length > maxFrameBytes {
		return errGarbled
	}
	f.At = time.Duration(binary.LittleEndian.Uint64(header[:]))
	f.records = slices.Grow(f.records[:0], int(length))[:length]
	if _, err := io.ReadFull(r, f.records); err != nil {
		return fmt.Errorf("%w: %v", errGarbled, err)
	}
	return nil
}
