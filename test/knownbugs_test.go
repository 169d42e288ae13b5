package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

// markedBugs returns the journal file of each bug that some test is expected to fail for.
func markedBugs(t *testing.T) map[string]bool {
	marked, mark := map[string]bool{}, regexp.MustCompile(`knownbug\.Expect\(t, "([a-z-]+)"`)
	check(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			for _, match := range mark.FindAllStringSubmatch(readText(t, path), -1) {
				marked["bug-"+match[1]+".md"] = true
			}
		}
		return err
	}))
	return marked
}

func TestEveryOpenBugHasAFailingTestAndIsAKnownIssue(t *testing.T) {
	_, issues, _ := strings.Cut(readText(t, "../README.md"), "## Known issues")
	issues, _, _ = strings.Cut(issues, "\n## ")
	index, marked := readText(t, "../journal/README.md"), markedBugs(t)
	paths, _ := filepath.Glob("../journal/bug-*.md") // The pattern is well formed.
	for _, path := range paths {
		name := filepath.Base(path)
		open, listed := strings.Contains(readText(t, path), "\n**Open.**"), strings.Contains(issues, "/"+name)
		if marked[name] != open || listed != open {
			t.Errorf("%s: open %v, has a marked test %v, is in the README's known issues %v", name, open, marked[name], listed)
		}
		if !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md doesn't list %s", name)
		}
		delete(marked, name)
	}
	for name := range marked {
		t.Errorf("a test is marked for journal/%s, which doesn't exist", name)
	}
}
