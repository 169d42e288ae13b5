package repo

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// pip installs nothing over a package of the same version, and exits 0. So each release must have a new one.
func TestThePackagesCarryTheVersionOfTheRelease(t *testing.T) {
	find := func(file, pattern string) string {
		text, err := os.ReadFile(filepath.Join(root, file))
		if err != nil {
			t.Fatal(err)
		}
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		if match == nil {
			t.Fatalf("%s has no match for %s", file, pattern)
		}
		return string(match[1])
	}
	release := find("internal/cli/version.go", `const release = "([0-9.]+)`)
	for file, pattern := range map[string]string{
		"package.json": `"version": "(.*)"`, "package-lock.json": `"version": "(.*)"`, "clients/python/pyproject.toml": `(?m)^version = "(.*)"`,
	} {
		if version := find(file, pattern); version != release {
			t.Errorf("%s has version %s, and the command has %s", file, version, release)
		}
	}

	last, first := find("CHANGELOG.md", `(?m)^## (\d+\.\d+\.\d+)`), find("CHANGELOG.md", `(?m)^## (\S+)`)
	order := slices.CompareFunc(strings.Split(release, "."), strings.Split(last, "."), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
	if first == last && order != 0 || first != last && order <= 0 {
		t.Errorf("the version is %s, but the changelog begins with %s, and its last release is %s", release, first, last)
	}
}
