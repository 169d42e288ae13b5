package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// A terminal or a shell signals the whole process group of a job. The command here has left
// that group, as one does under timeout(1), so only its supervisor can stop it.
func TestALockOutlastsItsCommandWhenTheWholeJobIsSignalled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, sig := range map[string]syscall.Signal{"ctrl-z": syscall.SIGTSTP, "stop": syscall.SIGSTOP, "kill": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "pid")
			holder := exec.Command(c.Binary(), "register", name, "lock", "--addr", c.addrs[0], "--timeout", "1m", "--endpoint", "here:0", "--ttl", "5s", "--if-absent",
				"--", "sh", "-c", fmt.Sprintf(`setsid sh -c 'sleep 1; echo $$ >%s; exec sleep 60' & wait`, file))
			holder.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			check(t, holder.Start())
			defer holder.Wait()
			defer syscall.Kill(-holder.Process.Pid, syscall.SIGCONT)
			var worker int
			eventually(t, "the command runs", func() bool {
				text, _ := os.ReadFile(file)
				_, err := fmt.Sscanln(string(text), &worker)
				return err == nil
			})
			watch := c.in(t).start("watch", "--service", name)
			watch.next("registered")

			check(t, syscall.Kill(-holder.Process.Pid, sig))
			watch.lapse()
			if syscall.Kill(worker, syscall.SIGKILL) == nil {
				t.Error("the lock is free, and a process that the command started still runs")
			}
		})
	}
}

// A signal keeps the supervisor from its CPU here, and the kernel wakes it at the deadline.
func TestALockOutlastsItsCommandWhenItsSupervisorIsStarved(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	holder := c.start("register", "locks", "build", "--endpoint", "here:0", "--ttl", "5s", "--if-absent", "--",
		"sh", "-c", `echo "{\"type\": \"started\", \"offset\": $$, \"epoch\": $PPID}"; exec sleep 120`)
	holder.next("registered")
	job := holder.next("started")
	command, supervisor := int(job.Offset), int(job.Epoch)
	watch := c.start("watch", "--service", "locks")
	watch.next("registered")

	check(t, syscall.Kill(supervisor, syscall.SIGSTOP))
	defer syscall.Kill(supervisor, syscall.SIGCONT)
	holder.signal(syscall.SIGKILL)
	watch.lapse()
	if syscall.Kill(command, 0) == nil {
		t.Error("the lock is free, and the command still runs")
	}
}

// A group's leader can't make a session. So setsid(1) would fork, and the command would seem to have finished.
func TestALocksCommandCanMakeASession(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	holder := exec.CommandContext(deadline(t), c.Binary(), "register", "locks", "build", "--addr", c.addrs[0], "--timeout", "1m", "--endpoint", "here:0", "--ttl", "1m", "--if-absent",
		"--", "setsid", "sh", "-c", "sleep 0.5; echo finished")
	holder.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // It has no terminal.
	if said, err := holder.CombinedOutput(); err != nil || !strings.Contains(string(said), "finished") {
		t.Errorf("the holder said %q, and ended with %v", said, err)
	}
}
