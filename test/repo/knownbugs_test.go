package repo

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/tideline/lab/journal"
)

// markedBugs returns the name of each bug that some test is expected to fail for.
func markedBugs(t *testing.T) map[string]bool {
	marked, mark := map[string]bool{}, regexp.MustCompile(`knownbug\.Expect\(t, "([a-z0-9-]+)"`)
	for _, name := range files(t, "_test.go") {
		for _, match := range mark.FindAllStringSubmatch(readText(t, name), -1) {
			marked[match[1]] = true
		}
	}
	scripts, _ := fs.Glob(repository, "test/open/testdata/*/*-*.py") // The pattern is well formed.
	for _, script := range scripts {
		marked[strings.TrimSuffix(path.Base(script), ".py")] = true
	}
	return marked
}

func TestEveryOpenBugHasAFailingTest(t *testing.T) {
	bugs, err := journal.Read(repository, "journal/bugs")
	check(t, err)
	marked := markedBugs(t)
	for _, bug := range bugs {
		if open := bug.IsOpen(); marked[bug.Name] != open && !bug.HasNoFix() {
			t.Errorf("journal/bugs/%s.md: open %v, has a marked test %v", bug.Name, open, marked[bug.Name])
		}
		delete(marked, bug.Name)
	}
	for name := range marked {
		t.Errorf("a test is marked for journal/bugs/%s.md, which doesn't exist", name)
	}
}

func TestTheKnownIssuesAndTheJournalsIndexAreCurrent(t *testing.T) {
	pages, err := journal.Pages(repository)
	check(t, err)
	for name, text := range pages {
		if readText(t, name) != text {
			t.Errorf("%s is out of date: go run ./lab/cmd/journal-index", name)
		}
	}
}
