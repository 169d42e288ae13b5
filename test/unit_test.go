package test

import (
	"os"
	"strings"
	"testing"
)

// unitSetting returns the words of a setting in the systemd unit.
func unitSetting(t *testing.T, name string) (words []string) {
	unit, err := os.ReadFile("../deploy/tideline.service")
	check(t, err)
	for line := range strings.Lines(string(unit)) {
		if value, ok := strings.CutPrefix(line, name+"="); ok {
			words = append(words, strings.Fields(value)...)
		}
	}
	return words
}

// Go exits with 2 after a panic or a fatal error, just as the commands do for bad usage.
func TestTheUnitRestartsANodeWhateverItsExitStatus(t *testing.T) {
	if restart := strings.Join(unitSetting(t, "Restart"), " "); restart != "on-failure" {
		t.Errorf("Restart is %q", restart)
	}
	for _, name := range []string{"RestartPreventExitStatus", "SuccessExitStatus"} {
		if statuses := unitSetting(t, name); len(statuses) > 0 {
			t.Errorf("%s is %v", name, statuses)
		}
	}
}
