package repo

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	link      = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)]*))?\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug = regexp.MustCompile(`[^a-z0-9_ -]`)
	code      = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
)

func hasHeading(text, slug string) bool {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == slug {
			return true
		}
	}
	return false
}

// The journal describes old commits, so only its links to its own files must still lead somewhere.
func TestLinksLeadSomewhere(t *testing.T) {
	for _, name := range files(t, ".md") {
		inJournal := strings.HasPrefix(name, "journal/")
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(readText(t, name), ""), -1) {
			target := name
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			if inJournal && !strings.HasPrefix(target, "journal/") {
				continue
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which doesn't exist", name, target)
			} else if match[2] != "" && !inJournal && !hasHeading(readText(t, target), match[2]) {
				t.Errorf("%s links to %s#%s, which is no heading", name, target, match[2])
			}
		}
	}
}

func TestCommentsNameJournalEntriesThatExist(t *testing.T) {
	entry := regexp.MustCompile(`journal/[a-z0-9/-]+\.md`)
	for _, name := range append(files(t, ".go"), "Makefile") {
		for _, named := range entry.FindAllString(readText(t, name), -1) {
			if _, err := fs.Stat(repository, named); err != nil {
				t.Errorf("%s names %s, which doesn't exist", name, named)
			}
		}
	}
}

func TestCodeNamesPagesThatExist(t *testing.T) {
	page := regexp.MustCompile(`(?:^|[^a-z/])(docs/[a-z0-9/-]+\.md)`)
	for _, extension := range []string{".go", ".proto", ".yaml", ".service", ".cfg"} {
		for _, name := range files(t, extension) {
			for _, named := range page.FindAllStringSubmatch(readText(t, name), -1) {
				if _, err := fs.Stat(repository, named[1]); err != nil {
					t.Errorf("%s names %s, which doesn't exist", name, named[1])
				}
			}
		}
	}
}
