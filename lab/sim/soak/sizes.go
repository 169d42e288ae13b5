package soak

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// sizes has the samples of each thing that is measured, in bytes and in order of time.
type sizes map[string][]int

// add appends one sample of everything. A thing that is left out has size 0.
func (s sizes) add(sample map[string]int) {
	taken := 0
	for _, series := range s {
		taken = len(series)
	}
	for name := range sample {
		if s[name] == nil {
			s[name] = make([]int, taken, samples) // Growing it later would show in the heap.
		}
	}
	for name := range s {
		s[name] = append(s[name], sample[name])
	}
}

// quarters returns the median of each quarter of a run. Faults make peaks, which a median ignores.
func quarters(series []int) (medians [4]int) {
	for i := range medians {
		medians[i] = median(series[len(series)*i/4 : len(series)*(i+1)/4])
	}
	return medians
}

func median(series []int) int { return slices.Sorted(slices.Values(series))[len(series)/2] }

// growing returns the things that grew from the second quarter to the third, and again
// to the fourth. The first is left for warming up. What leaks at a constant rate from
// nothing grows by 67% and then 40%, however long the run, and a step counts from 10%.
func (s sizes) growing() (names []string) {
	// One fault can leave this much behind within a bound, such as a node's first Raft
	// snapshot. So the longer the run, the slower the leak that it finds.
	const noise = 8 << 10
	grew := func(from, to int) bool { return to > from+from/10+noise }
	for _, name := range slices.Sorted(maps.Keys(s)) {
		q := quarters(s[name])
		if grew(q[1], q[2]) && grew(q[2], q[3]) {
			names = append(names, name)
		}
	}
	return names
}

func (s sizes) print(w io.Writer, names ...string) {
	fmt.Fprintf(w, "%-40s %10s %10s %10s %10s %10s\n", "median bytes in quarter", "1", "2", "3", "4", "peak")
	for _, name := range names {
		q := quarters(s[name])
		fmt.Fprintf(w, "%-40s %10d %10d %10d %10d %10d\n", name, q[0], q[1], q[2], q[3], slices.Max(s[name]))
	}
}
