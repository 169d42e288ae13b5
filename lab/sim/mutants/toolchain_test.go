package mutants

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestAMutantLeavesNothingInTheBuildCache(t *testing.T) {
	root, cache := t.TempDir(), t.TempDir()
	t.Setenv("GOCACHE", cache)
	if err := os.Mkdir(filepath.Join(root, "internal"), 0o755); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"go.mod": "module m\n", "internal/main.go": "package main\nfunc main() { println(1) }\n"} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if output, err := (toolchain{root: root}).run("build", "-o", os.DevNull, "./internal"); err != nil {
		t.Fatal(output)
	}
	entries := func() []string {
		names, _ := filepath.Glob(filepath.Join(cache, "*", "*"))
		return names
	}
	before := entries()

	program, err := Mutant{Name: "two", Edits: []Edit{{"main.go", "(1)", "(2)"}}}.Build(root, "./internal", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command(program).CombinedOutput(); err != nil || string(output) != "2\n" {
		t.Fatalf("the mutant printed %q: %v", output, err)
	}
	if after := entries(); !slices.Equal(after, before) {
		t.Errorf("the cache went from %d entries to %d", len(before), len(after))
	}
}
