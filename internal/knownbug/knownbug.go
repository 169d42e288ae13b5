// Package knownbug marks a test that shows an open bug, and so is expected to fail.
//
//	func TestALoneHolderOutlivesAnOutage(t *testing.T) {
//		if knownbug.Expect(t, "lone-holder", `1 live lease expired`) {
//			return
//		}
//		...
//	}
//
// The test is written as it will stand once the bug is fixed, and the fix deletes the mark.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// showVariable names an environment variable. While it is set, marked tests run as if unmarked.
//
// It is unset so that CI passes with open bugs: set it to see one fail, or to work on its fix (journal/plain-switches.md).
const showVariable = "SHOW_KNOWN_BUGS"

// Expect runs the calling test again in a process of its own, since a bug may end in a panic.
// The test passes only if that run fails, and each of its failures matches the regular expression reason.
// What t.Log prints can't be told from a failure, so the test must write to t.Output instead.
// The bug is the one in journal/bugs/NAME.md.
//
// Call it first. It calls t.Parallel, and the test must return at once if it returns true.
func Expect(t *testing.T, name, reason string) (judged bool) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	t.Parallel()
	if err := failsFor(t, t.Name(), reason); err != nil {
		t.Errorf("known bug %s: %v", name, err)
	}
	return true
}

// failsFor returns nil if the test of that name, in this program, fails for the reason.
func failsFor(t *testing.T, test, reason string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	levels := strings.Split(test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	cmd := exec.CommandContext(t.Context(), program, "-test.run", strings.Join(levels, "/"))
	if deadline, ok := t.Deadline(); ok {
		cmd.Args = append(cmd.Args, "-test.timeout", time.Until(deadline).String())
	}
	cmd.Env = append(os.Environ(), showVariable+"=1")
	output, err := cmd.CombinedOutput()
	var failure *exec.ExitError
	switch {
	case err == nil:
		return errors.New("the test did not fail. If the bug is fixed, delete the mark and the known issue")
	case !errors.As(err, &failure):
		return err
	case !regexp.MustCompile(reason).Match(output):
		return fmt.Errorf("the test failed, but not with %q:\n%s", reason, output)
	}
	for _, failure := range failures(output) {
		if !regexp.MustCompile(reason).Match(failure) {
			return fmt.Errorf("the test failed with %q, but also with:\n%s", reason, failure)
		}
	}
	return nil
}

var failureStart = regexp.MustCompile(`(?m)^( +\w+\.go:\d+:|panic:|fatal error:) `)

// failures splits a test's output where a message or a panic begins.
func failures(output []byte) (all [][]byte) {
	for _, at := range slices.Backward(failureStart.FindAllIndex(output, -1)) {
		output, all = output[:at[0]], append(all, output[at[0]:])
	}
	return all
}
