package mutants

import (
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

// Only "make sim-mutants" builds and runs them. This keeps them from going stale in between.
func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range slices.Concat(All, Leaks) {
		sources, err := m.Sources("../../..")
		if err != nil {
			t.Error(err)
		}
		for path, text := range sources {
			if _, err := parser.ParseFile(token.NewFileSet(), path, text, 0); err != nil {
				t.Errorf("mutant %s: %v", m.Name, err)
			}
		}
	}
}
