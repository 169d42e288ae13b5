// Package mutants shows that the simulator bites. Each mutant breaks one of the
// protocol's rules by a small edit of the source, and the simulator must then
// find a seed that fails, or fail the story that Stories names. The edits reach the
// compiler as an overlay, so the production code has no switches and the working tree
// is never touched.
// Heuristics uses the same means to show that each heuristic has a test that needs it.
package mutants

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Mutant is the protocol with one rule broken.
type Mutant struct {
	// Name is the rule's number, and a letter if the rule has several parts.
	Name string
	// Fault says what the broken code does.
	Fault string
	Edits []Edit
}

// An Edit replaces text that occurs exactly once in a file under internal/.
type Edit struct{ File, Old, New string }

// Sources returns the edited files of the module at root, by absolute path.
func (m Mutant) Sources(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, edit := range m.Edits {
		path, err := filepath.Abs(filepath.Join(root, "internal", edit.File))
		if err != nil {
			return nil, err
		}
		if sources[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(text)
		}
		if n := strings.Count(sources[path], edit.Old); n != 1 {
			return nil, fmt.Errorf("mutant %s: %s has %q %d times, not once: update the mutant", m.Name, edit.File, edit.Old, n)
		}
		sources[path] = strings.Replace(sources[path], edit.Old, edit.New, 1)
	}
	return sources, nil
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

// Build compiles a command of the module at root with the mutant's edits. It
// keeps its files in dir, and returns the path of the program.
func (m Mutant) Build(root, command, dir string) (string, error) {
	overlay, err := m.overlay(root, dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "mutant")
	build := exec.Command("go", "build", "-ldflags=-w", "-overlay", overlay, "-o", program, command)
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build mutant %s: %w\n%s", m.Name, err, output)
	}
	return program, nil
}
