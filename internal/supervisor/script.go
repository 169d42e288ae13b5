package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
)

// ErrNotRunnable means that a command's file is there, and the kernel can't run it. Trying again won't help.
var ErrNotRunnable = errors.New("it can't be run")

// ExplainStart names the usual causes of err, if that came from starting child. The kernel's own word
// for a script with CRLF line ends is that there is no such file.
func ExplainStart(child *exec.Cmd, err error) error {
	if errors.Is(err, syscall.ENOEXEC) {
		return fmt.Errorf("%w: a script must begin with #!, with no byte order mark before it, and a binary must be for this machine", ErrNotRunnable)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, missing := os.Stat(child.Path); missing == nil {
			return fmt.Errorf("%w: its interpreter is missing, or its lines end in CRLF", ErrNotRunnable)
		}
	}
	return err
}
