package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
)

const generated = "<!-- Generated from the entries in journal/ by `go run ./lab/cmd/journal-index`. Edit those instead. -->\n"

const indexHead = `# The journal

Each entry here is one design decision: the problem, what was tried, the numbers, and the wrong guesses.
Entries describe the commits that they name, so the code may have moved on. P1 to P5 and L1 to L4 are the
[promises](../docs/contributing/testing.md#the-promises-by-number), and "rule 8" is one of [the rules](../ARCHITECTURE.md#the-rules).
`

const indexTail = `
## Bugs, reviews and measurements

| folder | has |
| --- | --- |
| [bugs/](bugs) | One entry for each bug: how it showed, its cause, its fix and its test. The open ones are the [known issues](../docs/known-issues.md). |
| [reviews/](reviews) | Independent reviews and checks, with what they found. |
| [measurements/](measurements) | Runs that decided nothing by themselves. |
`

const issuesHead = `# Known issues

These are the open bugs, worst first. Those in the first three lists have a test that is expected to fail, and a journal entry that says what was tried.
Then come those that an independent reviewer agrees can't be fixed, and those that have no such test yet.
`

// sections are the headings of the known issues, for the ranks from 100, 200, 300 and 400.
var sections = []string{"Lost data, a wrong answer, or a hole in security", "A live lease is lost", "An outage, or a delay", "No fix is possible"}

// Pages returns the text of each generated page, by its path in the repository.
func Pages(repository fs.FS) (map[string]string, error) {
	decisions, err := Read(repository, "journal")
	if err != nil {
		return nil, err
	}
	bugs, err := Read(repository, "journal/bugs")
	if err != nil {
		return nil, err
	}
	page, err := index(decisions)
	if err != nil {
		return nil, err
	}
	rest, err := fs.ReadFile(repository, "journal/bugs-without-a-test.md")
	if err != nil {
		return nil, err
	}
	_, lists, _ := strings.Cut(string(rest), "\n## ")
	return map[string]string{
		"journal/README.md":    generated + page,
		"docs/known-issues.md": generated + knownIssues(bugs) + "\n## " + lists,
	}, nil
}

// index lists every decision once: the key ones, then the others by area, and last those that are superseded.
func index(decisions []Entry) (string, error) {
	unlisted := map[string]Entry{}
	for _, e := range decisions {
		unlisted[e.Name] = e
	}
	var errs []error
	take := func(name string) Entry {
		e, ok := unlisted[name]
		if !ok {
			errs = append(errs, fmt.Errorf("lab/journal/areas.go names %s twice, or there is no such entry", name))
		}
		delete(unlisted, name)
		return e
	}

	var key strings.Builder
	for i, d := range keyDecisions {
		fmt.Fprintf(&key, "%d. [%s](%s.md). %s\n", i+1, take(d.name).Title, d.name, d.why)
	}
	page := indexHead + section("The ten key decisions", key.String())

	var superseded strings.Builder
	list := func(names []string) string {
		var current strings.Builder
		for _, name := range names {
			e := take(name)
			if e.Superseded == "" {
				fmt.Fprintf(&current, "- [%s](%s.md)\n", e.Title, e.Name)
			} else {
				fmt.Fprintf(&superseded, "- [%s](%s.md). Superseded%s\n", e.Title, e.Name, e.Superseded)
			}
		}
		return current.String()
	}
	for _, area := range areas {
		page += section(area.heading, list(strings.Fields(area.names)))
	}
	page += section("Other decisions", list(slices.Sorted(maps.Keys(unlisted))))
	return page + section("Superseded", superseded.String()) + indexTail, errors.Join(errs...)
}

func knownIssues(bugs []Entry) string {
	slices.SortStableFunc(bugs, func(a, b Entry) int { return cmp.Compare(a.Rank, b.Rank) })
	// An entry's links start from journal/bugs/, and the page's from docs/.
	relink := strings.NewReplacer("](../../docs/", "](", "](../../", "](../", "](../", "](../journal/", "](", "](../journal/bugs/")
	page := issuesHead
	for i, heading := range sections {
		var list strings.Builder
		for _, e := range bugs {
			if e.Rank/100 == i+1 {
				fmt.Fprintf(&list, "- %s ([Details](../journal/bugs/%s.md))\n", relink.Replace(e.Issue), e.Name)
			}
		}
		page += section(heading, cmp.Or(list.String(), "None has a test. See [those without one](#not-yet-shown-by-a-test).\n"))
	}
	return page
}

func section(heading, body string) string {
	if body == "" {
		return ""
	}
	return "\n## " + heading + "\n\n" + body
}
