package knownbug

import (
	"os"
	"testing"
)

func TestOnlyAFailureForTheStatedReasonCounts(t *testing.T) {
	for _, c := range []struct {
		name   string
		body   func(*testing.T)
		counts bool
	}{
		{"fails", func(t *testing.T) { t.Error("the stated reason") }, true},
		{"panics", func(*testing.T) { panic("the stated reason") }, true},
		{"fails otherwise", func(t *testing.T) { t.Error("another reason") }, false},
		{"fails twice", func(t *testing.T) { t.Error("the stated reason"); t.Error("again,\nthe stated reason") }, true},
		{"fails otherwise too", func(t *testing.T) { t.Error("another reason"); t.Error("the stated reason") }, false},
		{"fails and panics", func(t *testing.T) { t.Error("the stated reason"); panic("another reason") }, false},
		{"passes", func(t *testing.T) { t.Log("the stated reason") }, false},
		{"skips", func(t *testing.T) { t.Skip("the stated reason") }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			if os.Getenv(caseVariable) != "" {
				c.body(t)
				return
			}
			t.Setenv(caseVariable, "1")
			if err := failsFor(t, t.Name(), "the stated reason"); (err == nil) != c.counts {
				t.Errorf("got %v, want it to count: %v", err, c.counts)
			}
		})
	}
}

// caseVariable tells the process that failsFor starts to play the case, and not to judge it.
const caseVariable = "KNOWNBUG_TEST_CASE"
