package repo

import (
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/harborline/tideline/"

// directory returns where the package is that ARCHITECTURE.md calls name.
func directory(name string) string {
	if strings.HasPrefix(name, "./") {
		return path.Clean(name)
	}
	for _, group := range []string{"internal/protocol", "internal/server"} {
		if _, err := os.Stat(path.Join(root, group, name)); err == nil {
			return path.Join(group, name)
		}
	}
	return path.Join("internal", name)
}

// listedPackages returns the directories in a list of ARCHITECTURE.md, from the top.
func listedPackages(list string) (dirs []string) {
	for _, row := range regexp.MustCompile(`(?m)^ *([a-z./-]+(?:, [a-z./-]+)*)  +\S`).FindAllStringSubmatch(list, -1) {
		for name := range strings.SplitSeq(row[1], ", ") {
			dirs = append(dirs, directory(name))
		}
	}
	return dirs
}

// ownImports returns the directories of this module that the package in dir imports.
func ownImports(t *testing.T, dir string) (dirs []string) {
	t.Helper()
	names, _ := filepath.Glob(path.Join(root, dir, "*.go"))
	if len(names) == 0 {
		t.Errorf("there is no package %s", dir)
	}
	for _, name := range slices.DeleteFunc(names, func(n string) bool { return strings.HasSuffix(n, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if imported, ok := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ok {
				dirs = append(dirs, imported)
			}
		}
	}
	return dirs
}

func TestImportsPointDownTheListOfPackages(t *testing.T) {
	_, section, _ := strings.Cut(readText(t, "ARCHITECTURE.md"), "## Packages")
	blocks := strings.Split(section, "```")
	product, tools := listedPackages(blocks[1]), listedPackages(blocks[3])
	listed := slices.Concat(product, tools)
	for i, dir := range product {
		allowed := product[i:]
		if dir == "internal/cli" {
			allowed = slices.Concat(allowed, tools)
		}
		for _, imported := range ownImports(t, dir) {
			owner := imported // A package that isn't listed counts as part of the one that it is in.
			for owner != "." && !slices.Contains(listed, owner) {
				owner = path.Dir(owner)
			}
			if !slices.Contains(allowed, owner) {
				t.Errorf("%s imports %s, which ARCHITECTURE.md doesn't list below it", dir, imported)
			}
		}
	}
	for _, group := range []string{"internal", "internal/protocol", "internal/server"} {
		entries, _ := os.ReadDir(path.Join(root, group))
		for _, entry := range entries {
			if dir := path.Join(group, entry.Name()); entry.IsDir() && !slices.Contains(listed, dir) {
				t.Errorf("ARCHITECTURE.md doesn't list %s", dir)
			}
		}
	}
}

// A file that is named without its package is in the package named before it.
func TestTheWalksGoThroughFilesThatExist(t *testing.T) {
	var dir string
	for _, name := range regexp.MustCompile("`(?:([a-z/]+)/)?([a-z_]+\\.go)`").FindAllStringSubmatch(readText(t, "ARCHITECTURE.md"), -1) {
		if name[1] != "" {
			dir = name[1]
		}
		if _, err := os.Stat(path.Join(root, directory(dir), name[2])); err != nil {
			t.Errorf("ARCHITECTURE.md names %s: %v", name[0], err)
		}
	}
}
