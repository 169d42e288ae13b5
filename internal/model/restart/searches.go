package restart

import "github.com/harborline/tideline/internal/model"

// Searches has those of the real rules, which must be safe, and then those with a flaw, which must not.
var Searches = []model.Search{
	quick("three-voters", world{nodes: 3, voters: 3, terms: 5, budget: budget{candidacies: 2, writes: 1, rollbacks: 1}}),
	quick("third-voter", world{nodes: 3, voters: 2, terms: 4, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	quick("farewells", world{nodes: 3, voters: 3, terms: 4, farewells: true, budget: budget{candidacies: 2, rollbacks: 2}}),
	quick("departed-voters", world{nodes: 5, voters: 3, departed: 2, terms: 4, budget: budget{candidacies: 1, writes: 1, rollbacks: 1}}),

	slow("two-checks", world{nodes: 3, voters: 3, terms: 5, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	slow("power-cut", world{nodes: 3, voters: 3, terms: 4, budget: budget{candidacies: 1, writes: 1, restarts: 2, rollbacks: 1}}),
	slow("vouching", world{nodes: 3, voters: 3, terms: 4, vouching: true, farewells: true, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	slow("lost-disk", world{nodes: 3, voters: 3, terms: 4, budget: budget{candidacies: 2, changes: 1, restarts: 1, rollbacks: 1, losses: 1}}),
	slow("demotion", world{nodes: 4, voters: 4, terms: 4, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("promotion", world{nodes: 4, voters: 3, terms: 4, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),

	quick("flaw/no-check", world{flaws: skipsCheck, nodes: 3, voters: 3, terms: 2, budget: budget{candidacies: 1, writes: 1, rollbacks: 1}}),
	quick("flaw/elects-any-log", world{flaws: electsAnyLog, nodes: 3, voters: 3, terms: 4, budget: budget{candidacies: 1, writes: 1, rollbacks: 1}}),
	quick("flaw/two-voters", world{flaws: noFence | preVotesMoveNobody | ignoresPromotions, nodes: 3, voters: 2, terms: 3, budget: budget{candidacies: 2, changes: 1, writes: 1, rollbacks: 1}}),
	quick("flaw/fourth-voter", world{flaws: noFence | preVotesMoveNobody, nodes: 4, voters: 3, terms: 3, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	quick("flaw/demoted-voter", world{flaws: noFence | preVotesMoveNobody | awaitsAllPromotions, nodes: 4, voters: 4, terms: 3, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("flaw/two-changes", world{flaws: noFence | preVotesMoveNobody | awaitsAllPromotions, nodes: 4, voters: 3, terms: 3, budget: budget{candidacies: 2, changes: 2, rollbacks: 1}}),
	quick("flaw/no-wait-for-third-voter", world{flaws: ignoresPromotions, nodes: 3, voters: 2, terms: 4, budget: budget{candidacies: 2, changes: 1, writes: 1, rollbacks: 1}}),
	slow("flaw/pre-votes-move-nobody", world{flaws: preVotesMoveNobody, nodes: 4, voters: 4, terms: 4, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("flaw/stale-pre-votes", world{flaws: countsStalePreVotes, nodes: 4, voters: 4, terms: 4, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("flaw/no-second-round", world{flaws: noSecondRound, nodes: 4, voters: 4, terms: 5, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("flaw/starts-at-fence", world{flaws: startsAtFence, nodes: 4, voters: 4, terms: 3, budget: budget{candidacies: 2, changes: 1, rollbacks: 1}}),
	slow("flaw/late-answers", world{flaws: takesLateAnswers, nodes: 4, voters: 4, terms: 5, budget: budget{candidacies: 2, changes: 1, rollbacks: 1, lateAnswers: 1}}),
	quick("flaw/passes-alone", world{flaws: passesAlone, nodes: 5, voters: 3, departed: 2, terms: 4, budget: budget{candidacies: 1, writes: 1, rollbacks: 1}}),

	quick("flaw/farewell-kept-forever", world{flaws: keepsFarewellForever, nodes: 3, voters: 3, terms: 4, farewells: true, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	quick("flaw/farewell-taken-late", world{flaws: takesLateFarewells, nodes: 3, voters: 3, terms: 5, farewells: true, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	quick("flaw/farewell-log-ignored", world{flaws: ignoresFarewellLog, nodes: 3, voters: 3, terms: 2, farewells: true, budget: budget{candidacies: 1, writes: 1, rollbacks: 1}}),
	quick("flaw/farewell-with-two-keepers", world{flaws: twoKeepers, nodes: 3, voters: 3, terms: 4, farewells: true, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	slow("flaw/farewell-kept-through-changes", world{flaws: keepsFarewellThroughChanges, nodes: 4, voters: 3, terms: 5, farewells: true, learnersIdle: true, budget: budget{candidacies: 2, changes: 2, restarts: 1, rollbacks: 1}}),

	quick("beyond/vouched-old-disk", world{flaws: vouchesForOldDisks, nodes: 3, voters: 3, terms: 3, vouching: true, budget: budget{candidacies: 1, writes: 1, restarts: 1, rollbacks: 1}}),
	quick("beyond/vouched-past-running-keeper", world{flaws: vouchesPastRunningNodes, nodes: 3, voters: 3, terms: 4, vouching: true, farewells: true, budget: budget{candidacies: 2, restarts: 1, rollbacks: 1}}),
	quick("beyond/two-old-disks", world{flaws: badDisksOverlap, nodes: 3, voters: 3, terms: 4, budget: budget{candidacies: 1, writes: 1, rollbacks: 2}}),
	quick("beyond/old-disk-and-lost-disk", world{flaws: badDisksOverlap, nodes: 3, voters: 3, terms: 4, budget: budget{candidacies: 1, writes: 1, rollbacks: 1, losses: 1}}),
}

func slow(name string, w world) model.Search {
	return model.Search{Name: "restart/" + name, Unsafe: w.flaws != 0, Explore: w.explore}
}

func quick(name string, w world) model.Search {
	search := slow(name, w)
	search.Quick = true
	return search
}
