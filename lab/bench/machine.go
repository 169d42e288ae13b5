package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
)

// meterMachine records what the CPUs and the network did from the end of warm-up to the end of the load.
// It records nothing where the system doesn't say. Segments count only if the nodes' are among them.
func meterMachine(ctx context.Context, c load.Config, cpus localcluster.CPUSet, withNodes bool) {
	c.Clock.SleepUntil(ctx, c.Plan.Measured())
	from := c.Clock.Now()
	before, err := readMachine(cpus)
	if err != nil || !c.Clock.SleepUntil(ctx, c.Plan.End()) {
		return
	}
	used, err := readMachine(cpus)
	if err != nil {
		return
	}
	for i := range used {
		used[i] -= min(before[i], used[i])
	}
	if !withNodes {
		used[history.MachineSegments] = 0
	}
	c.Recorder.Lane(0).Add(&history.Record{Op: history.Machine, Due: from, Got: c.Clock.Now(), Members: used})
}

func readMachine(cpus localcluster.CPUSet) ([]uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return nil, err
	}
	used := make([]uint64, history.MachineFields)
	for _, number := range cpus {
		cpu := stat.CPU[int64(number)]
		used[history.MachineSteal] += uint64(cpu.Steal * float64(time.Second))
		used[history.MachineIdle] += uint64((cpu.Idle + cpu.Iowait) * float64(time.Second))
	}
	self, err := proc.Proc(os.Getpid())
	if err != nil {
		return nil, err
	}
	// Some sandboxes have no such counters.
	if network, err := self.Snmp(); err == nil && network.OutSegs != nil {
		used[history.MachineSegments] = uint64(*network.OutSegs)
	}
	return used, nil
}
