// Command journal-index writes journal/README.md and docs/known-issues.md from the
// journal's entries. Run it in the root of the repository.
package main

import (
	"fmt"
	"os"

	"github.com/harborline/tideline/lab/journal"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "journal-index:", err)
		os.Exit(1)
	}
}

func run() error {
	pages, err := journal.Pages(os.DirFS("."))
	if err != nil {
		return err
	}
	for path, text := range pages {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}
