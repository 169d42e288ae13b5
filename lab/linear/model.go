// Package linear checks that conditional append and register-if-absent are
// linearizable, with Porcupine, on what clients of a real cluster sent and got.
//
// Both make a compare-and-set register. A stream's value is its last event, and
// an instance name's value is its holder, or "" if it has none:
//
//	AppendIf(last, event)   last   -> event
//	register if absent      ""     -> holder
//	deregister              holder -> ""
//
// Every event and holder is unique. Linearizable reads observe the value.
package linear

import (
	"fmt"
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"
)

type result int

const (
	swapped  result = iota // The value was from, and is now to.
	conflict               // The value was not from.
	observed               // A read: the value was from.
	unknown                // A write that may have swapped, or may yet.
)

// A step is one call on one register.
type step struct {
	change
	result result
}

type change struct{ register, from, to string }

var model = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byRegister := map[string][]porcupine.Operation{}
		for _, op := range history {
			register := op.Input.(step).register
			byRegister[register] = append(byRegister[register], op)
		}
		return slices.Collect(maps.Values(byRegister))
	},
	Init: func() any { return "" },
	Step: func(value, input, _ any) (legal bool, next any) {
		switch s := input.(step); s.result {
		case swapped:
			return value == s.from, s.to
		case conflict:
			return value != s.from, value
		default:
			return value == s.from, value
		}
	},
	DescribeOperation: func(input, _ any) string {
		switch s := input.(step); s.result {
		case swapped:
			return fmt.Sprintf("%s: %q -> %q", s.register, s.from, s.to)
		case conflict:
			return fmt.Sprintf("%s: not %q", s.register, s.from)
		default:
			return fmt.Sprintf("%s: is %q", s.register, s.from)
		}
	},
}

// settle decides each unknown write by the changes in the final log, which ends
// at end. That is stricter than leaving them open, and keeps the search short.
func settle(history []porcupine.Operation, logged map[change]bool, end int64) (settled []porcupine.Operation) {
	unclaimed := maps.Clone(logged)
	for _, op := range history {
		if s := op.Input.(step); s.result == swapped {
			delete(unclaimed, s.effect())
		}
	}
	// Several clients may have tried one deregistration. The earliest fits wherever any does.
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return int(a.Call - b.Call) })
	for _, op := range history {
		if s := op.Input.(step); s.result == unknown {
			if !unclaimed[s.effect()] {
				continue
			}
			delete(unclaimed, s.effect())
			op.Input, op.Return = step{s.change, swapped}, end
		}
		settled = append(settled, op)
	}
	return settled
}

// effect is as much of a change as its record shows: the new value or, if there
// is none, the one that ended.
func (c change) effect() change {
	if c.to != "" {
		c.from = ""
	}
	return c
}
