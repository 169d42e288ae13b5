package linear

import (
	"testing"

	"github.com/anishathalye/porcupine"
)

func TestModel(t *testing.T) {
	op := func(call int64, from, to string, r result) porcupine.Operation {
		return porcupine.Operation{Input: step{change{"r", from, to}, r}, Call: call, Return: call + 10}
	}
	type ops = []porcupine.Operation
	hasA := map[change]bool{{"r", "", "a"}: true}
	for _, c := range []struct {
		name    string
		history ops
		logged  map[change]bool
		legal   bool
	}{
		{"one winner", ops{op(0, "", "a", swapped), op(1, "", "b", conflict), op(20, "a", "", observed)}, hasA, true},
		{"two winners", ops{op(0, "", "a", swapped), op(1, "", "b", swapped)}, hasA, false},
		{"no winner", ops{op(0, "", "a", conflict)}, nil, false},
		{"a stale read", ops{op(0, "", "a", swapped), op(20, "", "", observed)}, hasA, false},
		{"unknown, and late", ops{op(0, "", "a", unknown), op(20, "", "", observed), op(40, "a", "", observed)}, hasA, true},
		{"unknown, seen and lost", ops{op(0, "", "a", unknown), op(20, "a", "", observed)}, nil, false},
		{"unknown, against its condition", ops{op(0, "z", "a", unknown)}, hasA, false},
	} {
		if legal := porcupine.CheckOperations(model, settle(c.history, c.logged, 100)); legal != c.legal {
			t.Errorf("%s: legal is %v", c.name, legal)
		}
	}
}
