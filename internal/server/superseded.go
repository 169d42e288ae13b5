package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/tideline/internal/durable"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/node"
)

// A supersededMark is the path of an empty file that keeps a member stopped once another history has superseded its own.
// A supervisor would otherwise start it again, and it could serve until it heard a second time.
type supersededMark string

func supersededFile(dir string, member disk.Identity) supersededMark {
	return supersededMark(filepath.Join(dir, fmt.Sprintf("superseded-%016x", member.Node)))
}

// check fails if the file is there.
func (m supersededMark) check() error {
	switch _, err := os.Lstat(string(m)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return m.advise(fmt.Errorf("%w, as this node heard when it last ran", node.ErrSuperseded))
}

// note makes the file if that is why a boot has ended, and returns the reason with what to do about it.
func (m supersededMark) note(ended error) error {
	if !errors.Is(ended, node.ErrSuperseded) {
		return ended
	}
	if err := errors.Join(os.WriteFile(string(m), nil, 0o600), durable.SyncName(string(m))); err != nil {
		return fmt.Errorf("%w. Keep this node from starting again, since it could not note that: %w", ended, err)
	}
	return m.advise(ended)
}

func (m supersededMark) advise(why error) error {
	return fmt.Errorf("%w. Keep the disk until you have chosen a history: see Histories in docs/disasters.md."+
		" To go on with this one, stop every node of the other for good, and delete %s", why, m)
}
