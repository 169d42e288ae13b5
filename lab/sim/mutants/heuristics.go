package mutants

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Heuristics lists the choices that only save time or work. Breaking one gives no
// wrong answer, so the simulator's checkers can't notice. Each names a test that does.
var Heuristics = slices.Concat(protocolHeuristics, healthHeuristics, clientHeuristics, scarcityHeuristics)

// A Heuristic is the edits that switch one heuristic off, and the test that must then fail.
type Heuristic struct {
	Name string
	// Without says what happens once the heuristic is off.
	Without string
	Test    Test
	Edits   []Edit
}

// A Test is a package under internal/, and a pattern for go test's -run flag. The
// pattern must match a test's whole name, and may go on to a subtest after a slash.
type Test struct{ Package, Run string }

// story names a test of package stories.
func story(run string) Test { return Test{"../lab/sim/stories", run} }

// pattern returns the anchored pattern for the test, and then for each level of subtests.
func (t Test) pattern() []string {
	levels := strings.Split(t.Run, "/")
	for i, level := range levels {
		levels[i] = "^(" + level + ")$"
	}
	return levels
}

func (h Heuristic) mutant() Mutant { return Mutant{h.Name, h.Without, h.Edits} }

var firstComplaint = regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: (.*)`)

// Try runs the heuristic's test in the module at root, keeping its files in dir. The
// test must pass as the code is and fail with the edits. Try returns how it failed.
func (h Heuristic) Try(root, dir string) (failure string, err error) {
	output, err := h.Test.run(toolchain{root: root})
	if err != nil || strings.Contains(output, "no tests to run") {
		return "", fmt.Errorf("the test does not pass with the heuristic on:\n%s", output)
	}
	mutated, err := h.mutant().toolchain(root, dir)
	if err != nil {
		return "", err
	}
	output, err = h.Test.run(mutated)
	if err == nil {
		return "", errors.New("the test passes with the heuristic off")
	}
	if !strings.Contains(output, "--- FAIL") || strings.Contains(output, "\npanic: ") {
		return "", fmt.Errorf("the edits don't compile, or they crash the test:\n%s", output)
	}
	if complaint := firstComplaint.FindStringSubmatch(output); complaint != nil {
		failure = complaint[1]
	}
	return failure, nil
}

func (t Test) run(tools toolchain, flags ...string) (output string, err error) {
	// An edit may leave code unreachable, which vet would refuse.
	args := []string{"-vet=off", "-tags", "slow", "-run", strings.Join(t.pattern(), "/"), "./internal/" + t.Package}
	return tools.run("test", append(args, flags...)...)
}
