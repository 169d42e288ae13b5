package cli

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// A fullFile takes only the first bytes of each write.
type fullFile struct{ *os.File }

func (f fullFile) Write(b []byte) (int, error) {
	n, _ := f.File.Write(b[:3])
	return n, syscall.ENOSPC
}

func TestANamedWatchJoinsNoEventToHalfALineInItsFile(t *testing.T) {
	for name, c := range map[string]struct {
		before string
		fills  bool
		want   string
	}{
		"empty":             {"", false, "order 2\n"},
		"whole":             {"order 1\n", false, "order 1\norder 2\n"},
		"its disk fills":    {"order 1\n", true, "order 1\norder 2\n"},
		"after a power cut": {"order 1\nord", false, "order 1\nord\norder 2\n"},
	} {
		path := filepath.Join(t.TempDir(), "events")
		if err := os.WriteFile(path, []byte(c.before), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		watch := func(to io.Writer) error {
			return asEventFile(to).consume(t.Context(), []byte("order 2\n"))
		}
		if c.fills && watch(fullFile{file}) == nil {
			t.Errorf("%s: no error", name)
		}
		err = watch(file)
		if got, _ := os.ReadFile(path); err != nil || string(got) != c.want {
			t.Errorf("%s: the file has %q, want %q; error %v", name, got, c.want, err)
		}
	}
}
