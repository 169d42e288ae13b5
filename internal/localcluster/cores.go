package localcluster

import (
	"fmt"
	"slices"
)

// A CPUSet lists CPUs by the operating system's numbers.
type CPUSet []int

// AllowedCPUs returns those that this process may use, or none where the system doesn't say.
func AllowedCPUs() CPUSet {
	cores, _ := allowedCores()
	return slices.Concat(cores...)
}

// DivideCores gives each of some nodes physical cores of its own, out of those that
// this process may use, and returns the CPUs that are left, of which there is at
// least one. A node gets one CPU of each of its cores. That CPU's hyperthread
// siblings go to nobody, because work on them would slow the node. It needs Linux.
func DivideCores(nodes, coresEach int) (byNode []CPUSet, rest CPUSet, err error) {
	cores, err := allowedCores()
	if err != nil {
		return nil, nil, err
	}
	return divide(cores, nodes, coresEach)
}

// divide takes the CPUs of each physical core.
func divide(cores []CPUSet, nodes, coresEach int) (byNode []CPUSet, rest CPUSet, err error) {
	if coresEach > (len(cores)-1)/nodes {
		return nil, nil, fmt.Errorf("%d nodes with %d cores each, and one more for the clients, need %d physical cores, but this process may use only %d",
			nodes, coresEach, nodes*coresEach+1, len(cores))
	}
	// The nodes get the last cores, since the first often takes the most interrupts.
	spare := len(cores) - nodes*coresEach
	for own := range slices.Chunk(cores[spare:], coresEach) {
		var cpus CPUSet
		for _, core := range own {
			cpus = append(cpus, core[0])
		}
		byNode = append(byNode, cpus)
	}
	return byNode, slices.Concat(cores[:spare]...), nil
}
