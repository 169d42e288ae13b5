package mutants

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A toolchain runs the go command in the module at root. With nothing else set, it builds the code as it is.
type toolchain struct {
	root       string
	flags, env []string
}

func (t toolchain) run(verb string, args ...string) (output string, err error) {
	command := exec.Command("go", slices.Concat([]string{verb}, t.flags, args)...)
	command.Dir, command.Env = t.root, append(os.Environ(), t.env...)
	text, err := command.CombinedOutput()
	return string(text), err
}

// toolchain returns one that builds with the mutant's edits, and writes only to dir. A mutant's
// objects take up to a few hundred megabytes, so those of all mutants could fill the disk if Go's
// build cache kept them.
func (m Mutant) toolchain(root, dir string) (toolchain, error) {
	overlay, err := m.overlay(root, dir)
	if err != nil {
		return toolchain{}, err
	}
	cache := filepath.Join(dir, "cache")
	if err := linkBuildCache(cache); err != nil {
		return toolchain{}, fmt.Errorf("make a build cache for mutant %s: %w", m.Name, err)
	}
	return toolchain{root: root, flags: []string{"-overlay", overlay}, env: []string{"GOCACHE=" + cache}}, nil
}

// overlay writes the edited files to dir, and returns the value for the go command's -overlay flag.
func (m Mutant) overlay(root, dir string) (string, error) {
	sources, err := m.Sources(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, text := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	encoded, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always encode.
	return overlay, os.WriteFile(overlay, encoded, 0o644)
}

// linkBuildCache makes a build cache in dir, with a symbolic link to each entry of the user's.
func linkBuildCache(dir string) error {
	output, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return err
	}
	shared := strings.TrimSpace(string(output))
	for i := range 256 {
		folder := fmt.Sprintf("%02x", i)
		entries, err := os.ReadDir(filepath.Join(shared, folder))
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Join(dir, folder), 0o755); err != nil {
			return err
		}
		for _, entry := range entries {
			if err := os.Symlink(filepath.Join(shared, folder, entry.Name()), filepath.Join(dir, folder, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
