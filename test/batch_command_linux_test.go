package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// eachConsumer runs a test with each command that gives batches to COMMAND. args are those before "--", for one stream.
func (c cluster) eachConsumer(name string, test func(t *testing.T, stream string, args ...string)) {
	watched, consumed := name+"-watch", name+"-consume"
	for stream, args := range map[string][]string{
		watched:  {"watch", "--stream", watched, "--name", watched, "--since", "oldest"},
		consumed: {"consume", consumed, "--streams", consumed, "--park-after", "1"},
	} {
		c.t.Run(stream, func(t *testing.T) {
			t.Parallel()
			test(t, stream, args...)
		})
	}
}

// startJob starts a command in a process group of its own, as a shell does. said waits
// for a line of its standard error that has a marker, and returns what follows that.
func (s shell) startJob(args ...string) (job *exec.Cmd, said func(marker string) string) {
	job = exec.CommandContext(deadline(s.t), clustertest.Binary(s.t), append([]string{"--addr", strings.Join(s.addrs, ","), "--timeout", patience.String()}, args...)...)
	job.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return job, s.listenTo(job)
}

// listenTo starts a job, and returns startJob's said.
func (s shell) listenTo(job *exec.Cmd) func(marker string) string {
	stderr, err := job.StderrPipe()
	check(s.t, err)
	check(s.t, job.Start())
	s.t.Cleanup(func() { _ = job.Wait() }) // By now the context has killed it.
	lines := bufio.NewScanner(stderr)
	return func(marker string) string {
		s.t.Helper()
		for lines.Scan() {
			if _, rest, found := strings.Cut(lines.Text(), marker); found {
				return rest
			}
			s.t.Log(lines.Text())
		}
		s.t.Fatalf("%v never said %q", job.Args, marker)
		return ""
	}
}

func (s shell) expectToBeGiven(event string, args []string) {
	s.t.Helper()
	if l := s.start(append(args, "--", "cat")...).next("event"); l.Data != event {
		s.t.Errorf("the next run began with %q, want %q", l.Data, event)
	}
}

func TestACommandThatIsSignalledTooNeitherAcknowledgesNorFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for _, status := range []string{"0", "1"} {
		c.eachConsumer("exit"+status, func(t *testing.T, stream string, args ...string) {
			sh := c.in(t)
			sh.run("append", stream, "unhandled")
			script := `trap "exit ` + status + `" TERM; echo busy $PPID $$ >&2; while :; do sleep 0.01; done`
			job, said := sh.startJob(append(args, "--", "sh", "-c", script)...)
			pids := strings.Fields(said("busy"))
			check(t, job.Process.Signal(syscall.SIGTERM))
			for _, text := range pids { // As systemd stops a unit.
				if pid, _ := strconv.Atoi(text); pid > 1 && pid != job.Process.Pid {
					_ = syscall.Kill(pid, syscall.SIGTERM) // It may have gone already.
				}
			}
			check(t, job.Wait())
			sh.run("append", stream, "later")
			sh.expectToBeGiven("unhandled", args)
		})
	}
}

func TestCtrlCLetsACommandFinishItsBatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.eachConsumer("s", func(t *testing.T, stream string, args ...string) {
		c.in(t).run("append", stream, "a")
		pressed := filepath.Join(t.TempDir(), "pressed")
		script := `trap "echo it gave up >&2; exit 0" INT; echo busy >&2; until [ -e "$0" ]; do sleep 0.01; done; echo it finished >&2`
		job, said := c.in(t).startJob(append(args, "--", "sh", "-c", script, pressed)...)
		said("busy")
		check(t, syscall.Kill(-job.Process.Pid, syscall.SIGINT))
		check(t, os.WriteFile(pressed, nil, 0o600))
		if end := said("it "); end != "finished" {
			t.Errorf("COMMAND %s", end)
		}
	})
}

