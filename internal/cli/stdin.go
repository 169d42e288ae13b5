package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

var errInterrupted = errors.New("interrupted before the end of standard input")

// The end of the input waits so many pauses for an interrupt. They are many and short,
// so that a stall of the whole process uses up only one.
const (
	interruptPauses = 10
	interruptPause  = 5 * time.Millisecond
)

// An interruptible input fails, in place of ending, if an interrupt comes with its end. Ctrl-C
// also ends the program that writes to a pipe, and the pipe can say so before ctx does.
type interruptible struct {
	ctx   context.Context
	input io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	n, err := r.readUnlessInterrupted(p)
	if err != io.EOF || isRegularFile(r.input) {
		return n, err
	}
	for range interruptPauses {
		time.Sleep(interruptPause)
		if r.ctx.Err() != nil {
			return n, errInterrupted
		}
	}
	return n, io.EOF
}

// readUnlessInterrupted leaves the read under way after an interrupt, so that has a buffer of its own.
func (r interruptible) readUnlessInterrupted(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, errInterrupted
	}
	const most = 64 << 10
	own, done := make([]byte, min(len(p), most)), make(chan error, 1)
	go func() {
		n, err := r.input.Read(own)
		own = own[:n]
		done <- err
	}()
	select {
	case err := <-done:
		return copy(p, own), err
	case <-r.ctx.Done():
		return 0, errInterrupted
	}
}

// isRegularFile reports whether r has no writer that an interrupt could end.
func isRegularFile(r io.Reader) bool {
	file, ok := r.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// eachLine calls f with each line of r, which is valid only during the call. A last
// line without a newline counts only if r came to its end, since it may be half of one.
func eachLine(ctx context.Context, r io.Reader, f func(line []byte) error) error {
	lines := bufio.NewScanner(input.Decode(interruptible{ctx, r}))
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		return bufio.ScanLines(data, atEOF && lines.Err() == nil)
	})
	lines.Buffer(make([]byte, 64<<10), api.MaxBatchBytes+len("\r\n"))
	for lines.Scan() {
		// Files that were joined each bring their own mark.
		if err := f(bytes.TrimPrefix(lines.Bytes(), []byte(input.BOM))); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errors.New("a line of standard input is over the limit on an event's size: split it, or append a reference to it")
	}
	return lines.Err()
}

func readBatch(ctx context.Context, r io.Reader) (events [][]byte, err error) {
	size := 0
	err = eachLine(ctx, r, func(line []byte) error {
		if size += len(line); size > api.MaxBatchBytes || len(events) == api.MaxBatchEvents {
			return fmt.Errorf("a batch has at most %d events and %d bytes: split it", api.MaxBatchEvents, api.MaxBatchBytes)
		}
		events = append(events, bytes.Clone(line))
		return nil
	})
	return events, err
}

// readRaw returns all of r as one event.
func readRaw(ctx context.Context, r io.Reader) ([][]byte, error) {
	event, err := io.ReadAll(io.LimitReader(interruptible{ctx, r}, api.MaxBatchBytes+1))
	if len(event) > api.MaxBatchBytes {
		return nil, errors.New("standard input is over the limit on an event's size: split it, or append a reference to it")
	}
	return [][]byte{event}, err
}

// meansStdin reports whether argument i is a dash that doesn't come after --.
func (in invocation) meansStdin(i int) bool {
	return len(in.args) > i && in.args[i] == "-" && (in.ArgsLenAtDash() < 0 || in.ArgsLenAtDash() > i)
}

// notEmpty is the input that a PAYLOAD or VALUE of - stands for. If that is empty, the dash was
// probably meant as itself, and succeeding without it would lose it.
type notEmpty struct {
	input io.Reader
	begun bool
}

func (r *notEmpty) Read(p []byte) (int, error) {
	n, err := r.input.Read(p)
	if r.begun = r.begun || n > 0; err == io.EOF && !r.begun {
		err = usagef("a dash stands for standard input, which is empty: to store a dash, write `-- -`")
	}
	return n, err
}
