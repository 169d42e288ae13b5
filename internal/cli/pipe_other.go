//go:build !linux

package cli

import (
	"context"
	"io"
)

// Outside Linux, a pipe is taken for any other output.
type pipe struct{}

func openPipe(io.Writer) *pipe                 { return nil }
func isNetworkSocket(io.Writer) bool           { return false }
func (*pipe) awaitEmpty(context.Context) error { return nil }
func (*pipe) closed() bool                     { return false }
