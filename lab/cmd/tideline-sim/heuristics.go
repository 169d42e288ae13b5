package main

import (
	"fmt"
	"os"
	"regexp"

	"github.com/harborline/tideline/lab/sim/mutants"
)

// switchOff runs the test of each heuristic whose name matches pattern, first as
// the code is and then without the heuristic. It runs in the module's root.
func switchOff(pattern string) error {
	wanted, err := regexp.Compile("^(" + pattern + ")$")
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tideline-heuristic")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	var unguarded []string
	tried := 0
	for _, h := range mutants.Heuristics {
		if !wanted.MatchString(h.Name) {
			continue
		}
		tried++
		fmt.Printf("%-24s %s\n", h.Name, h.Without)
		failure, err := h.Try(".", dir)
		if err != nil {
			fmt.Printf("%24s UNGUARDED: %v\n", "", err)
			unguarded = append(unguarded, h.Name)
			continue
		}
		fmt.Printf("%24s caught by %s: %.160s\n", "", h.Test.Run, failure)
	}
	if tried == 0 {
		return fmt.Errorf("no heuristic is named %q", pattern)
	}
	if len(unguarded) > 0 {
		return fmt.Errorf("no test was shown to need the heuristics %v", unguarded)
	}
	return nil
}
