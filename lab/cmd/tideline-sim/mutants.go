package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/tideline/lab/sim/mutants"
	"github.com/harborline/tideline/lab/sim/scenario"
)

var failureLine = regexp.MustCompile(`FAIL SEED=([0-9]+) (.*)`)

// hunt wants each mutant whose name matches pattern to be caught: a leak by a long run, a mutant
// that has a story by that story, and any other by one of count seeds. It runs in the module's root.
func hunt(pattern string, count uint64) error {
	var leaks, seeded, scripted []trial
	var workers int
	for _, m := range mutants.Leaks {
		leaks = append(leaks, trial{m.Name, func(report io.Writer, dir string) (bool, error) { return huntLeak(report, m, dir) }})
	}
	for _, m := range mutants.All {
		if story, ok := mutants.Stories[m.Name]; ok {
			scripted = append(scripted, trial{m.Name, func(report io.Writer, dir string) (bool, error) { return huntByStory(report, m, story, dir), nil }})
		} else {
			seeded = append(seeded, trial{m.Name, func(report io.Writer, dir string) (bool, error) { return huntBySeeds(report, m, count, workers, dir) }})
		}
	}
	// Those that may take longest start first.
	trials, err := matching(slices.Concat(leaks, seeded, scripted), pattern)
	if err != nil {
		return err
	}
	// Most mutants fall to one of the first seeds, and every further worker then plays one for nothing.
	// With too few workers, the rare mutant that takes a thousand seeds would end long after the rest.
	cores := runtime.GOMAXPROCS(0)
	workers = max(min(cores, 6), cores/len(trials))

	survivors, err := runTrials(trials)
	if err == nil && len(survivors) > 0 {
		err = fmt.Errorf("the simulator missed the mutants %v", survivors)
	}
	return err
}

func huntByStory(report io.Writer, m mutants.Mutant, story mutants.Test, dir string) (caught bool) {
	fmt.Fprintf(report, "rule %-3s %s\n", m.Name, m.Fault)
	seed, failure, err := m.Tell(story, ".", dir)
	if err != nil {
		fmt.Fprintf(report, "         SURVIVED %s: %v\n", story.Run, err)
		return false
	}
	fmt.Fprintf(report, "         caught by the story %s -seed %d: %.130s\n", story.Run, seed, failure)
	return true
}

// huntBySeeds builds this command with the mutant, and has it play seeds from 1 until one fails.
func huntBySeeds(report io.Writer, m mutants.Mutant, count uint64, workers int, dir string) (caught bool, err error) {
	fmt.Fprintf(report, "rule %-3s %s\n", m.Name, m.Fault)
	program, err := m.Build(".", "./lab/cmd/tideline-sim", dir)
	if err != nil {
		return false, err
	}
	play := exec.Command(program, "-first=1", "-failures=1", "-seeds="+strconv.FormatUint(count, 10))
	play.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(workers))
	// The exit status can't tell a broken promise from a branch that wasn't reached.
	output, _ := play.Output()
	failure := failureLine.FindStringSubmatch(string(output))
	if failure == nil {
		fmt.Fprintf(report, "         SURVIVED %d seeds\n", count)
		return false, nil
	}
	seed, _ := strconv.ParseUint(failure[1], 10, 64) // It matched as digits.
	if err := scenario.Run(seed, nil).Err; err != nil {
		return false, fmt.Errorf("seed %d fails without the mutant too: %w", seed, err)
	}
	fmt.Fprintf(report, "         caught by seed %d %.130s\n", seed, failure[2])
	return true, nil
}

// leakHunt is how long a run is given to notice a leak.
const leakHunt = "20m"

func huntLeak(report io.Writer, m mutants.Mutant, dir string) (caught bool, err error) {
	fmt.Fprintf(report, "leak %-8s %s\n", m.Name, m.Fault)
	program, err := m.Build(".", "./lab/cmd/tideline-sim", dir)
	if err != nil {
		return false, err
	}
	output, _ := exec.Command(program, "-seed=1", "-long="+leakHunt).Output() // The output says how it went.
	failure := failureLine.FindStringSubmatch(string(output))
	if failure == nil || !strings.Contains(failure[2], "keep growing") {
		fmt.Fprintf(report, "         SURVIVED %s\n%s", leakHunt, output)
		return false, nil
	}
	fmt.Fprintf(report, "         caught %.200s\n", failure[2])
	return true, nil
}
