//go:build slow

package test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// recoverAfter leaves the writer of "s" as the survivor, which has numbered a write since its followers died.
func recoverAfter(t *testing.T, write func(context.Context, *client.Client) error) (cluster, *localcluster.Node) {
	c := startCluster(t, localcluster.Config{Args: []string{"--suspicion", "2s"}}) // The writer must stay.
	check(t, c.WaitRepaired(deadline(t)))
	survivor, err := c.Writer(deadline(t), api.ShardOf("s", shards))
	check(t, err)
	own := c.ownClient()
	check(t, errOf(own.Read(t.Context(), "s", client.ReadOptions{}))) // Now it is connected to the writer.
	lost := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *localcluster.Node) bool { return n == survivor })
	localcluster.Kill(lost...)
	short, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := write(short, own); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("a write without a quorum gave %v", err)
	}
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
	}
	c.run("recover", lostFlag(lost))
	c.run("append", "s", "after")
	check(t, c.WaitRepaired(deadline(t)))
	c.start("confirm-recovery").fails("add --yes")
	c.run("confirm-recovery", "--yes")
	c.run("confirm-recovery")
	return c, survivor
}

func TestAnUnsureCursorIsLoadedWithItsMark(t *testing.T) {
	t.Parallel()
	c, survivor := recoverAfter(t, func(ctx context.Context, own *client.Client) error {
		return errOf(own.Put(ctx, "s", []byte("doubtful"), client.PutOptions{}))
	})
	check(t, c.WaitRepaired(deadline(t)))
	eventually(t, "the state is confirmed", func() bool {
		c.run("confirm-recovery", "--yes")
		return errOf(c.ownClient().LoadCursor(deadline(t), "s")) == nil
	})
	response, err := http.Get("http://" + survivor.Addr + "/v1/load-cursor?name=s")
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(strings.ReplaceAll(string(body), " ", ""), `"unsure":true`) {
		t.Errorf("the cursor was loaded as %s: %v", body, err)
	}
}

func TestARestoreDoesNotPassAnUnsureValueForSure(t *testing.T) {
	t.Parallel()
	c, _ := recoverAfter(t, func(ctx context.Context, own *client.Client) error {
		return errOf(own.Put(ctx, "s", []byte("doubtful"), client.PutOptions{IfRevision: new(uint64(0))}))
	})
	check(t, c.WaitRepaired(deadline(t)))
	file := filepath.Join(t.TempDir(), "backup")
	c.run("backup", file)
	fresh := startCluster(t, localcluster.Config{})
	fresh.run("restore", file)
	check(t, fresh.WaitRepaired(deadline(t)))
	fresh.start("kv", "get", "s").fails("confirm-recovery")
}

func TestUnsureEventsAreGivenOnlyToThoseWhoAsk(t *testing.T) {
	t.Parallel()
	c, survivor := recoverAfter(t, func(ctx context.Context, own *client.Client) error {
		return errOf(own.Append(ctx, "s", []byte("doubtful")))
	})
	get := func(query string) string {
		response, err := http.Get("http://" + survivor.Addr + "/v1/read?stream=s" + query)
		check(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		check(t, err)
		return strings.ReplaceAll(string(body), " ", "")
	}
	if plain := get(""); !strings.Contains(plain, "DATA_LOSS") {
		t.Errorf("a plain read gave %s", plain)
	}
	if asked := get("&include_unsure=true"); !strings.Contains(asked, `"unsure":true`) {
		t.Errorf("a read that asked gave %s", asked)
	}
	if got := c.read("s", "--include-unsure", "--limit", "1"); got[0].Data != "doubtful" || !got[0].Unsure {
		t.Errorf("a command that asked printed %+v", got)
	}

	file := filepath.Join(t.TempDir(), "backup")
	c.run("backup", file)
	for choice, want := range map[string]string{"keep": "doubtful loss after", "drop": "loss after"} {
		fresh := startCluster(t, localcluster.Config{})
		fresh.start("restore", file).fails("--unsure")
		fresh.run("restore", file, "--unsure", choice)
		var got []string
		for own, after, more := fresh.ownClient(), client.Cursor(""), true; more; {
			page, err := own.Read(t.Context(), "s", client.ReadOptions{After: after})
			if gap, ok := errors.AsType[*client.GapError](err); ok && errors.Is(err, client.ErrLost) {
				got, after = append(got, "loss"), gap.Resume
				continue
			}
			check(t, err)
			for _, e := range page.Events {
				got = append(got, string(e.Data))
			}
			after, more = page.Cursor(), page.More
		}
		if strings.Join(got, " ") != want {
			t.Errorf("with --unsure %s the stream reads %q, want %q", choice, got, want)
		}
	}
}

func TestAListingMarksAnUnsureLastEvent(t *testing.T) {
	t.Parallel()
	stream := "ghost"
	for api.ShardOf(stream, shards) != api.ShardOf("s", shards) {
		stream += "x"
	}
	c, survivor := recoverAfter(t, func(ctx context.Context, own *client.Client) error {
		return errOf(own.Append(ctx, stream, []byte("doubtful")))
	})
	if got := c.run("streams"); len(got) != 2 || !got[0].Unsure || got[1].Unsure {
		t.Errorf("the command printed %+v", got)
	}
	response, err := http.Get("http://" + survivor.Addr + "/v1/streams?prefix=ghost")
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if check(t, err); !strings.Contains(strings.ReplaceAll(string(body), " ", ""), `"unsure":true`) {
		t.Errorf("HTTP gave %s", body)
	}
}
