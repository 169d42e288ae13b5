//go:build slow

package test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/localcluster"
)

// Go never ends its main thread, so starve must not be given that one. This keeps it for the main goroutine.
func init() { runtime.LockOSThread() }

// starve keeps every thread of a process from running, whatever signals it gets, until release is called.
func starve(t *testing.T, pid int) (release func()) {
	held, released := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and that lets them go.
		var err error
		for seized, more := map[int]bool{}, true; more && err == nil; {
			more = false
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			for _, thread := range threads {
				if id, _ := strconv.Atoi(thread.Name()); !seized[id] {
					seized[id], more = true, true
					err = errors.Join(err, unix.PtraceSeize(id), unix.PtraceInterrupt(id))
				}
			}
		}
		held <- err
		<-released
	}()
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	check(t, <-held)
	return release
}

// stateOf returns a process's state as ps(1) shows it. One that has gone counts as a zombie, Z.
func stateOf(pid int) string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, state, _ := strings.Cut(string(stat), ") ")
	return (state + "Z")[:1]
}

// A heldLock is a holder in a session of its own, so that the tests' terminal, if any, is not its own.
type heldLock struct {
	holder  *exec.Cmd
	watch   *process
	dir     string
	release func()
}

// holdLock runs a script in a new directory. In it, "worker" runs a process that never ends.
func holdLock(t *testing.T, c cluster, name, ttl, script string, terminal *os.File, wrapper ...string) heldLock {
	return holdName(t, c, true, name, ttl, script, terminal, wrapper...)
}

// holdName is holdLock for a registration that need not be a lock.
func holdName(t *testing.T, c cluster, isLock bool, name, ttl, script string, terminal *os.File, wrapper ...string) heldLock {
	l := heldLock{dir: t.TempDir()}
	args := append(wrapper, c.Binary(), "register", name, "lock", "--addr", c.addrs[0], "--timeout", "1m", "--endpoint", "here:0", "--ttl", ttl, fmt.Sprint("--if-absent=", isLock),
		"--", "sh", "-c", `worker() { "$@" sh -c 'echo $$ >worker; exec sleep 120' & wait; }; (sleep 2; echo $PPID >supervisor) & `+script)
	l.holder = exec.Command(args[0], args[1:]...)
	l.holder.Dir, l.holder.SysProcAttr = l.dir, &syscall.SysProcAttr{Setsid: true, Setctty: terminal != nil}
	if terminal != nil {
		l.holder.Stdin = terminal
	}
	check(t, l.holder.Start())
	t.Cleanup(func() {
		l.holder.Process.Kill()
		l.holder.Wait()
	})
	l.watch = c.in(t).start("watch", "--service", name)
	l.watch.next("registered")
	return l
}

// starveLock gives the supervisor no CPU at all, once it has had two seconds to look round.
func starveLock(t *testing.T, c cluster, name, script string, terminal *os.File) heldLock {
	l := holdLock(t, c, name, "8s", script, terminal)
	l.release = starve(t, l.pid(t, "supervisor"))
	return l
}

func (l heldLock) pid(t *testing.T, name string) (pid int) {
	eventually(t, "the "+name+" runs", func() bool {
		text, _ := os.ReadFile(filepath.Join(l.dir, name))
		_, err := fmt.Sscanln(string(text), &pid)
		return err == nil
	})
	return pid
}

func (l heldLock) expectWorkerToEndFirst(t *testing.T) {
	worker := l.pid(t, "worker")
	check(t, l.holder.Process.Kill())
	l.watch.lapse()
	if stateOf(worker) == "S" {
		t.Error("the lock is free, and the command still runs")
	}
}

func TestTheKernelEndsACommandWhoseSupervisorNeverRuns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, script := range map[string]string{"child": "worker", "daemon": "worker setsid"} {
		t.Run(name, func(t *testing.T) {
			starveLock(t, c, name, script, nil).expectWorkerToEndFirst(t)
		})
	}
	t.Run("terminal", func(t *testing.T) {
		keyboard, terminal := openTerminal(t)
		check(t, errOf(keyboard.WriteString("typed\n")))
		l := starveLock(t, c, "terminal", "read line; worker", terminal)
		worker := l.pid(t, "worker")
		l.watch.lapse() // The holder was stopped with the job.
		if stateOf(worker) == "S" {
			t.Error("the lock is free, and the command still runs")
		}
		l.release()
		eventually(t, "the command and the holder have ended", func() bool { return stateOf(worker)+stateOf(l.holder.Process.Pid) == "ZZ" })
	})
}