func TestACommandThatCannotStartForNowBlamesNoEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	script := writeScript(t, "#!/bin/sh\ncat >&2\n")
	_, said := c.startJob("consume", "g", "--streams", "s", "--park-after", "1", "--", script)
	c.run("append", "s", "first")
	said("first")
	check(t, os.Chmod(script, 0o600))
	c.run("append", "s", "second")
	said("permission denied")
	check(t, os.Chmod(script, 0o700))
	said("second")
}

func TestACommandsChildrenStopWithItsConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	for group, stop := range []func(*exec.Cmd){
		func(member *exec.Cmd) { check(t, member.Process.Kill()) },
		func(*exec.Cmd) { localcluster.Kill(c.Nodes()...) }, // The member's lease is then at risk.
	} {
		member, said := c.startJob("consume", fmt.Sprint("g", group), "--streams", "s", "--ttl", "3s", "--", "sh", "-c", `sleep 600 & echo "child $!" >&2; wait`)
		child, err := strconv.Atoi(said("child "))
		check(t, err)
		stop(member)
		eventually(t, "COMMAND's child has gone", func() bool { return syscall.Kill(child, 0) == syscall.ESRCH })
	}
}

func TestAnEventOfTwoLinesGoesToACommandOnlyAsJSON(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	const event = "refund 1\nrefund 1000"
	c.eachConsumer("s", func(t *testing.T, stream string, args ...string) {
		sh := c.in(t)
		ack := sh.run("append", stream, event)[0]
		asText, refusal := append(args, "--json=false", "--", "cat"), fmt.Sprintf("offset %d of %s has a line break", ack.Offset, stream)
		if args[0] == "watch" {
			sh.start(asText...).fails(refusal)
		} else {
			member, said := sh.startJob(asText...)
			said(refusal)
			check(t, member.Process.Signal(syscall.SIGTERM))
			check(t, member.Wait())
		}
		sh.expectToBeGiven(event, args)
	})
}

func TestAnEventOfTwoLinesHoldsUpOnlyItsStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s/odd", "two\nlines")
	_, said := c.startJob("consume", "g", "--streams", "s/", "--", "sh", "-c", "cat >&2")
	said("of s/odd has a line break")
	c.run("append", "s/plain", "one line")
	said("one line")
}

func TestABatchWaitsForTheChildrenOfItsCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.eachConsumer("s", func(t *testing.T, stream string, args ...string) {
		c.in(t).run("append", stream, "a")
		gate := filepath.Join(t.TempDir(), "gate")
		_, said := c.in(t).startJob(append(args, "--", "sh", "-c", `(until [ -e "$0" ]; do sleep 0.05; done; echo written >&2) &`, gate)...)
		said("waits for the processes")
		check(t, os.WriteFile(gate, nil, 0o600))
		said("written")
	})
}

func TestAStoppedMembersCommandEndsWithItsLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	member, said := c.startJob("consume", "g", "--streams", "s", "--ttl", "3s", "--", "sh", "-c", `echo "busy $$" >&2; exec sleep 600`)
	command, err := strconv.Atoi(said("busy "))
	check(t, err)
	check(t, syscall.Kill(-member.Process.Pid, syscall.SIGSTOP))
	eventually(t, "COMMAND has gone", func() bool { return syscall.Kill(command, 0) == syscall.ESRCH })
	check(t, syscall.Kill(-member.Process.Pid, syscall.SIGCONT))
	said("busy ")
}

func TestACommandInheritsEveryDescriptor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	for _, fd := range []string{"3", "4", "5"} {
		out := filepath.Join(t.TempDir(), "out")
		script := fmt.Sprintf(`exec "$0" consume g%[1]s --addr "$1" --timeout "$2" --streams s -- sh -c 'cat >&%[1]s' %[1]s>"$3"`, fd)
		member := exec.CommandContext(deadline(t), "sh", "-c", script, c.Binary(), strings.Join(c.addrs, ","), patience.String(), out)
		check(t, member.Start())
		t.Cleanup(func() { _ = member.Wait() }) // By now the context has killed it.
		eventually(t, "COMMAND has written to descriptor "+fd, func() bool {
			written, _ := os.ReadFile(out)
			return strings.HasPrefix(string(written), "a\n")
		})
	}
}
