package released

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestAReleasedClusterOpensWithItsPacksAndArchive(t *testing.T) {
	t.Parallel()
	forEachArchived(t, func(t *testing.T, dir string, m Manifest, a Archived) {
		awaitPorts(t, m.Port)
		c := clustertest.Start(t, localcluster.Config{Dir: dir, Port: m.Port, Secure: true, Args: []string{"--archive", archiveIn(dir)}})
		u := upgraded{Cluster: c, Manifest: m, t: t, root: connect(t, c, m.Tokens["root"])}
		expectAll := func() {
			t.Helper()
			expectContents(t, readContents(t, u.root), a.OnDisks)
			tokens, err := ReadTokens(deadline(t), u.root)
			check(t, err)
			expectSame(t, "tokens", tokens, m.State.Tokens)
		}
		expectAll()
		u.upgradeFinishes()
		for _, n := range c.Nodes() {
			check(t, c.WaitRepaired(deadline(t)))
			n.Kill()
			expectAll()
			check(t, os.RemoveAll(n.Dir))
			check(t, c.Boot(deadline(t)))
		}
		check(t, c.WaitRepaired(deadline(t)))
		expectAll()

		_, err := connect(t, c, m.Tokens["monitor"]).Namespaces(deadline(t), "")
		check(t, err)
		_, err = connect(t, c, m.Tokens["reader"]).Read(deadline(t), "orders/1", client.ReadOptions{})
		check(t, err)
		_, err = connect(t, c, m.Revoked).Read(deadline(t), "orders/1", client.ReadOptions{})
		u.expectError("reading with a revoked token", err, client.ErrDenied)
		_, err = u.root.AppendWith(deadline(t), "billing/fenced", client.AppendOptions{Fence: client.Fence{Lock: "billing/leader", Token: 1}}, nil)
		u.expectError("appending with an old fencing token", err, client.ErrFenced)
		expectTheGroupToGet(t, u.root, Group, GroupStreams, a.OnDisks.Unhandled, false)
		for _, s := range a.OnDisks.Streams {
			_, err := u.root.AppendIf(deadline(t), s.Name, s.Last, []byte("new"))
			check(t, err)
		}
	})
}

func TestAReleasedArchiveAndItsBackupRestoreAlike(t *testing.T) {
	t.Parallel()
	forEachArchived(t, func(t *testing.T, dir string, _ Manifest, a Archived) {
		for name, source := range map[string][]string{
			"backup":  {filepath.Join(dir, BackupFile)},
			"archive": {"--from-archive", archiveIn(dir), "--era", fmt.Sprintf("%016x", a.Era)},
		} {
			t.Run(name, func(t *testing.T) {
				restored := restore(t, source...)
				read := readWhole
				if name == "archive" {
					read = readToLoss // These archives are not finished.
				}
				got, err := readContentsBy(deadline(t), restored, read)
				check(t, err)
				expectContents(t, renumbered(got), renumbered(a.Saved))
				expectTheGroupToGet(t, restored, Group, GroupStreams, a.Saved.Unhandled, name == "archive")
			})
		}
	})
}

// readToLoss fails unless a loss follows the stream's events.
func readToLoss(ctx context.Context, c *client.Client, name string) (Stream, error) {
	stream := Stream{Name: name}
	for after := client.Cursor(""); ; {
		page, err := c.Read(ctx, name, client.ReadOptions{After: after})
		for _, e := range page.Events {
			stream.Events = append(stream.Events, Event{e.Offset, string(e.Data), e.UnixMs(), e.Headers})
		}
		switch {
		case errors.Is(err, client.ErrLost):
			return stream, nil
		case err != nil || !page.More:
			return stream, fmt.Errorf("%s ends in no loss, but with the error %v", name, err)
		}
		after = page.Cursor()
	}
}

func forEachArchived(t *testing.T, test func(t *testing.T, dir string, m Manifest, a Archived)) {
	forEachFixture(t, []string{"archived"}, func(t *testing.T, dir string, m Manifest) {
		text, err := os.ReadFile(filepath.Join(dir, ArchivedFile))
		check(t, err)
		var a Archived
		check(t, json.Unmarshal(text, &a))
		test(t, dir, m, a)
	})
}

func archiveIn(dir string) string { return "file://" + filepath.Join(dir, ArchiveDir) }

func readContents(t *testing.T, c *client.Client) Contents {
	t.Helper()
	contents, err := ReadContents(deadline(t), c)
	check(t, err)
	return contents
}

func expectContents(t *testing.T, got, want Contents) {
	t.Helper()
	expectSame(t, "streams", got.Streams, want.Streams)
	expectSame(t, "the list of streams", got.Listed, want.Listed)
	expectSame(t, "values", got.Values, want.Values)
	expectSame(t, "fences", got.Fences, want.Fences)
	expectSame(t, "groups", got.Groups, want.Groups)
	expectSame(t, "namespaces", got.Namespaces, want.Namespaces)
}

// renumbered clears, in place, what depends on positions. A restore gives new ones.
func renumbered(c Contents) Contents {
	for i, s := range c.Streams {
		c.Streams[i] = Stream{Name: s.Name, Events: s.Events}
		for j := range s.Events {
			s.Events[j].Offset = 0
		}
	}
	for i := range c.Values {
		c.Values[i].Revision = 0
	}
	return c
}

// expectTheGroupToGet acknowledges as many different events as it wants, and a resync only after a loss. A failover may repeat one.
func expectTheGroupToGet(t *testing.T, c *client.Client, group, streams string, want []string, afterLoss bool) {
	t.Helper()
	ctx := deadline(t)
	member, err := c.Join(ctx, group, streams, client.ConsumeOptions{})
	check(t, err)
	defer member.Abandon()
	var got []string
	for len(got) < len(want) {
		batch, err := member.Next(ctx, 1)
		check(t, err)
		if data := string(batch.Events[0].Data); !slices.Contains(got, data) && !(afterLoss && batch.Events[0].Type == client.Resync) {
			got = append(got, data)
		}
		batch.Ack()
	}
	slices.Sort(got)
	expectSame(t, "the group's events", got, want)
}