func TestTheKernelEndsACommandWhoseHolderAndSupervisorAreKilledTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, script := range map[string]string{"child": "worker", "daemon": "worker setsid", "terminal": "trap '' HUP; worker"} {
		t.Run(name, func(t *testing.T) {
			var terminal *os.File
			if name == "terminal" {
				_, terminal = openTerminal(t)
			}
			l := holdLock(t, c, name, "8s", script, terminal)
			supervisor := l.pid(t, "supervisor")
			check(t, l.holder.Process.Signal(syscall.SIGSTOP)) // So that it does nothing in between.
			eventually(t, "the holder has stopped", func() bool { return stateOf(l.holder.Process.Pid) == "T" })
			check(t, syscall.Kill(supervisor, syscall.SIGKILL))
			l.expectWorkerToEndFirst(t)
		})
	}
}

// A process that is being traced can't finish dying. One that belongs to another user can't be killed at all.
func TestALockIsKeptWhileItsCommandIsSlowToDie(t *testing.T) {
	t.Parallel()
	_, terminal := openTerminal(t)
	l := holdLock(t, startCluster(t, localcluster.Config{}), "slow", "8s", "worker", terminal)
	worker := l.pid(t, "worker")
	release := starve(t, worker)
	check(t, l.holder.Process.Signal(syscall.SIGTERM))
	eventually(t, "the worker is killed", func() bool { return stateOf(worker) == "Z" })
	time.Sleep(9 * time.Second) // Every deadline from before has passed.
	if stateOf(l.holder.Process.Pid) == "T" {
		t.Error("the holder was stopped, though it had renewed in time")
	}
	release()
	l.watch.next("deregistered")
}

// The supervisor is run by hand, since a holder without a network would get no lock.
func TestACommandIsNotStartedIfTheKernelCouldNotEndIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	deadlinesIn, deadlinesOut, err := os.Pipe()
	check(t, err)
	defer deadlinesIn.Close()
	defer deadlinesOut.Close()
	var now unix.Timespec
	check(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
	inAnHour := time.Duration(now.Nano()) + time.Hour
	check(t, binary.Write(deadlinesOut, binary.NativeEndian, []time.Duration{inAnHour, inAnHour}))
	supervisor := exec.CommandContext(deadline(t), "sh", "-c", `exec "$0" supervise echo ran 4>&1`, c.Binary())
	supervisor.ExtraFiles, supervisor.SysProcAttr = []*os.File{deadlinesIn}, &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	if said, err := supervisor.CombinedOutput(); !strings.HasPrefix(string(said), "\x00not started: can't set the kernel's timer") {
		t.Errorf("without loopback the supervisor said %q, and ended with %v", said, err)
	}
}

func TestACommandIsStoppedOnceTheKernelsDeadlineCannotBeMoved(t *testing.T) {
	t.Parallel()
	l := holdLock(t, startCluster(t, localcluster.Config{}), "full", "8s", "echo $$ >worker; exec sleep 120", nil, "sh", "-c", `exec "$@" 2>said`, "sh")
	check(t, unix.Prlimit(l.pid(t, "supervisor"), unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil)) // It can open no socket.
	eventually(t, "the holder says why it has stopped the command", func() bool {
		said, _ := os.ReadFile(filepath.Join(l.dir, "said"))
		return strings.Contains(string(said), "stopped: can't set the kernel's timer")
	})
	if stateOf(l.pid(t, "worker")) != "Z" {
		t.Error("the command still runs")
	}
}

func openTerminal(t *testing.T) (keyboard, terminal *os.File) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	t.Cleanup(func() { keyboard.Close() })
	check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	check(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	t.Cleanup(func() { terminal.Close() })
	return keyboard, terminal
}

