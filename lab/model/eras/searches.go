package eras

import "github.com/harborline/tideline/lab/model"

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	keepersOnDisk
	inheritsNoHold
	namesLackTheEra
	strangersAreGarbage
	findingHoldsNothing
	holdsOnlyByNumber
	aClaimCoversOthers
	othersHoldOnlyTheirOwn
)

// Searches has those of the real rules, and then one for each flaw, within the bounds of the first.
var Searches = []model.Search{
	search("a-copy", none),
	{Name: "eras/a-copy-and-restarts", Explore: config{restarts: 2, eras: 4}.explore},
	search("flaw/keepers-on-disk", keepersOnDisk),
	search("flaw/inherits-no-hold", inheritsNoHold),
	search("flaw/names-lack-the-era", namesLackTheEra),
	search("flaw/strangers-are-garbage", strangersAreGarbage),
	search("flaw/finding-holds-nothing", findingHoldsNothing),
	search("flaw/holds-only-by-number", holdsOnlyByNumber),
	search("flaw/a-claim-covers-others", aClaimCoversOthers),
	search("flaw/others-hold-only-their-own", othersHoldOnlyTheirOwn),
}

func search(name string, f flaw) model.Search {
	return model.Search{Name: "eras/" + name, Unsafe: f != none, Quick: true, Explore: config{restarts: 1, eras: 3, flaw: f}.explore}
}
