package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// A figure is one row of the table.
type figure struct {
	name     string
	decimals int
	of       func(result) float64
	// moreIsBetter makes the lowest run the worst.
	moreIsBetter bool
}

var figures = []figure{
	{"appends a second", 0, result.rate, true},
	{"server CPU for each append, µs", 1, func(r result) float64 { return 1e6 * r.ServerCores / r.rate() }, false},
	{"server cores", 2, func(r result) float64 { return r.ServerCores }, false},
	{"server allocations for each append", 1, func(r result) float64 { return r.AllocationsPerAppend }, false},
	{"append p50, ms", 1, func(r result) float64 { return r.AppendP50 }, false},
	{"append p99, ms", 1, func(r result) float64 { return r.AppendP99 }, false},
	{"delivery p99, ms", 1, func(r result) float64 { return r.DeliveryP99 }, false},
	{"deliveries for each append", 2, func(r result) float64 { return float64(r.Deliveries) / float64(r.AppendsAcked) }, true},
	{"client CPU for each append, µs", 1, func(r result) float64 { return 1e6 * r.clientCores() / r.rate() }, false},
	{"client cores", 2, result.clientCores, false},
	{"checker cores", 2, func(r result) float64 { return r.CheckerCores }, false},
	{"generator lag p99, ms", 1, func(r result) float64 { return r.LagP99 }, false},
	{"appends and deliveries not served", 0, func(r result) float64 { return float64(r.AppendsDue - r.AppendsAcked + r.Undelivered) }, false},
	{"changes of epoch", 0, func(r result) float64 { return float64(r.CalmEpochChanges) }, false},
}

func (r result) rate() float64        { return float64(r.AppendsAcked) / r.seconds }
func (r result) clientCores() float64 { return r.ClientCores - r.CheckerCores }

// summary takes the worse of the two middle runs for the median of an even number.
func (f figure) summary(s *side) (median, worst float64) {
	var values []float64
	for _, r := range s.results {
		values = append(values, f.of(r))
	}
	if slices.Sort(values); f.moreIsBetter {
		slices.Reverse(values)
	}
	return values[len(values)/2], values[len(values)-1]
}

// cells returns a side's figure, and its ratio if the side has a base.
func (f figure) cells(s *side) []string {
	median, worst := f.summary(s)
	cells := []string{fmt.Sprintf("%.*f (%.*f)", f.decimals, median, f.decimals, worst)}
	if median == 0 && worst == 0 {
		cells[0] = "-"
	}
	if s.base == nil {
		return cells
	}
	if base, _ := f.summary(s.base); base > 0 {
		return append(cells, fmt.Sprintf("%.2f", median/base))
	}
	return append(cells, "-")
}

func printTable(out io.Writer, sides []*side) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	head := []string{""}
	for _, s := range sides {
		if head = append(head, s.name); s.base != nil {
			head = append(head, "÷ "+s.base.name)
		}
	}
	fmt.Fprintln(w, strings.Join(head, "\t"))
	for _, f := range figures {
		row := []string{f.name}
		for _, s := range sides {
			row = append(row, f.cells(s)...)
		}
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}

	fmt.Fprintln(w, "\nNo run broke P1 to P5. The floor is not read back, and its allocations are not counted. Thin clients don't check:")
	for _, unchecked := range sides[0].results[0].Unchecked {
		fmt.Fprintln(w, "  - "+unchecked)
	}
}
