package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// detach keeps a reader that has stalled or gone from holding up or ending a command that looks after a service.
// Lines may then be dropped. It returns a function that waits a little for those so far.
func (o *output) detach() (flush func()) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // COMMAND would inherit signal.Ignore.
	stdout, stderr := newLogWriter(o.stdout, o.json), newLogWriter(o.stderr, false)
	o.stdout, o.stderr = stdout, stderr
	return func() {
		stdout.flush()
		stderr.flush()
	}
}
