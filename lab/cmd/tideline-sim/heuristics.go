package main

import (
	"fmt"
	"io"

	"github.com/harborline/tideline/lab/sim/mutants"
)

// switchOff runs the test of each heuristic whose name matches pattern, first as
// the code is and then without the heuristic. It runs in the module's root.
func switchOff(pattern string) error {
	var trials []trial
	for _, h := range mutants.Heuristics {
		trials = append(trials, trial{h.Name, func(report io.Writer, dir string) (bool, error) {
			fmt.Fprintf(report, "%-24s %s\n", h.Name, h.Without)
			failure, err := h.Try(".", dir)
			if err != nil {
				fmt.Fprintf(report, "%24s UNGUARDED: %v\n", "", err)
				return false, nil
			}
			fmt.Fprintf(report, "%24s caught by %s: %.160s\n", "", h.Test.Run, failure)
			return true, nil
		}})
	}
	trials, err := matching(trials, pattern)
	if err != nil {
		return err
	}
	unguarded, err := runTrials(trials)
	if err == nil && len(unguarded) > 0 {
		err = fmt.Errorf("no test was shown to need the heuristics %v", unguarded)
	}
	return err
}
