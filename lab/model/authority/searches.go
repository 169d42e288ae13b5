package authority

import "github.com/harborline/tideline/lab/model"

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	noWait
	countsFromTheAnswer
	relayedLeaseIsNew
	halfRenews
	establishedByVoters
	establishedByMembers
	oldDiskAnswers
	countsNewerMaps
	onlyTheNewestList
	introducedUnheard
	firstTokenIntroducesNobody
	judgesByAnOldMap
	forgetsTheRemoved
	announcedUnheard
	noWaitForTheRemoved
	allThatAreLeftWillDo
	membersRenewForEver
	backedByNewerMaps
	longWaitWithoutVoters
)

// Each flaw is searched within bounds in which the real rules are searched too, so it is the flaw that causes its violation.
var (
	fourNodes     = config{founders: 4, budget: budget{oldDisks: 1, questions: 2, relays: 2}}
	fiveNodes     = config{founders: 5, budget: budget{oldDisks: 1, questions: 1, relays: 1}}
	smallJoin     = config{founders: 3, budget: budget{joins: 1, introductions: 1, oldDisks: 1, questions: 1, relays: 1}}
	largeJoin     = config{founders: 5, budget: budget{joins: 1, introductions: 1, questions: 1}}
	removal       = config{founders: 5, budget: budget{removals: 1, announcements: 1, questions: 1}}
	movedVote     = config{founders: 4, budget: budget{voterChanges: 2, questions: 1}}
	twoJoins      = config{founders: 4, budget: budget{joins: 2, introductions: 2, questions: 1}}
	replacement   = config{founders: 5, budget: budget{joins: 1, removals: 1, introductions: 1, questions: 1}}
	twoRemovals   = config{founders: 6, budget: budget{removals: 2, questions: 1}}
	mostRemoved   = config{founders: 5, budget: budget{removals: 3, longWaits: 1, questions: 1}, shrinks: true}
	outwaited     = config{founders: 5, budget: budget{removals: 1, longWaits: 1, questions: 1}}
	outwaitedJoin = config{founders: 5, budget: budget{joins: 1, removals: 1, longWaits: 1, questions: 1}, shrinks: true}
	outwaitedVote = config{founders: 5, budget: budget{removals: 1, voterChanges: 2, longWaits: 1, questions: 1}, shrinks: true}
	outwaitedDisk = config{founders: 5, budget: budget{removals: 1, longWaits: 1, oldDisks: 1, questions: 1, relays: 1}, shrinks: true}
	voteOfFive    = config{founders: 5, budget: budget{voterChanges: 2, questions: 1}}
	joinAndDisks  = config{founders: 5, budget: budget{joins: 1, introductions: 1, oldDisks: 1, questions: 1, relays: 1}}
	newVoter      = config{founders: 3, budget: budget{joins: 2, voterChanges: 2, introductions: 1, questions: 1}}
)

// Searches has those of the real rules, and then one for each flaw.
var Searches = []model.Search{
	fourNodes.search("four-nodes", none),
	fiveNodes.search("five-nodes", none),
	smallJoin.search("fourth-joins", none),
	largeJoin.search("sixth-joins", none),
	removal.search("removal", none),
	movedVote.search("moved-vote", none),
	outwaited.search("outwaited-removal", none),
	mostRemoved.wideSearch("most-are-removed"),
	outwaitedJoin.wideSearch("outwaited-replacement"),
	outwaitedVote.wideSearch("outwaited-removal-and-a-moved-vote"),
	outwaitedDisk.wideSearch("outwaited-removal-and-an-old-disk"),
	twoJoins.wideSearch("two-joins"),
	replacement.wideSearch("replacement"),
	twoRemovals.wideSearch("two-removals"),
	voteOfFive.wideSearch("moved-vote-of-five"),
	joinAndDisks.wideSearch("sixth-joins-and-an-old-disk"),
	newVoter.wideSearch("newcomer-gets-a-vote"),

	fourNodes.search("flaw/no-wait", noWait),
	fourNodes.search("flaw/counts-from-the-answer", countsFromTheAnswer),
	fourNodes.search("flaw/relayed-lease-is-new", relayedLeaseIsNew),
	fourNodes.search("flaw/half-renews", halfRenews),
	fourNodes.search("flaw/established-by-members", establishedByMembers),
	fourNodes.search("flaw/old-disk-answers", oldDiskAnswers),
	fiveNodes.search("flaw/established-by-voters", establishedByVoters),
	movedVote.search("flaw/counts-newer-maps", countsNewerMaps),
	largeJoin.search("flaw/only-the-newest-list", onlyTheNewestList),
	largeJoin.search("flaw/introduced-unheard", introducedUnheard),
	largeJoin.search("flaw/first-token-introduces-nobody", firstTokenIntroducesNobody),
	smallJoin.search("flaw/judges-by-an-old-map", judgesByAnOldMap),
	removal.search("flaw/forgets-the-removed", forgetsTheRemoved),
	removal.search("flaw/announced-unheard", announcedUnheard),
	removal.search("flaw/no-wait-for-the-removed", noWaitForTheRemoved),
	mostRemoved.search("flaw/all-that-are-left-will-do", allThatAreLeftWillDo),
	outwaited.search("flaw/members-renew-for-ever", membersRenewForEver),
	outwaited.search("flaw/backed-by-newer-maps", backedByNewerMaps),
	outwaited.search("flaw/long-wait-without-voters", longWaitWithoutVoters),
}

func (c config) search(name string, f flaw) model.Search {
	c.flaw = f
	return model.Search{Name: "authority/" + name, Unsafe: f != none, Quick: true, Explore: c.explore}
}

func (c config) wideSearch(name string) model.Search {
	return model.Search{Name: "authority/" + name, Explore: c.explore}
}
