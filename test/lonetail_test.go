package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestALostCursorInALoneTailIsToldSoByEveryWayIn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	check(t, c.WaitRepaired(deadline(t)))
	own := c.ownClient()
	before, err := own.Append(deadline(t), "s", []byte("before"))
	check(t, err)
	writer := c.Node(slices.Index(c.Addrs(), before.Writer))
	followers := slices.DeleteFunc(c.Nodes(), func(n *localcluster.Node) bool { return n == writer })
	restored, absent := followers[0], followers[1]

	// Only the writer gets "waiting". The followers then give its offset to "lost", and one of them forgets that.
	localcluster.Kill(followers...)
	ctx, cancel := context.WithTimeout(deadline(t), time.Second)
	defer cancel()
	_, err = own.Append(ctx, "s", []byte("waiting"))
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("an append without followers gave %v", err)
	}
	localcluster.CutPower(writer)
	old := filepath.Join(t.TempDir(), "old")
	check(t, os.CopyFS(old, os.DirFS(restored.Dir)))
	check(t, errors.Join(restored.Start(), absent.Start()))
	lost := c.run("append", "s", "lost")[0].Cursor
	localcluster.CutPower(followers...)
	check(t, os.RemoveAll(restored.Dir))
	check(t, os.CopyFS(restored.Dir, os.DirFS(old)))
	check(t, errors.Join(restored.Start(), writer.Start()))
	eventually(t, "only the absent node is silent", func() bool {
		problems := strings.Join(c.run("status")[0].Problems, " ")
		return strings.Count(problems, "doesn't answer") == 1 && strings.Contains(problems, "tideline vouch")
	})
	c.vouch("--yes").finish(0)
	c.expect("before waiting", "s")

	c.start("read", "s", "--after", lost).fails("may be from writes")
	c.start("append", "s", "next", "--if-last", lost).fails("the condition does not hold")
	c.start("watch", "--stream", "s", "--after", lost).next("resync")
	_, err = api.NewTidelineClient(dialGRPC(t, writer)).Read(deadline(t), &api.ReadRequest{Source: &api.ReadRequest_Stream{Stream: "s"}, After: lost})
	if status.Code(err) != codes.DataLoss {
		t.Errorf("a read over gRPC gave %v", err)
	}

	kept := c.read("s", "--after", string(before.Cursor()))[0].Cursor
	c.run("append", "s", "next", "--if-last", kept)
	c.expect("next", "s", "--after", kept)
	c.start("watch", "--stream", "s", "--after", kept).next("event")
}
