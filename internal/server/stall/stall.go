// Package stall notices when a node keeps others waiting, finds the cause, logs it and counts it.
//
// To its peers and its clients every stall looks the same. Only the node itself can tell
// a slow disk from a long turn, a collection, or a machine that didn't run it.
package stall

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// Shortest is the least that counts as a stall.
	Shortest = 20 * time.Millisecond
	// One that lasts for alarming is logged as a warning.
	alarming = time.Second
	// For quietFor after a stall is logged, others with its cause are logged only at the debug
	// level, unless they are twice as long. A slow disk would otherwise fill the log.
	quietFor = 10 * time.Second
)

// A Cause says what took most of a stall.
type Cause string

// These are the causes.
const (
	// Disk is a write and its sync.
	Disk Cause = "disk"
	// Work is the thread's own: it was running.
	Work Cause = "work"
	// Collector is Go's garbage collector, which stopped the thread or made it wait.
	Collector Cause = "collector"
	// CPU means that the thread was ready, and the kernel ran others.
	CPU Cause = "cpu"
	// Paused is any other wait: the process was stopped or swapped out, its virtual machine
	// wasn't run, or the thread waited for a lock or for Go's scheduler.
	Paused Cause = "paused"
)

// Causes lists them all.
var Causes = []Cause{Disk, Work, Collector, CPU, Paused}

// A Total sums the stalls of one cause.
type Total struct {
	Count uint64
	Time  time.Duration
}

// A Log takes one node's stalls, from any goroutine. A nil Log ignores them.
type Log struct {
	logger *slog.Logger

	mu      sync.Mutex
	byCause map[Cause]history
}

type history struct {
	Total
	// The last that was logged in full had loggedLength.
	loggedAt     time.Time
	loggedLength time.Duration
}

// NewLog returns a Log that writes to logger.
func NewLog(logger *slog.Logger) *Log { return &Log{logger: logger, byCause: map[Cause]history{}} }

// Note records that something took the given time, if that is a stall. The details are as for slog.
func (l *Log) Note(what string, cause Cause, length time.Duration, details ...any) {
	if l == nil || length < Shortest {
		return
	}
	details = append([]any{"what", what, "for", round(length), "cause", string(cause)}, details...)
	level := l.count(cause, length, time.Now())
	// The log may be on the very disk that stalls, so nobody waits for it.
	go l.logger.Log(context.Background(), level, "stalled", details...)
}

func (l *Log) count(cause Cause, length time.Duration, now time.Time) slog.Level {
	l.mu.Lock()
	defer l.mu.Unlock()
	h, level := l.byCause[cause], slog.LevelDebug
	h.Count++
	h.Time += length
	if now.Sub(h.loggedAt) >= quietFor || length >= 2*h.loggedLength || length >= alarming {
		h.loggedAt, h.loggedLength = now, length
		if level = slog.LevelInfo; length >= alarming {
			level = slog.LevelWarn
		}
	}
	l.byCause[cause] = h
	return level
}

// Total returns the sum of the stalls with a cause.
func (l *Log) Total(cause Cause) Total {
	if l == nil {
		return Total{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byCause[cause].Total
}

func round(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
