package recovery

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

var (
	quickBounds = []config{
		{nodes: 3, epochs: 1, appends: 2, badDisks: 1},
		{nodes: 3, epochs: 2, appends: 1, badDisks: 2},
		{nodes: 3, epochs: 2, appends: 2, badDisks: 0},
		{nodes: 4, epochs: 2, appends: 1, badDisks: 1},
		{nodes: 3, epochs: 2, appends: 1, badDisks: 1, forgets: true},
		{nodes: 3, epochs: 2, appends: 1, badDisks: 1, handovers: true},
		grantBounds,
	}
	wideBounds = []config{
		mutantBounds,
		indexBounds,
		handoverBounds,
		waiverBounds,
		takeoverBounds,
		{nodes: 3, epochs: 1, appends: 1, takeovers: true, regrants: true},
		{nodes: 3, epochs: 1, appends: 2, badDisks: 1, takeovers: true},
		{nodes: 3, epochs: 3, appends: 1, badDisks: 2, handovers: true},
		{nodes: 3, epochs: 3, appends: 2, badDisks: 0, handovers: true},
		{nodes: 4, epochs: 2, appends: 1, badDisks: 2, handovers: true},
		{nodes: 3, epochs: 3, appends: 2, badDisks: 1, forgets: true},
		{nodes: 3, epochs: 3, appends: 2, badDisks: 1},
		{nodes: 3, epochs: 4, appends: 1, badDisks: 2},
		{nodes: 3, epochs: 2, appends: 3, badDisks: 1},
		{nodes: 3, epochs: 3, appends: 3, badDisks: 1},
		{nodes: 4, epochs: 1, appends: 3, badDisks: 1},
		{nodes: 4, epochs: 2, appends: 2, badDisks: 2},
		{nodes: 4, epochs: 3, appends: 1, badDisks: 2},
		{nodes: 5, epochs: 2, appends: 1, badDisks: 2},
		{nodes: 4, epochs: 3, appends: 2, badDisks: 1},
	}
	// mutantBounds are enough to show each mutant. The real rules are searched within
	// them too, which shows that it is the mutant that causes the violation.
	mutantBounds = config{nodes: 3, epochs: 2, appends: 2, badDisks: 2}
	// indexBounds are the same for the mutants from indexUncommitted on.
	indexBounds = config{nodes: 3, epochs: 2, appends: 2, badDisks: 2, forgets: true}
	// handoverBounds are the same for those from handoverBeforeCommit on.
	handoverBounds = config{nodes: 3, epochs: 2, appends: 2, badDisks: 1, handovers: true}
	// waiverBounds are the same for the two from handoverWithoutWaiver on, and takeoverBounds for those that follow.
	waiverBounds   = config{nodes: 3, epochs: 2, appends: 1, handovers: true, takeovers: true}
	takeoverBounds = config{nodes: 3, epochs: 1, appends: 1, badDisks: 1, takeovers: true}
	// grantBounds are the same for those from witnessNotAsked on.
	grantBounds = config{nodes: 3, epochs: 1, takeovers: true, regrants: true}
)

// Searches returns those of the real rules, and then one for each mutant.
func Searches() (searches []model.Search) {
	for _, c := range quickBounds {
		searches = append(searches, model.Search{Name: c.name(), Quick: true, Explore: c.explore})
	}
	for _, c := range wideBounds {
		searches = append(searches, model.Search{Name: c.name(), Explore: c.explore})
	}
	for broken := none + 1; int(broken) < len(mutantNames); broken++ {
		c := boundsOf(broken)
		c.mutant = broken
		searches = append(searches, model.Search{Name: c.name(), Unsafe: true, Quick: true, Explore: c.explore})
	}
	return searches
}

func boundsOf(broken mutant) config {
	switch {
	case broken >= witnessNotAsked:
		return grantBounds
	case broken >= writerEndsAlone:
		return takeoverBounds
	case broken >= handoverWithoutWaiver:
		return waiverBounds
	case broken >= handoverBeforeCommit:
		return handoverBounds
	case broken >= indexUncommitted:
		return indexBounds
	}
	return mutantBounds
}

func (c config) name() string {
	if c.mutant != none {
		return "recovery/mutant/" + mutantNames[c.mutant]
	}
	name := fmt.Sprintf("recovery/%d-nodes-%d-epochs-%d-appends-%d-bad", c.nodes, c.epochs, c.appends, c.badDisks)
	if c.forgets {
		name += "-forgetting"
	}
	if c.handovers {
		name += "-handovers"
	}
	if c.takeovers {
		name += "-takeovers"
	}
	if c.regrants {
		name += "-regrants"
	}
	return name
}
