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

const hungUp = unix.POLLERR | unix.POLLHUP

// A pipe is the writing end of one, or of a socket that stands for one.
type pipe struct {
	fd int
	// unread is the request that counts what the reader has yet to take.
	unread uint
}

// openPipe returns nil if w is not a pipe.
func openPipe(w io.Writer) *pipe {
	f, ok := w.(*os.File)
	if !ok {
		return nil
	}
	if domain, err := unix.GetsockoptInt(int(f.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN); err == nil && domain == unix.AF_UNIX {
		return &pipe{int(f.Fd()), unix.SIOCOUTQ}
	}
	if info, err := f.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return nil
	}
	// A pipe of one page has room only when it is empty, which poll can wait for.
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETPIPE_SZ, os.Getpagesize())
	return &pipe{int(f.Fd()), unix.TIOCINQ}
}

// isNetworkSocket reports whether w is a socket that can't show what its reader has taken.
func isNetworkSocket(w io.Writer) bool {
	f, ok := w.(*os.File)
	if !ok {
		return false
	}
	domain, err := unix.GetsockoptInt(int(f.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && domain != unix.AF_UNIX
}

// awaitEmpty returns when the reader has taken all that was written.
func (p *pipe) awaitEmpty(ctx context.Context) error {
	for pause := time.Microsecond; ; pause = min(2*pause, pipePatience) {
		events := p.poll(unix.POLLOUT, pipePatience)
		switch unread, err := unix.IoctlGetUint32(p.fd, p.unread); {
		case unread == 0 && p.unread == unix.SIOCOUTQ && p.poll(0, 0)&unix.POLLERR != 0:
			return errConsumerGone // A socket is also emptied by a reader that closes it.
		case err != nil || unread == 0:
			return err
		case events&hungUp != 0:
			return errConsumerGone
		case ctx.Err() != nil:
			return ctx.Err()
		case events != 0:
			time.Sleep(pause) // It has room for more than was written.
		}
	}
}

// closed reports whether the reader has closed its end.
func (p *pipe) closed() bool { return p.poll(0, 0)&hungUp != 0 }

func (p *pipe) poll(events int16, timeout time.Duration) int16 {
	fds := []unix.PollFd{{Fd: int32(p.fd), Events: events}}
	for end := time.Now().Add(timeout); ; {
		if _, err := unix.Poll(fds, int(max(time.Until(end).Milliseconds(), 0))); err != unix.EINTR {
			return fds[0].Revents
		}
	}
}
