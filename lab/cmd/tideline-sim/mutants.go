package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"

	"github.com/harborline/tideline/lab/sim/mutants"
	"github.com/harborline/tideline/lab/sim/scenario"
)

var failureLine = regexp.MustCompile(`FAIL SEED=([0-9]+) (.*)`)

// hunt builds this command once for each mutant whose name matches pattern, and
// has it play seeds from 1 until one fails, or a long run for a leak. It runs in the module's root.
func hunt(pattern string, count uint64) error {
	wanted, err := regexp.Compile("^(" + pattern + ")$")
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tideline-mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	var survivors []string
	for _, m := range mutants.All {
		if !wanted.MatchString(m.Name) {
			continue
		}
		caught, err := huntRule(m, count, dir)
		if err != nil {
			return err
		}
		if !caught {
			survivors = append(survivors, m.Name)
		}
	}
	for _, m := range mutants.Leaks {
		if !wanted.MatchString(m.Name) {
			continue
		}
		caught, err := huntLeak(m, dir)
		if err != nil {
			return err
		}
		if !caught {
			survivors = append(survivors, m.Name)
		}
	}
	if len(survivors) > 0 {
		return fmt.Errorf("the simulator missed the mutants %v", survivors)
	}
	return nil
}

// huntRule reports whether one of count seeds catches a mutant. If the mutant has a
// story, that decides instead, and a tenth of the seeds only show what they can reach.
func huntRule(m mutants.Mutant, count uint64, dir string) (caught bool, err error) {
	fmt.Printf("rule %-3s %s\n", m.Name, m.Fault)
	story, scripted := mutants.Stories[m.Name]
	if scripted {
		seed, failure, err := m.Tell(story, ".", dir)
		if err != nil {
			fmt.Printf("         SURVIVED %s: %v\n", story.Run, err)
			return false, nil
		}
		fmt.Printf("         caught by the story %s -seed %d: %.130s\n", story.Run, seed, failure)
		count /= 10
	}
	program, err := m.Build(".", "./lab/cmd/tideline-sim", dir)
	if err != nil {
		return false, err
	}
	// The exit status can't tell a broken promise from a branch that wasn't reached.
	output, _ := exec.Command(program, "-first=1", "-failures=1", "-seeds="+strconv.FormatUint(count, 10)).Output()
	failure := failureLine.FindStringSubmatch(string(output))
	switch {
	case failure == nil && scripted:
		fmt.Printf("         not caught by %d random seeds\n", count)
		return true, nil
	case failure == nil:
		fmt.Printf("         SURVIVED %d seeds\n", count)
		return false, nil
	}
	seed, _ := strconv.ParseUint(failure[1], 10, 64) // It matched as digits.
	if err := scenario.Run(seed, nil).Err; err != nil {
		return false, fmt.Errorf("seed %d fails without the mutant too: %w", seed, err)
	}
	fmt.Printf("         caught by seed %d %.130s\n", seed, failure[2])
	return true, nil
}

// leakHunt is how long a run is given to notice a leak.
const leakHunt = "20m"

func huntLeak(m mutants.Mutant, dir string) (caught bool, err error) {
	program, err := m.Build(".", "./lab/cmd/tideline-sim", dir)
	if err != nil {
		return false, err
	}
	fmt.Printf("leak %-8s %s\n", m.Name, m.Fault)
	output, _ := exec.Command(program, "-seed=1", "-long="+leakHunt).Output() // The output says how it went.
	failure := failureLine.FindStringSubmatch(string(output))
	if failure == nil || !strings.Contains(failure[2], "keep growing") {
		fmt.Printf("         SURVIVED %s\n%s", leakHunt, output)
		return false, nil
	}
	fmt.Printf("         caught %.200s\n", failure[2])
	return true, nil
}
