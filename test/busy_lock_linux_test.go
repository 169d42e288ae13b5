//go:build slow

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

// busyJob confines itself and its supervisor to one CPU, as a small container would. Then 48
// workers, which ignore SIGTERM, compute and each write a file. None gets over a second of CPU.
const busyJob = `cpu=$(cut -d " " -f 39 /proc/self/stat)
	taskset -apc $cpu $PPID >/dev/null; taskset -pc $cpu $$ >/dev/null
	trap "" TERM; ulimit -t 1
	for i in $(seq 48); do (sleep 1; while :; do echo; done) >%s/$i & done
	sleep 1; echo '{"type": "started"}'
	wait`

func TestABusyCommandIsStoppedBeforeItsLockIsFree(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "1s"}}) // A node may share the job's CPU.

	// The machine has other processes, which the supervisor has no time to look at.
	for range 500 {
		bystander := exec.CommandContext(t.Context(), "sleep", "60")
		check(t, bystander.Start())
		t.Cleanup(func() { bystander.Wait() })
	}
	dir := t.TempDir()
	written := func() (total int64) {
		files, _ := filepath.Glob(dir + "/*")
		for _, file := range files {
			info, err := os.Stat(file)
			check(t, err)
			total += info.Size()
		}
		return total
	}
	holder := c.start("register", "locks", "build", "--endpoint", "here:0", "--ttl", "3s", "--if-absent", "--",
		"sh", "-c", fmt.Sprintf(busyJob, dir))
	holder.next("registered")
	holder.next("started")
	watch := c.start("watch", "--service", "locks")
	watch.next("registered")

	holder.signal(syscall.SIGSTOP)
	watch.lapse()
	before := written()
	time.Sleep(time.Second)
	if late := written() - before; late > 0 {
		t.Errorf("the command wrote %d bytes after its lock was free", late)
	}
}
