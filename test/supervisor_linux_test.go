package test

import (
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// stubbornJob ignores SIGTERM, and leaves a daemon that does so too. Its line has
// the daemon's process id as the offset, and that of its own parent as the epoch.
const stubbornJob = `trap "" TERM
	daemon=$(setsid sleep 20 >/dev/null 2>&1 & echo $!)
	echo "{\"type\": \"started\", \"offset\": $daemon, \"epoch\": $PPID}"
	sleep 20`

// tidyJob runs until SIGTERM, and says when it gets that.
const tidyJob = `trap 'echo {\"type\": \"tidied\"}; exit' TERM
	echo '{"type": "started"}'
	for i in $(seq 200); do sleep 0.1; done`

func TestRegisterStopsItsCommandWhenItCannotRenew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	holder := c.start("register", "locks", "nightly", "--endpoint", "here:0", "--ttl", "3s", "--if-absent", "--", "sh", "-c", tidyJob)
	holder.next("registered")
	holder.next("started")
	for _, n := range c.Nodes() {
		n.Pause()
	}
	stopped := holder.parse(<-holder.lines)
	for _, n := range c.Nodes() {
		n.Resume()
	}
	if stopped.Type != "tidied" {
		t.Errorf("the command printed %+v", stopped)
	}
	holder.fails("the lease was not renewed in time")
}

func TestRegisterRunsOneCommandAtATime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	// Each story upsets a holder, and returns when its lock is free again.
	for name, upset := range map[string]func(holder, watch *process, parent int){
		"killed": func(holder, watch *process, _ int) {
			holder.signal(syscall.SIGKILL)
			watch.lapse()
		},
		"frozen": func(holder, watch *process, _ int) {
			holder.signal(syscall.SIGSTOP)
			watch.lapse()
		},
		"supervisor-killed": func(holder, watch *process, parent int) {
			check(holder.t, syscall.Kill(parent, syscall.SIGKILL))
			watch.next("deregistered")
		},
	} {
		t.Run(name, func(t *testing.T) {
			sh := c.in(t)
			holder := sh.start("register", name, "lock", "--endpoint", "here:0", "--ttl", "3s", "--if-absent", "--", "sh", "-c", stubbornJob)
			holder.next("registered")
			job := holder.next("started")
			watch := sh.start("watch", "--service", name)
			watch.next("registered")

			upset(holder, watch, int(job.Epoch))
			if syscall.Kill(int(job.Offset), 0) == nil {
				t.Error("the lock is free, and a process that the command started still runs")
			}
		})
	}
	t.Run("renewed", func(t *testing.T) {
		c.in(t).run("register", "renewed", "lock", "--endpoint", "here:0", "--ttl", "3s", "--if-absent", "--", "sleep", "3")
	})
	t.Run("interrupted", func(t *testing.T) {
		holder := c.in(t).start("register", "interrupted", "lock", "--endpoint", "here:0", "--if-absent", "--", "sh", "-c", tidyJob)
		holder.next("registered")
		holder.next("started")
		holder.signal(syscall.SIGINT).next("tidied")
		holder.next("deregistered")
		holder.finish(0)
	})
}
