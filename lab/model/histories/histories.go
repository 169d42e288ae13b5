// Package histories models what a node does when it gets the map of another history of its cluster: consider in
// epochstore/history.go, and Supersedes in shardmap/succession.go. It checks two things that pull in opposite directions.
//
//   - Of two nodes that have had each other's maps, at most one ever runs again, unless an operator says so.
//   - Some history is stopped by no other, whoever hears of whom.
//
// One node stands for each history, since each decides alone. Nodes that follow a descendant are left out: they become its own.
//
// notices.go models how that news travels with a client, which can't be trusted.
package histories

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/tideline/lab/model"
)

// lines has a letter for each history from the first on. Of two siblings, the later letter has the higher rank.
var lines = [...]string{"", "a", "b", "ac"}

type node struct {
	down, marked bool
	heard        [len(lines)]bool
}

type state [len(lines)]node

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	workingParentStays
	siblingsStay
	siblingsBothStop
	restartForgets
)

// Searches has that of the real rule, and then one for each flaw.
var Searches = []model.Search{
	none.search("four-histories"),
	workingParentStays.search("flaw/a-working-parent-stays"),
	siblingsStay.search("flaw/siblings-stay"),
	siblingsBothStop.search("flaw/siblings-both-stop"),
	restartForgets.search("flaw/a-restart-forgets"),

	soundNotices.search("notices"),
	noticesAreIgnored.search("flaw/notices-are-ignored"),
	anyoneSigns.search("flaw/anyone-signs-a-notice"),
	noticesLast.search("flaw/a-notice-lasts"),
	challengesLast.search("flaw/a-challenge-lasts"),
	challengesAreForeseen.search("flaw/a-challenge-is-foreseen"),
}

func (f flaw) search(name string) model.Search {
	explore := model.Model[state]{Next: f.next, Invariant: check}.Explore
	return model.Search{Name: "histories/" + name, Unsafe: f != none, Quick: true, Explore: explore}
}

func check(s state) error {
	spared := false
	for a, n := range s {
		spared = spared || !n.marked
		for b, other := range s {
			if n.heard[b] && other.heard[a] && !n.down && !other.down {
				return fmt.Errorf("%q and %q have heard of each other, and both serve", lines[a], lines[b])
			}
		}
	}
	if !spared {
		return errors.New("every history has been stopped")
	}
	return nil
}

func (f flaw) next(s state, steps *model.Steps[state]) {
	for a, n := range s {
		if !n.marked {
			next := s
			next[a].down = !n.down
			steps.Add(next, "%q stops or starts", lines[a])
		}
		// A map may be late or passed on, so its own node need not be running.
		for b := range s {
			if a == b || n.down {
				continue
			}
			next := s
			next[a].heard[b] = true
			if f.supersedes(lines[b], lines[a]) {
				next[a].down, next[a].marked = true, f != restartForgets
			}
			steps.Add(next, "%q hears of %q", lines[a], lines[b])
		}
	}
}

func (f flaw) supersedes(other, own string) bool {
	switch {
	case strings.HasPrefix(other, own):
		return f != workingParentStays
	case strings.HasPrefix(own, other):
		return false
	}
	return f == siblingsBothStop || f != siblingsStay && other > own
}
