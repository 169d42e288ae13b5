package main

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A trial builds the module with one mutant's or heuristic's edits, and wants a check to fail.
type trial struct {
	name string
	// run keeps its files in dir, and writes what it found to report.
	run func(report io.Writer, dir string) (caught bool, err error)
}

// matching returns the trials whose whole names match pattern.
func matching(trials []trial, pattern string) ([]trial, error) {
	wanted, err := regexp.Compile("^(" + pattern + ")$")
	if err != nil {
		return nil, err
	}
	trials = slices.DeleteFunc(trials, func(t trial) bool { return !wanted.MatchString(t.name) })
	if len(trials) == 0 {
		return nil, fmt.Errorf("no name matches %q", pattern)
	}
	return trials, nil
}

// runTrials starts the trials in order, one for each core at a time, and prints each one's
// report when it ends. It returns the names of those that no check caught.
func runTrials(trials []trial) (missed []string, err error) {
	var (
		running errgroup.Group
		mu      sync.Mutex // guards missed and standard output
	)
	running.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range trials {
		running.Go(func() error {
			dir, err := os.MkdirTemp("", "tideline-mutant")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)

			var report strings.Builder
			began := time.Now()
			caught, err := t.run(&report, dir)

			mu.Lock()
			defer mu.Unlock()
			fmt.Printf("%s (%v)\n", strings.TrimSpace(report.String()), time.Since(began).Round(time.Second))
			if !caught {
				missed = append(missed, t.name)
			}
			return err
		})
	}
	err = running.Wait()
	slices.Sort(missed)
	return missed, err
}
