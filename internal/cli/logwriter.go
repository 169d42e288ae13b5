package cli

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// logBacklog is how many lines may wait for a reader that has stalled.
	logBacklog = 4096
	// logPatience is how long a line is waited for, so that as a rule a crash doesn't lose it.
	logPatience = 10 * time.Millisecond
	// lastLogPatience is how long a node waits for its last lines before it exits.
	lastLogPatience = time.Second
)

// A logWriter keeps whatever reads a node's log from holding up its turns.
type logWriter struct {
	lines  chan logLine
	asJSON bool

	mu sync.Mutex
	// last is closed once the last line in lines is written.
	last    chan struct{}
	dropped int
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter(out io.Writer, asJSON bool) *logWriter {
	w := &logWriter{lines: make(chan logLine, logBacklog), asJSON: asJSON, last: make(chan struct{})}
	close(w.last)
	go func() {
		for line := range w.lines {
			_, _ = out.Write(line.text) // There is nowhere to report a failure.
			close(line.written)
		}
	}()
	return w
}

func (w *logWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	line, stalled := logLine{slices.Clone(p), make(chan struct{})}, !closedWithin(w.last, 0)
	if w.dropped > 0 {
		line.text = append(w.notice(), p...)
	}
	select {
	case w.lines <- line:
		if w.last, w.dropped = line.written, 0; !stalled {
			closedWithin(w.last, logPatience)
		}
	default:
		w.dropped++
	}
	return len(p), nil
}

// notice returns the line that stands for those that were dropped. It needs w.mu.
func (w *logWriter) notice() []byte {
	message := fmt.Sprintf("%d lines of the log were dropped, since its reader had stalled", w.dropped)
	if !w.asJSON {
		return []byte(message + "\n")
	}
	var line bytes.Buffer
	slog.New(slog.NewJSONHandler(&line, nil)).Warn(message)
	return line.Bytes()
}

func (w *logWriter) flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	closedWithin(w.last, lastLogPatience)
}

func closedWithin(c <-chan struct{}, d time.Duration) bool {
	select {
	case <-c:
		return true
	default:
	}
	if d > 0 {
		select {
		case <-c:
			return true
		case <-time.After(d):
		}
	}
	return false
}
