package stories

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEveryTestThatTheDocsNameExists(t *testing.T) {
	const root = "../../.."
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	var sources strings.Builder
	for _, dir := range []string{"lab/sim/stories", "internal/server/storage", "test/faults"} {
		paths, _ := filepath.Glob(filepath.Join(root, dir, "*_test.go")) // The pattern is well formed.
		for _, path := range paths {
			sources.WriteString(read(path))
		}
	}
	for _, name := range regexp.MustCompile(`Test[A-Z]\w+`).FindAllString(read(filepath.Join(root, "docs/contributing/testing.md")), -1) {
		if !strings.Contains(sources.String(), "func "+name+"(") {
			t.Errorf("docs/contributing/testing.md names %s, which doesn't exist", name)
		}
	}
}
