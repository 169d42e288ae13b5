package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// memberAfter prepares a shell that runs prelude and then becomes a member, whose COMMAND is script.
func (c cluster) memberAfter(prelude, script string) *exec.Cmd {
	return exec.CommandContext(deadline(c.t), "sh", "-c", prelude+"\n"+`exec "$@"`, "-", c.Binary(), "consume", "g", "--addr", strings.Join(c.addrs, ","),
		"--timeout", patience.String(), "--streams", "s", "--park-after", "1", "--", "sh", "-c", script)
}

// isAtWork is false for a zombie too.
func isAtWork(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

func TestAMissingInterpreterBlamesNoEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "good event")
	interpreter := t.TempDir() + "/sh"
	_, said := c.startJob("consume", "g", "--streams", "s", "--park-after", "1", "--", "env", interpreter, "-c", "cat >&2; exit 127")
	if rest := said("exit status 127"); !strings.Contains(rest, "trying again") {
		t.Fatal("the event has failed")
	}
	check(t, os.Symlink("/bin/sh", interpreter))
	said("good event")
	said("has failed") // Now it has read the event.
}

func TestAMemberWhoseOutputIsClosedBlamesNoEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "good")
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	member := c.memberAfter("", "exec yes")
	member.Stdout = writer
	if err := member.Run(); member.ProcessState.ExitCode() != 1 {
		t.Fatalf("the member ended with %v", err)
	}
	c.expectToBeGiven("good", []string{"consume", "g", "--streams", "s"})
}

func TestACommandMaySignalItsOwnGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "event 1")
	c.run("append", "s", "event 2")
	_, said := c.startJob("consume", "g", "--streams", "s", "--max-batch", "1", "--", "sh", "-c", `cat >&2; trap "" TERM; kill 0`)
	if got := said("event ") + said("event "); got != "12" {
		t.Errorf("it was given the events %s", got)
	}
}

func TestACommandsChildrenStopIfMemberAndSupervisorAreKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	member, said := c.startJob("consume", "g", "--streams", "s", "--", "sh", "-c", `sleep 600 & echo "busy $PPID $!" >&2; wait`)
	var supervisor, child int
	check(t, errOf(fmt.Sscan(said("busy "), &supervisor, &child)))
	check(t, member.Process.Signal(syscall.SIGSTOP)) // So the two kills are as one.
	check(t, errOf(syscall.Wait4(member.Process.Pid, nil, syscall.WUNTRACED, nil)))
	check(t, syscall.Kill(supervisor, syscall.SIGKILL))
	check(t, member.Process.Kill())
	eventually(t, "COMMAND's child has gone", func() bool { return !isAtWork(child) })
}

func TestADeadSupervisorsMemberKillsOnlyItsCommandsProcesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "a")
	said := c.listenTo(c.memberAfter(`sleep 600 & echo "sidecar $!" >&2`, `setsid sleep 600 & echo "busy $PPID $!" >&2; wait`))
	var sidecar, supervisor, child int
	check(t, errOf(fmt.Sscan(said("sidecar "), &sidecar)))
	defer syscall.Kill(sidecar, syscall.SIGKILL)
	check(t, errOf(fmt.Sscan(said("busy "), &supervisor, &child)))
	check(t, syscall.Kill(supervisor, syscall.SIGKILL))
	if said("its supervisor died"); !isAtWork(sidecar) || isAtWork(child) {
		t.Errorf("the sidecar lives: %v, and COMMAND's child: %v", isAtWork(sidecar), isAtWork(child))
	}
}

// Its supervisor sees only the exit status, so an exit with 0 can't be told from finished work.
func TestACommandThatIsSignalledFirstAcknowledgesOnlyByExitingWithZero(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for stream, kind := range map[string]struct{ trap, next string }{
		"succeeds": {`trap "exit 0" TERM`, "2"},
		"fails":    {`trap "exit 1" TERM`, "1"},
		"dies":     {":", "1"},
	} {
		c.run("append", stream, "1")
		c.run("append", stream, "2")
		script := kind.trap + `; echo "busy $$ $(cat)" >&2; while :; do sleep 0.01; done`
		watch := []string{"watch", "--stream", stream, "--name", stream, "--since", "oldest", "--max-batch", "1", "--", "sh", "-c", script}
		job, said := c.startJob(watch...)
		var command int
		check(t, errOf(fmt.Sscan(said("busy "), &command)))
		check(t, syscall.Kill(command, syscall.SIGTERM))
		if stream != "succeeds" {
			said("did not acknowledge")
			_ = job.Wait() // A watch fails with its COMMAND.
			_, said = c.startJob(watch...)
		}
		if got := said("busy "); !strings.HasSuffix(got, " "+kind.next) {
			t.Errorf("after a COMMAND that %s, the next says %q, want event %s", stream, got, kind.next)
		}
	}
}

// COMMAND seems to read nothing, since it opens its input anew.
func TestAnEventWithoutAVerdictHoldsUpOnlyItsStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s/a", "needs-a-tool")
	_, said := c.startJob("consume", "g", "--streams", "s/", "--", "sh", "-c", `if grep -q needs /dev/stdin; then exit 127; fi; cat /dev/stdin >&2`)
	said("exit status 127")
	c.run("append", "s/b", "good event")
	said("good event")
}