// fencedWorker returns a command that appends under the lock, and again once the file "late" exists.
func fencedWorker(c cluster, lock string) string {
	write := fmt.Sprintf("%s append reports --addr %s --fence %s=$TIDELINE_INCARNATION", c.Binary(), c.addrs[0], lock)
	return fmt.Sprintf(`sh -c '%[1]s first >/dev/null; echo $$ >worker; until test -e late; do sleep 0.1; done; %[1]s stale 2>said; echo $? >status' & wait`, write)
}

// expectWorkerToBeFenced is for a worker that no supervisor can end. The lock passes on while it runs.
func (l heldLock) expectWorkerToBeFenced(t *testing.T, c cluster, lock string) {
	worker, err := os.FindProcess(l.pid(t, "worker"))
	check(t, err)
	defer worker.Kill()
	check(t, l.holder.Process.Kill())
	l.watch.lapse()
	c.run("register", lock, "lock", "--endpoint", "next:0", "--if-absent", "--",
		"sh", "-c", fmt.Sprintf("%s append reports next --fence %s=$TIDELINE_INCARNATION", c.Binary(), lock))
	if stateOf(worker.Pid) == "Z" {
		t.Fatal("the worker has ended with the lock, so this shows nothing")
	}

	check(t, os.WriteFile(filepath.Join(l.dir, "late"), nil, 0o644))
	status := l.pid(t, "status")
	if said, _ := os.ReadFile(filepath.Join(l.dir, "said")); status != 1 || !strings.Contains(string(said), "refused: a later holder") {
		t.Errorf("the former holder's append exited %d, and said %q", status, said)
	}
	c.expect("first next", "reports")
}

func TestAProcessGroupThatItsStarvedSupervisorHasNeverSeenIsFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	l := starveLock(t, c, "late", "until test -e go; do sleep 0.1; done; setsid "+fencedWorker(c, "late"), nil)
	check(t, os.WriteFile(filepath.Join(l.dir, "go"), nil, 0o600))
	l.expectWorkerToBeFenced(t, c, "late")
}

// asOrdinaryUser is a wrapper for holdLock that runs a script as root first. The holder may then change
// its user and read the test's files, but not signal others or write to their cgroups. The first stands in for sudo.
func asOrdinaryUser(script, moreRights string) []string {
	rights := "+setuid,+dac_read_search" + moreRights
	return []string{"sh", "-ec", script + `; chmod 777 .; exec "$@"`, "sh", "setpriv", "--reuid", "65534", "--inh-caps", rights, "--ambient-caps", rights}
}

// delegate gives that user a new cgroup, as systemd's Delegate=yes does, and returns a wrapper that runs there.
// On a machine that refuses, the user gets the right to signal others instead.
func delegate(t *testing.T) (wrapper []string) {
	cgroups, _ := os.ReadFile("/proc/self/cgroup")
	_, own, _ := strings.Cut("\n"+string(cgroups), "\n0::")
	own, _, _ = strings.Cut(own, "\n")
	for _, root := range []string{"/sys/fs/cgroup/unified", "/sys/fs/cgroup"} {
		dir, err := os.MkdirTemp(root+own, "tideline-test-")
		if err != nil {
			continue
		}
		t.Cleanup(func() {
			eventually(t, "the cgroup is empty, and has none below it", func() bool { return os.Remove(dir) == nil })
		})
		if errOf(os.Stat(dir+"/cgroup.kill")) == nil && exec.Command("sh", "-ec", `echo $$ >"$0"/cgroup.procs; chown 65534 "$0" "$0"/cgroup.procs`, dir).Run() == nil {
			return asOrdinaryUser(fmt.Sprintf("echo $$ >'%s/cgroup.procs'", dir), "")
		}
	}
	t.Log("no cgroup can be delegated here, so the holder has CAP_KILL")
	return asOrdinaryUser(":", ",+kill")
}

