package cli

import (
	"context"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pipePatience is how often a wait for a pipe's reader looks whether it should end.
const pipePatience = 100 * time.Millisecond

// A pipe is the writing end of one.
type pipe struct{ fd int }

// openPipe returns nil if w is not a pipe.
func openPipe(w io.Writer) *pipe {
	f, ok := w.(*os.File)
	if !ok {
		return nil
	}
	if info, err := f.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return nil
	}
	// A pipe of one page has room only when it is empty, which poll can wait for.
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETPIPE_SZ, os.Getpagesize())
	return &pipe{int(f.Fd())}
}

// awaitEmpty returns when the reader has taken all that was written.
func (p *pipe) awaitEmpty(ctx context.Context) error {
	for {
		events := p.poll(unix.POLLOUT, pipePatience)
		switch unread, err := unix.IoctlGetUint32(p.fd, unix.TIOCINQ); {
		case err != nil || unread == 0:
			return err
		case events&unix.POLLERR != 0:
			return errConsumerGone
		case ctx.Err() != nil:
			return ctx.Err()
		case events != 0:
			time.Sleep(time.Millisecond) // The pipe is larger than a page after all.
		}
	}
}

// closedWithin reports whether the reader has closed its end, or does within d.
func (p *pipe) closedWithin(d time.Duration) bool { return p.poll(0, d)&unix.POLLERR != 0 }

func (p *pipe) poll(events int16, timeout time.Duration) int16 {
	fds := []unix.PollFd{{Fd: int32(p.fd), Events: events}}
	for end := time.Now().Add(timeout); ; {
		if _, err := unix.Poll(fds, int(max(time.Until(end).Milliseconds(), 0))); err != unix.EINTR {
			return fds[0].Revents
		}
	}
}
