package restart

import (
	"slices"

	"github.com/harborline/tideline/lab/model"
)

// Searches has those of the real rules, which must be safe, and then those with a flaw, which must not be.
var Searches = slices.Concat(realRules, flawedChecks, flawedFarewells, flawedProofs, beyondTheFaultModel)

var realRules = []model.Search{
	quick("three-voters", world{nodes: 3, voters: 3, terms: 5}, budget{candidacies: 2, writes: 1, rollbacks: 1}),
	quick("third-voter", world{nodes: 3, voters: 2, terms: 4}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	quick("farewells", world{nodes: 3, voters: 3, terms: 4, farewells: true}, budget{candidacies: 2, rollbacks: 2}),
	quick("departed-voters", world{nodes: 5, voters: 3, departed: 2, terms: 5}, budget{candidacies: 2, rollbacks: 1}),
	quick("power-cut", world{nodes: 3, voters: 3, terms: 4}, budget{candidacies: 1, writes: 1, restarts: 2, rollbacks: 1}),
	quick("lost-disk", world{nodes: 3, voters: 3, terms: 4}, budget{candidacies: 2, changes: 1, restarts: 1, rollbacks: 1, losses: 1}),
	quick("vouching", world{nodes: 3, voters: 3, terms: 3, vouching: true, farewells: true}, budget{candidacies: 2, restarts: 1, rollbacks: 1}),
	quick("move", world{nodes: 3, voters: 3, terms: 3, moving: true}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("proofs", world{nodes: 3, voters: 3, terms: 4, proofs: true}, budget{candidacies: 2, restarts: 1, moves: 1}),

	slow("move-and-third-voter", world{nodes: 3, voters: 2, terms: 3, moving: true}, budget{candidacies: 1, changes: 1, writes: 1, rollbacks: 1}),
	slow("proofs-and-missed-elections", world{nodes: 3, voters: 3, terms: 6, slack: 1, proofs: true}, budget{candidacies: 2, restarts: 1, rollbacks: 1, moves: 1}),
	slow("proofs-and-old-disks", world{nodes: 3, voters: 3, terms: 5, proofs: true}, budget{candidacies: 2, restarts: 1, rollbacks: 1, moves: 1}),
	slow("proofs-and-two-crashes", world{nodes: 3, voters: 3, terms: 4, proofs: true}, budget{candidacies: 1, writes: 1, restarts: 2, rollbacks: 1, moves: 1}),
	slow("proofs-and-farewells", world{nodes: 3, voters: 3, terms: 4, proofs: true, farewells: true}, budget{candidacies: 2, restarts: 1, rollbacks: 1, moves: 1}),
	slow("proofs-and-vouching", world{nodes: 3, voters: 3, terms: 3, proofs: true, farewells: true, vouching: true}, budget{candidacies: 2, restarts: 2, rollbacks: 1}),
	slow("proofs-and-a-lost-disk", world{nodes: 3, voters: 3, terms: 4, proofs: true}, budget{candidacies: 2, changes: 1, restarts: 1, losses: 1, moves: 1}),
	slow("proofs-and-a-third-voter", world{nodes: 3, voters: 2, terms: 4, proofs: true}, budget{candidacies: 2, changes: 1, writes: 1, restarts: 1, moves: 1}),
	slow("proofs-and-two-changes", world{nodes: 4, voters: 3, terms: 4, learnersIdle: true, proofs: true}, budget{candidacies: 1, changes: 2, restarts: 1, moves: 1}),
	slow("three-rollbacks", world{nodes: 3, voters: 3, terms: 7, farewells: true}, budget{candidacies: 2, rollbacks: 3}),
	slow("power-cut-and-elections", world{nodes: 3, voters: 3, terms: 5}, budget{candidacies: 2, writes: 1, restarts: 2, rollbacks: 1}),
	slow("power-cut-and-vouching", world{nodes: 3, voters: 3, terms: 4, vouching: true, farewells: true}, budget{candidacies: 2, restarts: 2, rollbacks: 1}),
	slow("third-voter-and-two-checks", world{nodes: 3, voters: 2, terms: 4, vouching: true}, budget{candidacies: 2, changes: 1, writes: 1, restarts: 1, rollbacks: 1}),
	slow("promotion", world{nodes: 4, voters: 3, terms: 5}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("demotion", world{nodes: 4, voters: 4, terms: 5}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("demotion-and-late-answer", world{nodes: 4, voters: 4, terms: 3}, budget{candidacies: 1, changes: 1, writes: 1, rollbacks: 1, lateAnswers: 1}),
	slow("demotion-and-two-checks", world{nodes: 4, voters: 4, terms: 3}, budget{candidacies: 1, changes: 1, restarts: 1, rollbacks: 1}),
	slow("demotion-and-farewells", world{nodes: 4, voters: 4, terms: 3, farewells: true}, budget{candidacies: 2, changes: 1, rollbacks: 2}),
	slow("two-changes", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true}, budget{candidacies: 2, changes: 2, rollbacks: 1}),
	slow("two-changes-and-farewells", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true, farewells: true}, budget{candidacies: 1, changes: 2, rollbacks: 2}),
	slow("two-changes-and-a-write", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true}, budget{candidacies: 1, changes: 2, writes: 1, rollbacks: 1}),
	slow("two-moves", world{nodes: 5, voters: 3, terms: 2, learnersIdle: true}, budget{candidacies: 1, changes: 4}),
	slow("move-and-two-elections", world{nodes: 5, voters: 3, terms: 3, learnersIdle: true}, budget{candidacies: 2, changes: 3}),
	slow("two-spares-and-an-old-disk", world{nodes: 5, voters: 3, terms: 3, learnersIdle: true}, budget{candidacies: 1, changes: 2, rollbacks: 1}),
	slow("retired-third-voter", world{nodes: 3, voters: 3, terms: 4, retiring: true}, budget{candidacies: 2, changes: 1, writes: 1, restarts: 1, rollbacks: 1}),
	slow("retired-fourth-voter", world{nodes: 4, voters: 4, terms: 3, retiring: true}, budget{candidacies: 1, changes: 2, writes: 1, rollbacks: 1}),
	slow("replaced-and-retired", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true, retiring: true}, budget{candidacies: 1, changes: 2, writes: 1, rollbacks: 1}),
	slow("replaced-disk", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true}, budget{candidacies: 1, changes: 2, writes: 1, rollbacks: 1, losses: 1}),
}

