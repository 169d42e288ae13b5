package mutants

import (
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// Only "make sim-mutants" builds and runs them. This keeps them from going stale in between.
func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range slices.Concat(All, Leaks) {
		checkEdits(t, m)
	}
}

func TestEveryStoryExistsAndHasItsMutant(t *testing.T) {
	for name, story := range Stories {
		if !slices.ContainsFunc(All, func(m Mutant) bool { return m.Name == name }) {
			t.Errorf("no mutant is named %s", name)
		}
		if !slices.Contains(testsOf(t, story.Package), story.Run) {
			t.Errorf("mutant %s: there is no story %s", name, story.Run)
		}
	}
}

// Only "make heuristics" runs the tests without the heuristics.
func TestEveryHeuristicStillAppliesAndHasItsTest(t *testing.T) {
	seen := map[string]bool{}
	for _, h := range Heuristics {
		if seen[h.Name] {
			t.Errorf("two heuristics are named %s", h.Name)
		}
		seen[h.Name] = true
		checkEdits(t, h.mutant())
		if !slices.ContainsFunc(testsOf(t, h.Test.Package), regexp.MustCompile(h.Test.pattern()[0]).MatchString) {
			t.Errorf("heuristic %s: package %s has no test %s", h.Name, h.Test.Package, h.Test.Run)
		}
	}
}

func checkEdits(t *testing.T, m Mutant) {
	t.Helper()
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

var testFunc = regexp.MustCompile(`(?m)^func (Test\w+)\(`)

func testsOf(t *testing.T, pkg string) (names []string) {
	t.Helper()
	files, _ := filepath.Glob(filepath.Join("../../../internal", pkg, "*_test.go")) // The pattern is well formed.
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range testFunc.FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}
