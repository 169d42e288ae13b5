// Package mutants shows that the simulator bites. Each mutant breaks one of the
// protocol's rules by a small edit of the source, and the simulator must then
// find a seed that fails, or fail the story that Stories names. The edits reach the
// compiler as an overlay, so the production code has no switches and the working tree
// is never touched.
// Heuristics uses the same means to show that each heuristic has a test that needs it.
package mutants

import (
	"fmt"
	"os"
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

// Build compiles a command of the module at root with the mutant's edits. It
// keeps its files in dir, and returns the path of the program.
func (m Mutant) Build(root, command, dir string) (string, error) {
	mutated, err := m.toolchain(root, dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "mutant")
	if output, err := mutated.run("build", "-ldflags=-w", "-o", program, command); err != nil {
		return "", fmt.Errorf("build mutant %s: %w\n%s", m.Name, err, output)
	}
	return program, nil
}