// unfenced is the check as it was before it had a fence. The model must find each of its known holes.
const unfenced = noFence | preVotesMoveNobody

var flawedChecks = []model.Search{
	quick("flaw/no-check", world{nodes: 3, voters: 3, terms: 2, flaws: skipsCheck}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("flaw/elects-any-log", world{nodes: 3, voters: 3, terms: 3, flaws: electsAnyLog}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("flaw/passes-alone", world{nodes: 5, voters: 3, departed: 2, terms: 3, flaws: passesAlone}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("flaw/no-wait-for-third-voter", world{nodes: 3, voters: 2, terms: 3, flaws: ignoresPromotions}, budget{candidacies: 1, changes: 1, writes: 1, rollbacks: 1}),
	slow("flaw/retired-unheard", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true, retiring: true, flaws: retiresUnheard}, budget{candidacies: 1, changes: 2, rollbacks: 1}),
	quick("flaw/newcomer-stays", world{nodes: 4, voters: 3, terms: 2, learnersIdle: true, flaws: newcomerCountsAsStaying}, budget{candidacies: 1, changes: 2}),
	quick("flaw/move-with-majority", world{nodes: 3, voters: 3, terms: 1, moving: true, flaws: movesWithMajority}, budget{writes: 1, rollbacks: 1}),
	quick("flaw/one-voter", world{nodes: 2, voters: 1, terms: 4, flaws: rebuildsAlone}, budget{candidacies: 1, changes: 1, rollbacks: 1}),
	quick("flaw/unfenced-two-voters", world{nodes: 3, voters: 2, terms: 2, flaws: unfenced | ignoresPromotions}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("flaw/unfenced-fourth-voter", world{nodes: 4, voters: 3, terms: 3, flaws: unfenced}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	quick("flaw/unfenced-demoted-voter", world{nodes: 4, voters: 4, terms: 2, flaws: unfenced | awaitsAllPromotions}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("flaw/unfenced-two-changes", world{nodes: 4, voters: 3, terms: 2, learnersIdle: true, flaws: unfenced | awaitsAllPromotions}, budget{candidacies: 1, changes: 2, rollbacks: 1}),
	slow("flaw/pre-votes-move-nobody", world{nodes: 4, voters: 4, terms: 3, flaws: preVotesMoveNobody}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("flaw/stale-pre-votes", world{nodes: 4, voters: 4, terms: 3, flaws: countsStalePreVotes}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	quick("flaw/starts-at-fence", world{nodes: 4, voters: 4, terms: 2, flaws: startsAtFence}, budget{candidacies: 2, changes: 1, rollbacks: 1}),
	slow("flaw/no-second-round", world{nodes: 4, voters: 4, terms: 3, flaws: noSecondRound}, budget{candidacies: 1, changes: 1, writes: 1, rollbacks: 1}),
	slow("flaw/late-answers", world{nodes: 4, voters: 4, terms: 3, flaws: takesLateAnswers}, budget{candidacies: 1, changes: 1, writes: 1, rollbacks: 1, lateAnswers: 1}),
}

var flawedFarewells = []model.Search{
	quick("flaw/farewell-log-ignored", world{nodes: 3, voters: 3, terms: 2, farewells: true, flaws: ignoresFarewellLog}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("flaw/farewell-kept-forever", world{nodes: 3, voters: 3, terms: 2, farewells: true, flaws: keepsFarewellForever}, budget{candidacies: 2, restarts: 1, rollbacks: 1}),
	quick("flaw/farewell-taken-late", world{nodes: 3, voters: 3, terms: 3, farewells: true, flaws: takesLateFarewells}, budget{candidacies: 2, rollbacks: 2}),
	quick("flaw/farewell-with-two-keepers", world{nodes: 3, voters: 3, terms: 2, farewells: true, flaws: twoKeepers}, budget{candidacies: 2, restarts: 1, rollbacks: 1}),
}

var flawedProofs = []model.Search{
	quick("flaw/proof-of-old-disk", world{nodes: 3, voters: 3, terms: 2, proofs: true, flaws: provesOldDisks}, budget{candidacies: 1, writes: 1, rollbacks: 1}),
	quick("flaw/proof-unconfirmed", world{nodes: 3, voters: 3, terms: 4, proofs: true, flaws: confirmsFromAnyTerm | provesByAnyMap}, budget{candidacies: 2, restarts: 1, moves: 1}),
	quick("flaw/proof-with-near-fence", world{nodes: 3, voters: 3, terms: 4, slack: 1, proofs: true, flaws: fenceWithoutSlack}, budget{candidacies: 2, restarts: 1, moves: 1}),
	quick("flaw/proof-while-behind", world{nodes: 3, voters: 3, terms: 4, proofs: true, flaws: notesWhileBehind}, budget{candidacies: 1, writes: 1, restarts: 1, rollbacks: 1}),
	quick("flaw/proof-past-farewell", world{nodes: 3, voters: 3, terms: 3, proofs: true, farewells: true, flaws: notesPastFarewells}, budget{candidacies: 2, restarts: 1, rollbacks: 1}),
	quick("flaw/proof-of-leaderless-term", world{nodes: 3, voters: 3, terms: 4, proofs: true, flaws: notesLeaderlessTerms}, budget{candidacies: 3, rollbacks: 1, moves: 1}),
	slow("flaw/proof-by-new-voter", world{nodes: 3, voters: 2, terms: 4, proofs: true, flaws: provesByAnyMap}, budget{candidacies: 2, changes: 1, writes: 1, restarts: 1, moves: 1}),
}

// Each of these breaks an assumption of docs/guarantees.md, and shows that it is needed.
var beyondTheFaultModel = []model.Search{
	quick("beyond/two-old-disks", world{nodes: 3, voters: 3, terms: 3, flaws: badDisksOverlap}, budget{candidacies: 1, writes: 1, rollbacks: 2}),
	quick("beyond/old-disk-and-lost-disk", world{nodes: 3, voters: 3, terms: 3, flaws: badDisksOverlap}, budget{candidacies: 1, writes: 1, rollbacks: 1, losses: 1}),
	slow("beyond/repair-skips-stale-node", world{nodes: 4, voters: 3, terms: 3, learnersIdle: true, flaws: repairSkipsStaleNodes}, budget{candidacies: 1, changes: 2, rollbacks: 1, losses: 1}),
	quick("beyond/vouched-old-disk", world{nodes: 3, voters: 3, terms: 2, vouching: true, flaws: vouchesForOldDisks}, budget{candidacies: 1, writes: 1, restarts: 1, rollbacks: 1}),
	quick("beyond/vouched-copy-elsewhere", world{nodes: 3, voters: 3, terms: 3, proofs: true, vouching: true, flaws: vouchesForCopies}, budget{candidacies: 2, restarts: 2, moves: 1}),
	quick("beyond/vouched-past-running-keeper", world{nodes: 3, voters: 3, terms: 2, vouching: true, farewells: true, flaws: vouchesPastRunningNodes}, budget{candidacies: 2, restarts: 1, rollbacks: 1}),
}

func slow(name string, w world, b budget) model.Search {
	w.budget = b
	return model.Search{Name: "restart/" + name, Unsafe: w.flaws != 0, Explore: w.explore}
}

func quick(name string, w world, b budget) model.Search {
	search := slow(name, w, b)
	search.Quick = true
	return search
}
