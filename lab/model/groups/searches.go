package groups

import "github.com/harborline/tideline/lab/model"

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	loansNeedNoRelease
	loansSkipBarriers
	loansAreForgotten
	eventsGoDuringAMove
	endsNeedNoCommit
	termsNeedNoCommit
	holdsAreIgnored
	// onlyHashing has no loans, and no commit for an end.
	onlyHashing
)

var (
	join   = change{joins, newcomer}
	end    = change{ends, first}
	resume = change{isResumed, first}
)

// Searches has those of the real rules, and one for each flaw.
var Searches = []model.Search{
	none.search("loans"),
	none.search("a-join", join),
	none.search("an-end", end),
	none.search("a-borrower-ends", change{ends, third}),
	none.search("a-resumption", resume),
	none.search("a-join-and-an-end", join, end),
	none.search("an-end-and-a-join", end, join),
	none.search("a-join-and-a-resumption", join, resume),
	none.search("a-newcomer-ends", join, change{ends, newcomer}),
	loansNeedNoRelease.search("flaw/a-loan-needs-no-release"),
	loansSkipBarriers.search("flaw/a-loan-skips-the-barriers", join),
	loansAreForgotten.search("flaw/a-new-writer-forgets-loans"),
	eventsGoDuringAMove.search("flaw/events-go-during-a-move"),
	endsNeedNoCommit.search("flaw/an-end-needs-no-commit", end),
	onlyHashing.search("flaw/an-end-needs-no-commit-without-loans", join, end),
	termsNeedNoCommit.search("flaw/a-term-needs-no-commit", resume),
	holdsAreIgnored.search("flaw/holds-are-ignored", join),
}

func (f flaw) search(name string, changes ...change) model.Search {
	m := search{changes, f}
	explore := model.Model[state]{Next: m.next, Invariant: m.check}.Explore
	return model.Search{Name: "groups/" + name, Unsafe: f != none, Quick: f != none || len(changes) == 0, Explore: explore}
}
