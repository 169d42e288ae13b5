package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"
)

// An ear calls heard when it is written some words.
type ear struct {
	words string
	heard func()
}

func (e ear) Write(p []byte) (int, error) {
	if strings.Contains(string(p), e.words) {
		e.heard()
	}
	return len(p), nil
}

func TestALockSaysWhichAddressItCannotReach(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	Run(ctx, strings.Fields("lock job --addr 127.0.0.1:1 --timeout 100ms -- true"), strings.NewReader(""), io.Discard, ear{"127.0.0.1:1", cancel})
	if ctx.Err() != context.Canceled {
		t.Error("it never named the address")
	}
}
