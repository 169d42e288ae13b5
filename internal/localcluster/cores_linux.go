package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// allowedCores returns the CPUs that this process may use, grouped by physical core.
func allowedCores() (cores []CPUSet, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("ask which cores this process may use: %w", err)
	}
	coreOf := map[string]int{} // By the list of a CPU's siblings, which includes itself.
	for cpu, found := 0, 0; found < allowed.Count(); cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		found++
		siblings, err := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", cpu))
		core, known := coreOf[string(siblings)]
		// Some sandboxes hide the topology. Each CPU then counts as a core.
		if err != nil || !known {
			core, cores = len(cores), append(cores, nil)
			coreOf[string(siblings)] = core
		}
		cores[core] = append(cores[core], cpu)
	}
	return cores, nil
}

func (s CPUSet) mask() *unix.CPUSet {
	var mask unix.CPUSet
	for _, cpu := range s {
		mask.Set(cpu)
	}
	return &mask
}

// startOn starts cmd on these CPUs. The child inherits them from the calling thread,
// to which the goroutine must be locked. Pinning the child afterwards would be too
// late, because Go counts its CPUs as it starts.
func startOn(cpus CPUSet, cmd *exec.Cmd) error {
	var before unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, cpus.mask()); err != nil {
		return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	// The thread had these CPUs a moment ago, so it can have them again.
	defer func() { _ = unix.SchedSetaffinity(0, &before) }()
	return cmd.Start()
}

// Confine holds this process to some CPUs, with the children that it starts other
// than pinned nodes, until release is called.
func Confine(cpus CPUSet) (release func() error, err error) {
	var before unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		return nil, err
	}
	if err := pinThreads(cpus.mask()); err != nil {
		return nil, fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	procs := runtime.GOMAXPROCS(min(len(cpus), runtime.GOMAXPROCS(0)))
	return func() error {
		runtime.GOMAXPROCS(procs)
		return pinThreads(&before)
	}, nil
}

// pinThreads repeats until it finds no new thread, because a thread that it has
// yet to reach may start another.
func pinThreads(mask *unix.CPUSet) error {
	pinned := map[int]bool{}
	for {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		known := len(pinned)
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			pinned[thread.PID] = true
		}
		if len(pinned) == known {
			return nil
		}
	}
}
