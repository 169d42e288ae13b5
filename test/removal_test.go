package test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// awaitOffDisks waits until no file under a directory has some text.
func awaitOffDisks(t *testing.T, dir, text string) {
	t.Helper()
	eventually(t, "no file has the removed event", func() bool {
		return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || entry.Name() == "ballast" {
				return err
			}
			contents, err := os.ReadFile(path)
			if bytes.Contains(contents, []byte(text)) {
				return fs.ErrExist
			}
			return err
		}) == nil
	})
}

func TestStreamsAreListedTrimmedAndDeleted(t *testing.T) {
	t.Parallel()
	dir, secret := t.TempDir(), rand.Text()
	c := startCluster(t, localcluster.Config{Dir: dir, Args: []string{"--pack-after", "200ms"}})
	first := c.run("append", "mine/a", secret)[0]
	last := c.run("append", "mine/a", "kept")[0]
	c.run("append", "mine/b", secret)
	c.run("append", "yours/c", "yours")
	watch := c.start("watch", "--stream", "mine/b", "--since", "oldest")
	watch.next("event")

	c.run("trim", "mine/a", "--before", first.Cursor)
	c.start("delete", "--prefix", "mine/b").fails("--yes")
	c.run("delete", "--prefix", "mine/b", "--yes")
	watch.next("stream_deleted")
	c.expect("kept", "mine/a")
	c.expect("", "mine/b")
	if listed := c.run("streams", "--prefix", "mine/"); len(listed) != 1 || listed[0].Stream != "mine/a" {
		t.Errorf("the streams are %+v", listed)
	}

	awaitOffDisks(t, dir, secret)
	c.run("append", "mine/a", "next", "--if-last", last.Cursor)
	c.run("append", "mine/b", "new", "--if-empty")
	c.expect("kept next", "mine/a")
	c.expect("new", "mine/b")
}

func TestAListingComesInPages(t *testing.T) {
	t.Parallel()
	own := startCluster(t, localcluster.Config{}).ownClient()
	var want, got []string
	for i := range 40 {
		want = append(want, fmt.Sprintf("s/%02d", i))
		_, err := own.Append(deadline(t), want[i], nil)
		check(t, err)
	}
	for page := (client.StreamPage{Next: "s/"}); page.Next != ""; {
		var err error
		page, err = own.ListStreams(deadline(t), "s/", page.Next, 7)
		check(t, err)
		for _, s := range page.Streams[:min(len(page.Streams), 7)] {
			got = append(got, s.Name)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages had %v", got)
	}
}

func TestAFinishedStreamCannotBeginAgainAfterItsRetention(t *testing.T) {
	t.Parallel()
	dir, secret := t.TempDir(), rand.Text()
	c := startCluster(t, localcluster.Config{Dir: dir, Args: []string{"--retention", "1s", "--pack-after", "200ms"}})
	c.run("namespace", "set", "audit/", "--retention", "forever")
	c.run("append", "audit/log", "for ever")
	last := c.run("append", "run/1", secret)[0]
	awaitOffDisks(t, dir, secret)
	localcluster.Kill(c.Nodes()...)
	check(t, c.Boot(deadline(t)))

	own := c.ownClient()
	page, err := own.ReadLast(deadline(t), "run/1", 1, 0)
	if check(t, err); len(page.Events) > 0 || string(page.Last) != last.Cursor {
		t.Errorf("the stream's last events are %+v, and its last cursor was %s", page, last.Cursor)
	}
	if _, err := own.AppendIf(deadline(t), "run/1", "", nil); !errors.Is(err, client.ErrConflict) {
		t.Errorf("beginning the stream again gave %v", err)
	}
	c.run("append", "run/1", "goes on", "--if-last", last.Cursor)
	c.expect("for ever", "audit/log")
}

func TestReadsAndWatchesStartAtATime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for _, event := range []string{"a", "b", "c", "d"} {
		c.run("append", "orders/1", event)
		time.Sleep(5 * time.Millisecond)
	}
	page, err := c.ownClient().ReadLast(deadline(t), "orders/1", 4, 0)
	check(t, err)
	events := page.Events
	// The writer's clock decides the times, so some may be equal.
	firstAt := func(i int) int {
		return slices.IndexFunc(events, func(e client.Event) bool { return e.Time.Equal(events[i].Time) })
	}
	since, until := events[1].Time.Format(time.RFC3339Nano), events[3].Time.Format(time.RFC3339Nano)
	want := strings.Join([]string{"a", "b", "c", "d"}[firstAt(1):firstAt(3)], " ")
	c.expect(want, "orders/1", "--since", since, "--until", until)
	c.expect(want, "--shard", fmt.Sprint(page.Shard), "--since", since, "--until", until)
	c.expect("a b c d", "orders/1", "--since", "1h")
	if got := c.start("watch", "--streams", "orders/", "--since", since).next("event"); got.Offset != events[firstAt(1)].Offset {
		t.Errorf("the watch began with %+v", got)
	}
}