func TestAHolderThatOwnsItsCgroupEndsAProcessThatHasBecomeAnotherUser(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, script := range map[string]string{
		"daemon":  "worker setsid setpriv --reuid 65533",
		"command": `exec setpriv --reuid 65533 sh -c 'echo $$ >worker; exec sleep 120'`,
	} {
		t.Run(name, func(t *testing.T) {
			l := holdName(t, c, false, name, "8s", script, nil, delegate(t)...)
			worker, err := os.FindProcess(l.pid(t, "worker"))
			check(t, err)
			defer worker.Kill()
			l.expectWorkerToEndFirst(t)
		})
	}
}

func TestALocksCommandBecomesAnotherUserOnlyIfItsHolderCanEndThat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	const makeSetuid = `cp "$(command -v setpriv)" become; chown 65533 become; chmod 4755 become`
	for name, test := range map[string]struct {
		isLock  bool
		wrapper []string
		program string
		becomes bool
	}{
		"by-a-setuid-program":   {isLock: true, wrapper: asOrdinaryUser(makeSetuid, ""), program: "./become"},
		"by-an-inherited-right": {isLock: true, wrapper: asOrdinaryUser(":", ""), program: "setpriv"},
		"as-root-without-kill":  {isLock: true, wrapper: []string{"setpriv", "--bounding-set", "-kill", "--inh-caps", "-kill"}, program: "setpriv"},
		"as-root":               {isLock: true, program: "setpriv", becomes: true},
		"without-a-lock":        {wrapper: asOrdinaryUser(makeSetuid, ""), program: "./become", becomes: true},
	} {
		l := holdName(t, c, test.isLock, name, "1m", test.program+" --reuid 65533 true; echo $? >status; worker", nil, test.wrapper...)
		if status := l.pid(t, "status"); (status == 0) != test.becomes {
			t.Errorf("%s: the change of user exited %d", name, status)
		}
	}
}

// inSessions is a script that starts so many idle workers, each in its own session, and lets the supervisor look round.
func inSessions(workers int) string {
	return fmt.Sprintf("for i in $(seq %d); do setsid sleep 120 & echo $! >>workers; done; sleep 3; ", workers)
}

func TestACommandWithMoreGroupsThanItsSupervisorHasDescriptorsRunsOn(t *testing.T) {
	t.Parallel()
	l := holdLock(t, startCluster(t, localcluster.Config{}), "many", "8s", inSessions(150)+"worker", nil, "sh", "-c", `ulimit -n 128; exec "$@"`, "sh")
	worker, supervisor := l.pid(t, "worker"), l.pid(t, "supervisor")
	for range 90 { // By the end, every deadline from before has passed.
		if open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", supervisor)); len(open) > 120 {
			t.Fatalf("the supervisor has used %d of its 128 descriptors", len(open))
		}
		time.Sleep(100 * time.Millisecond)
	}
	if stateOf(worker) == "Z" {
		t.Fatal("the command was ended, though its lease was renewed")
	}
	starve(t, supervisor) // The first groups have kept their fuses.
	l.expectWorkerToEndFirst(t)
}

func TestTheKernelEndsHundredsOfGroupsWhoseHolderAndSupervisorAreKilledTogether(t *testing.T) {
	t.Parallel()
	l := holdLock(t, startCluster(t, localcluster.Config{}), "hundreds", "8s", inSessions(300)+"worker", nil)
	l.pid(t, "worker")
	check(t, l.holder.Process.Signal(syscall.SIGSTOP))
	eventually(t, "the holder has stopped", func() bool { return stateOf(l.holder.Process.Pid) == "T" })
	workers, err := os.ReadFile(filepath.Join(l.dir, "workers"))
	check(t, err)
	var all []*os.Process
	for id := range strings.FieldsSeq(string(workers)) {
		pid, _ := strconv.Atoi(id)
		worker, err := os.FindProcess(pid)
		check(t, err)
		all = append(all, worker)
	}
	check(t, syscall.Kill(l.pid(t, "supervisor"), syscall.SIGKILL))
	l.expectWorkerToEndFirst(t)
	left := 0
	for _, worker := range all {
		if stateOf(worker.Pid) == "S" && worker.Kill() == nil {
			left++
		}
	}
	if left > 0 {
		t.Errorf("the lock is free, and %d of %d workers still run", left, len(all))
	}
}
