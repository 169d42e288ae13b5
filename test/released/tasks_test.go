package released

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestAReleasedClusterOpensWithItsTimersAndFailedTasks(t *testing.T) {
	t.Parallel()
	forEachWithTasks(t, func(t *testing.T, dir string, m Manifest, want Tasks) {
		awaitPorts(t, m.Port)
		c := clustertest.Start(t, localcluster.Config{Dir: dir, Port: m.Port, Secure: true, Args: []string{"--archive", archiveIn(dir)}})
		u := upgraded{Cluster: c, Manifest: m, t: t, root: connect(t, c, m.Tokens["root"])}
		expectTasks(t, readTasks(t, u.root), want)
		_, err := u.root.Append(deadline(t), "runs/1", nil)
		u.expectError("appending beside a finished archive", err, client.ErrReadOnly)
		resume := exec.CommandContext(deadline(t), c.Binary(), "archive", "resume",
			"--addr", strings.Join(c.Addrs(), ","), "--ca", c.CA(), "--token", m.Tokens["root"], "--timeout", patience.String())
		if output, err := resume.CombinedOutput(); err != nil {
			t.Fatalf("resuming writes: %v\n%s", err, output)
		}

		u.upgradeFinishes()
		for _, n := range c.Nodes() {
			check(t, c.WaitRepaired(deadline(t)))
			n.Kill()
			check(t, os.RemoveAll(n.Dir))
			check(t, c.Boot(deadline(t)))
		}
		check(t, c.WaitRepaired(deadline(t)))
		expectTasks(t, readTasks(t, u.root), want)

		pending, err := u.root.Pending(deadline(t), TaskGroup)
		check(t, err)
		if !slices.ContainsFunc(pending, func(p *api.PendingStream) bool { return p.Stream == DelayedStream && p.Attempts == 1 }) {
			t.Errorf("the failure of %s is not among %v", DelayedStream, pending)
		}
		expectTheGroupToGet(t, u.root, TaskGroup, TaskStreams, want.Unhandled, false)
		for _, timer := range want.Timers {
			_, err := u.root.CancelTimer(deadline(t), timer.Stream, timer.ID, client.CancelOptions{})
			check(t, err)
		}
	})
}

func TestAReleasedFinishedArchiveAndItsBackupRestoreTheirTimers(t *testing.T) {
	t.Parallel()
	forEachWithTasks(t, func(t *testing.T, dir string, _ Manifest, want Tasks) {
		want.Streams = renumbered(Contents{Streams: want.Streams}).Streams
		for name, source := range map[string][]string{
			"backup":  {filepath.Join(dir, BackupFile)},
			"archive": {"--from-archive", archiveIn(dir), "--era", fmt.Sprintf("%016x", want.Era)},
		} {
			t.Run(name, func(t *testing.T) {
				got := readTasks(t, restore(t, source...))
				got.Streams = renumbered(Contents{Streams: got.Streams}).Streams
				expectTasks(t, got, want)
			})
		}
	})
}

func forEachWithTasks(t *testing.T, test func(t *testing.T, dir string, m Manifest, saved Tasks)) {
	forEachFixture(t, []string{"tasks"}, func(t *testing.T, dir string, m Manifest) {
		text, err := os.ReadFile(filepath.Join(dir, TasksFile))
		check(t, err)
		var saved Tasks
		check(t, json.Unmarshal(text, &saved))
		test(t, dir, m, saved)
	})
}

func readTasks(t *testing.T, c *client.Client) Tasks {
	t.Helper()
	tasks, err := ReadTasks(deadline(t), c)
	check(t, err)
	return tasks
}

func expectTasks(t *testing.T, got, want Tasks) {
	t.Helper()
	expectSame(t, "timers", got.Timers, want.Timers)
	expectSame(t, "streams", got.Streams, want.Streams)
	expectSame(t, "parked events", got.Parked, want.Parked)
}
