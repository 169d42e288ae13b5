package journal

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

const generated = "<!-- Generated from the entries in journal/ by `go run ./lab/cmd/journal-index`. Edit those instead. -->\n"

const indexHead = `# The journal

Each entry here is one key decision: the problem, what was tried, the numbers, and the wrong guesses.
Entries describe the commits that they name, so the code may have moved on. P1 to P5 and L1 to L4 are the
[promises](../docs/contributing/testing.md#the-promises-by-number), and "rule 8" is one of [the rules](../ARCHITECTURE.md#the-rules).

For the core, read [the protocol](protocol.md), [renewals](renewals.md), [storage](storage.md) and [the simulator](simulator.md) first.

| folder | has |
| --- | --- |
| [bugs/](bugs) | One entry for each bug: how it showed, its cause, its fix and its test. The open ones are the [known issues](../docs/known-issues.md). |
| [reviews/](reviews) | Independent reviews and checks, with what they found. |
| [measurements/](measurements) | Runs that decided nothing by themselves. |
`

const issuesHead = `# Known issues

These are the open bugs, worst first. Each has a test that is expected to fail, and a journal entry that says what was tried.
What is simply the nature of a lease or a quorum is in the [guarantees](guarantees.md).
`

// sections are the headings of the known issues, for the ranks from 100, 200 and 300.
var sections = []string{"Lost data, a wrong answer, or a hole in security", "A live lease is lost", "An outage, or a delay"}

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
	return map[string]string{
		"journal/README.md":    generated + index(decisions),
		"docs/known-issues.md": generated + knownIssues(bugs),
	}, nil
}

func index(decisions []Entry) string {
	var current, superseded strings.Builder
	for _, e := range decisions {
		if e.Superseded == "" {
			fmt.Fprintf(&current, "- [%s](%s.md)\n", e.Title, e.Name)
		} else {
			fmt.Fprintf(&superseded, "- [%s](%s.md). Superseded%s\n", e.Title, e.Name, e.Superseded)
		}
	}
	return indexHead + section("Decisions", current.String()) + section("Superseded", superseded.String())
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
		page += section(heading, cmp.Or(list.String(), "None is known.\n"))
	}
	return page
}

func section(heading, body string) string {
	if body == "" {
		return ""
	}
	return "\n## " + heading + "\n\n" + body
}
