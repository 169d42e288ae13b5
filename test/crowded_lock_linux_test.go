//go:build slow

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/localcluster"
)

// crowdedJob starts 1,200 workers, which ignore SIGTERM. They wait for the pipe "gate" to be
// opened, and then compute and each write a file. None gets over a second of CPU.
func crowdedJob(work string) string {
	return `sh -c 'mkfifo gate; trap "" TERM; ulimit -t 1
		for i in $(seq 1200); do (: <gate; ` + work + `) >$i.out & echo $! >>workers; done
		echo $$ >parent; wait'; :`
}

const compute = "while :; do echo; done"

func TestACrowdOfWorkersIsStoppedBeforeItsLockIsFree(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "1s"}}) // A node may share the job's CPU.
	for name, wrapper := range map[string]string{"alone": "", "in-a-group-of-its-own": "timeout 1h "} {
		t.Run(name, func(t *testing.T) {
			expectCrowdToEndFirst(t, c, name, "3s", wrapper+crowdedJob(compute), false)
		})
	}
}

// Each worker makes a group of its own once the supervisor has to compete with them, so few groups have a fuse.
func TestAPrivilegedSupervisorStopsACrowdOfNewGroups(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "1s"}})
	expectCrowdToEndFirst(t, c, "groups", "10s", crowdedJob(`exec setsid sh -c "`+compute+`"`), true)
}

// dropPrivilege keeps the processes that this test goes on to start from raising their priority.
func dropPrivilege(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SYS_NICE, 0, 0, 0); os.Getuid() == 0 {
		check(t, err)
	}
}

func TestAnUnprivilegedSupervisorStopsACrowdOfNewGroups(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "1s"}})
	dropPrivilege(t)
	expectCrowdToEndFirst(t, c, "groups", "10s", crowdedJob(`exec setsid sh -c "`+compute+`"`), true)
}

// With ordinary turns it waits for seconds behind other programs. A kernel that has no such setting reports 0.
func TestAnUnprivilegedSupervisorTakesShortTurns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	dropPrivilege(t)
	l := holdLock(t, c, "turns", "1m", "worker", nil)
	turnOf := func(pid int) time.Duration {
		attr, err := unix.SchedGetAttr(pid, 0)
		check(t, err)
		return time.Duration(attr.Runtime)
	}
	if turn := turnOf(l.pid(t, "supervisor")); turn > 100*time.Microsecond {
		t.Errorf("the supervisor's turns last %v", turn)
	}
	if turn, usual := turnOf(l.pid(t, "worker")), turnOf(0); turn != usual {
		t.Errorf("the command's turns last %v, and others' %v", turn, usual)
	}
}

// The holder shares the workers' CPU too, as in a small container.
func TestACrowdOfWorkersKeepsALockWhoseLeaseIsRenewed(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "1s"}})
	contain := container(t)
	dropPrivilege(t)
	l := holdLock(t, c, "busy", "10s", crowdedJob(compute), nil)
	parent := l.pid(t, "parent")
	crowd(t, l.dir, contain, l.pid(t, "supervisor"), l.holder.Process.Pid)
	time.Sleep(25 * time.Second)
	if stateOf(parent) != "S" {
		t.Error("the command was ended, though nothing had failed")
	}
}

func expectCrowdToEndFirst(t *testing.T, c cluster, name, ttl, script string, keepPriority bool) {
	contain := container(t)
	l := holdLock(t, c, name, ttl, script, nil)
	l.pid(t, "parent")
	time.Sleep(2 * time.Second) // The supervisor looks for new groups once a second.
	supervisor := l.pid(t, "supervisor")
	if !keepPriority {
		check(t, unix.Setpriority(unix.PRIO_PGRP, supervisor, 0))
	}
	crowd(t, l.dir, contain, supervisor)

	check(t, l.holder.Process.Signal(syscall.SIGSTOP))
	l.watch.lapse()
	written := func() (total int64) {
		files, _ := filepath.Glob(l.dir + "/*.out")
		for _, file := range files {
			info, err := os.Stat(file)
			check(t, err)
			total += info.Size()
		}
		return total
	}
	before := written()
	time.Sleep(time.Second)
	if late := written() - before; before == 0 || late > 0 {
		t.Errorf("the command wrote %d bytes under its lock, and %d after that was free", before, late)
	}
}

// crowd moves the workers and some other processes to one CPU, and lets the workers begin.
func crowd(t *testing.T, dir string, contain func(pid string), others ...int) {
	var allowed, one unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	one.Set(cpu)
	for _, pid := range others {
		check(t, exec.Command("taskset", "-apc", strconv.Itoa(cpu), fmt.Sprint(pid)).Run())
		contain(fmt.Sprint(pid))
	}
	workers, err := os.ReadFile(filepath.Join(dir, "workers"))
	check(t, err)
	for worker := range strings.FieldsSeq(string(workers)) {
		pid, _ := strconv.Atoi(worker)
		check(t, unix.SchedSetaffinity(pid, &one))
		contain(worker)
	}
	gate, err := os.OpenFile(filepath.Join(dir, "gate"), os.O_RDWR, 0)
	check(t, err)
	t.Cleanup(func() { gate.Close() })
}

// container returns a function that moves a process to a new CPU cgroup. Outside one, some kernels share
// a CPU between sessions, which protects the supervisor. Without the right to make one, it does nothing.
func container(t *testing.T) func(pid string) {
	root := "/sys/fs/cgroup/cpu"
	if _, err := os.Stat(root); err != nil {
		root = "/sys/fs/cgroup"
	}
	dir, err := os.MkdirTemp(root, "tideline-test-")
	if err != nil {
		t.Logf("the supervisor may not be starved: %v", err)
		return func(string) {}
	}
	t.TempDir() // The test's directories are then removed after this wait. A starved worker may make its file very late.
	t.Cleanup(func() {
		for end := time.Now().Add(patience); os.Remove(dir) != nil && time.Now().Before(end); {
			time.Sleep(100 * time.Millisecond) // Until the workers have gone.
		}
	})
	return func(pid string) { check(t, os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(pid), 0)) }
}
