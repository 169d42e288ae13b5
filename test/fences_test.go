package test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAFormerHolderIsFencedByEveryWayInAndAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "reports", "first", "--fence", "job=5")
	cursor := c.start("append", "reports", "--fence", "job=7").feed("second\nthird\n").finish(0)[0].Cursor
	check(t, errOf(c.ownClient().SaveCursorWith(deadline(t), "reader", client.Cursor(cursor), client.SaveOptions{Fence: client.Fence{Lock: "job", Token: 7}})))

	expectFenced := func(c cluster) {
		t.Helper()
		c.start("append", "reports", "stale", "--fence", "job=6").fails("has taken token 7 of lock job")
		c.start("append", "reports", "--fence", "job=6").feed("stale\n").fails("has taken token 7")
		c.start("watch", "--stream", "reports", "--name", "reader", "--fence", "job=6", "--", "cat").fails("has taken token 7")
		c.start("fence", "remove", "reports", "job=6").fails("has taken token 7")

		err := errOf(c.ownClient().AppendWith(deadline(t), "reports", client.AppendOptions{Fence: client.Fence{Lock: "job", Token: 6}}, []byte("stale")))
		if found, _ := errors.AsType[*client.ConflictError](err); !errors.Is(err, client.ErrFenced) || !errors.Is(err, client.ErrRefused) || found.FencingToken != 7 {
			t.Errorf("the Go client got %v", err)
		}
		service, stale := api.NewTidelineClient(dialGRPC(t, c.Node(1))), &api.FencingToken{Lock: "job", Token: 6}
		if found := conflictOf(t, errOf(service.SaveCursor(deadline(t), &api.SaveCursorRequest{Name: "reader", Fence: stale})), "take the lock again"); found.FencingToken != 7 {
			t.Errorf("gRPC got %v", found)
		}
		if r := c.call("/v1/append?stream=reports&fence.lock=job&fence.token=6", "stale"); r.Code != "FAILED_PRECONDITION" || r.Conflict.FencingToken != "7" {
			t.Errorf("HTTP got %+v", r)
		}
		c.expect("first second third", "reports")
	}
	expectFenced(c)

	file, target := filepath.Join(t.TempDir(), "backup"), startCluster(t, localcluster.Config{})
	c.run("backup", file)
	target.run("restore", file)
	expectFenced(target)

	// Another lock, another stream and a write without a fence are all free, and so is a fence that has been removed.
	c.run("append", "reports", "other", "--fence", "other=1")
	c.run("append", "elsewhere", "x", "--fence", "job=1")
	c.run("append", "elsewhere", "y", "--fence", "zone=a/job=1")
	c.run("append", "reports", "bare")
	c.run("fence", "remove", "reports", "job=7")
	c.run("append", "reports", "again", "--fence", "job=2")
	c.run("fence", "raise", "reader", "job=9", "--cursor")
	fences, err := c.ownClient().Fences(deadline(t), "re")
	check(t, err)
	if want := []client.KeptFence{
		{Name: "reader", OfCursor: true, Fence: client.Fence{Lock: "job", Token: 9}},
		{Name: "reports", Fence: client.Fence{Lock: "job", Token: 2}},
		{Name: "reports", Fence: client.Fence{Lock: "other", Token: 1}},
	}; !slices.Equal(fences, want) {
		t.Errorf("the fences are %v", fences)
	}

	// An unset variable must not turn the fence off.
	for _, empty := range []string{"", "job=", "job=0", "=7", "job"} {
		c.start("append", "reports", "unguarded", "--fence", empty).finish(2)
	}
	for _, empty := range []string{`{}`, `{"lock": "job"}`, `{"token": 7}`} {
		if r := c.call("/v1/append", `{"stream": "reports", "text": "unguarded", "fence": %s}`, empty); r.Code != "INVALID_ARGUMENT" {
			t.Errorf("with the fence %s, got %+v", empty, r)
		}
	}
	c.expect("first second third other bare again", "reports")
}
