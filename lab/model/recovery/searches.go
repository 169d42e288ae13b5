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
		{nodes: 3, epochs: 1, appends: 1, badDisks: 1, takeovers: true},
	}
	wideBounds = []config{
		mutantBounds,
		indexBounds,
		handoverBounds,
		takeoverBounds,
		{nodes: 3, epochs: 1, appends: 2, badDisks: 1, takeovers: true},
		{nodes: 3, epochs: 2, appends: 2, badDisks: 0, takeovers: true, handovers: true},
		{nodes: 3, epochs: 2, appends: 1, badDisks: 2, takeovers: true},
		{nodes: 3, epochs: 2, appends: 2, badDisks: 1, takeovers: true},
		{nodes: 4, epochs: 2, appends: 1, badDisks: 1, takeovers: true},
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
	// takeoverBounds are the same for those from handoverWithoutWaiver on.
	takeoverBounds = config{nodes: 3, epochs: 2, appends: 1, badDisks: 1, handovers: true, takeovers: true}
)

// Searches returns those of the real rules, and then one for each mutant.
func Searches() (searches []model.Search) {
	for _, c := range quickBounds {
		searches = append(searches, model.Search{Name: c.name(), Quick: true, Explore: c.explore})
	}
	for _, c := range wideBounds {
		searches = append(searches, model.Search{Name: c.name(), Explore: c.explore})
	}
	c := mutantBounds
	for c.mutant = none + 1; int(c.mutant) < len(mutantNames); c.mutant++ {
		c.handovers = c.mutant >= handoverBeforeCommit
		c.forgets = c.mutant >= indexUncommitted && !c.handovers
		if c.mutant >= handoverWithoutWaiver {
			c.appends, c.badDisks, c.takeovers = takeoverBounds.appends, takeoverBounds.badDisks, true
		}
		searches = append(searches, model.Search{Name: c.name(), Unsafe: true, Quick: true, Explore: c.explore})
	}
	return searches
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
	return name
}
