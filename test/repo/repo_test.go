// Package repo checks the repository itself: its layout, its words, and that its documents
// agree with the code and with each other. It starts no process.
package repo

import (
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

const root = "../.."

var repository = os.DirFS(root)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readText(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	check(t, err)
	return string(text)
}

// files returns the paths of the repository's files whose names end in suffix.
func files(t *testing.T, suffix string) (names []string) {
	t.Helper()
	check(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && (strings.HasPrefix(path.Base(name), ".") || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
		return err
	}))
	return names
}
