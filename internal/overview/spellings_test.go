package overview

import "testing"

func TestTwoSpellingsOfAZoneAreAProblem(t *testing.T) {
	for _, spelling := range []string{"X", "x ", "x\r", "\ufeffx", `"x"`} {
		expectProblems(t, healthy("x", "y", "z", spelling, "y"), "count as two zones")
	}
}
