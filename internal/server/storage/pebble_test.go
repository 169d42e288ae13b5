package storage

import (
	"errors"
	"syscall"
	"testing"
)

func TestPebblesFatalErrorKeepsItsCause(t *testing.T) {
	g := &guardedDB{dead: make(chan struct{})}
	g.die("pebble: fatal commit error: %v", syscall.EIO)
	if !errors.Is(g.cause, syscall.EIO) {
		t.Errorf("the cause is lost in %q", g.cause)
	}
}
