// Package journal reads the entries in journal/, and makes the two pages that list them:
// the journal's index of key decisions, and the known issues. The pages are generated so
// that adding an entry, or fixing a bug, edits no file but the entry itself. A decision is
// listed under "Other decisions" until areas.go names it.
//
// An entry begins with "# Title". A decision that no longer holds has a line that begins
// "**Superseded**", and says by what. An open bug has the line
//
//	**Open.** Rank N: what a user sees, and what to do.
//
// Lower ranks are worse. The hundreds are the section of the known issues. A bug that a reviewer agrees can't be
// fixed begins that line with "**No fix.**", and has a rank in the 400s. The page ends with journal/bugs-without-a-test.md.
package journal

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// An Entry is one file of the journal.
type Entry struct {
	// Name is the file's, without its folder or extension.
	Name  string
	Title string
	// Superseded is the rest of the line that says so, if there is one.
	Superseded string
	// Rank and Issue are those of an open bug. Rank is 0 for any other entry.
	Rank  int
	Issue string
}

// IsOpen reports whether the entry is of a bug that may yet be fixed.
func (e Entry) IsOpen() bool { return e.Rank != 0 && !e.HasNoFix() }

// HasNoFix reports whether the entry is of a bug that can't be.
func (e Entry) HasNoFix() bool { return e.Rank >= 400 }

var (
	titleLine      = regexp.MustCompile(`^# (.+)`)
	supersededLine = regexp.MustCompile(`(?m)^\*\*Superseded\*\*(.+)`)
	openLine       = regexp.MustCompile(`(?m)^\*\*(?:Open\.\*\*(?: Rank ([1-3]\d\d): (.+))?|No fix\.\*\*(?: Rank (4\d\d): (.+))?)`)
)

// Read returns the entries in one folder of the repository, by name.
func Read(repository fs.FS, folder string) ([]Entry, error) {
	files, err := fs.Glob(repository, folder+"/*.md")
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for _, file := range files {
		if path.Base(file) == "README.md" {
			continue
		}
		text, err := fs.ReadFile(repository, file)
		if err != nil {
			return nil, err
		}
		entry, err := parse(file, string(text))
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func parse(file, text string) (Entry, error) {
	title := titleLine.FindStringSubmatch(text)
	if title == nil {
		return Entry{}, fmt.Errorf("%s doesn't begin with a title", file)
	}
	entry := Entry{Name: strings.TrimSuffix(path.Base(file), ".md"), Title: title[1]}
	if match := supersededLine.FindStringSubmatch(text); match != nil {
		entry.Superseded = match[1]
	}
	if match := openLine.FindStringSubmatch(text); match != nil {
		rank, err := strconv.Atoi(match[1] + match[3])
		if err != nil {
			return Entry{}, fmt.Errorf(`%s: write "**Open.** Rank N: text", with N in the 100s for lost data, a wrong answer or a hole in security, the 200s for a lost lease, and the 300s for the rest; or "**No fix.** Rank N: text", with N in the 400s`, file)
		}
		entry.Rank, entry.Issue = rank, match[2]+match[4]
	}
	return entry, nil
}
