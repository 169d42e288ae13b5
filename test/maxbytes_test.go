package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestNoFileToDeployDeletesBeforeTheRetention(t *testing.T) {
	names, err := filepath.Glob("../deploy/*")
	check(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "alerts") }) {
		if text, _ := os.ReadFile(name); strings.Contains(string(text), "MAX_BYTES") || strings.Contains(string(text), "max-bytes") {
			t.Errorf("%s sets --max-bytes", name)
		}
	}
}
