//go:build slow || race

package test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestRetentionOvertakesACursor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Retention: time.Second})
	old := c.start("append", "s").feed("a\nb\n").finish(0)[0].Cursor
	eventually(t, "the events are trimmed", func() bool { return len(c.readShrinking("s")) == 0 })

	read := c.start("read", "s", "--after", old)
	read.fails("read --after ")
	_, advice, _ := strings.Cut(read.stderr.String(), "read --after ")
	c.expect("", "s", "--after", strings.Fields(advice)[0])
	c.start("watch", "--stream", "s", "--after", old).next("resync")
}

func TestAStreamThatLostItsStartSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Retention: time.Second})
	summary := func(args ...string) line {
		lines := c.run(append([]string{"read", "account"}, args...)...)
		return lines[len(lines)-1]
	}
	if got := summary(); got.StartMayBeTrimmed {
		t.Errorf("before any trimming, a read ended with %+v", got)
	}
	opened := c.run("append", "account", "opened")[0]
	eventually(t, "the event is trimmed", func() bool { return len(c.readShrinking("account")) == 0 })
	c.start("append", "account", "deposit", "--if-empty").fails("the condition does not hold")
	gateway := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	_, err := gateway.Append(deadline(t), &api.AppendRequest{Stream: "account", Events: payloads("deposit"), IfLast: new("")})
	expectCode(t, err, codes.FailedPrecondition)

	deposit := c.run("append", "account", "deposit", "--if-last", opened.Cursor)[0]
	c.start("append", "account", "withdraw", "--if-last", opened.Cursor).fails("the condition does not hold")
	for args, want := range map[string]bool{"": true, "--last 2": true, "--last 1": false, "--after " + deposit.Cursor: false} {
		if got := summary(strings.Fields(args)...); got.StartMayBeTrimmed != want || got.Horizon <= opened.Offset {
			t.Errorf("read %s ended with %+v", args, got)
		}
	}
	text := c.start("read", "account", "--json=false")
	if text.wait(); !strings.Contains(text.stderr.String(), "retained history begins at offset") {
		t.Errorf("as text, a read said %q", &text.stderr)
	}
	response, err := http.Get("http://" + c.Node(0).Addr + "/v1/read?stream=account")
	check(t, err)
	defer response.Body.Close()
	var page struct {
		Horizon           uint64 `json:",string"`
		StartMayBeTrimmed bool   `json:"start_may_be_trimmed"`
	}
	check(t, json.NewDecoder(response.Body).Decode(&page))
	if !page.StartMayBeTrimmed || page.Horizon <= opened.Offset {
		t.Errorf("over HTTP, a read gave %+v", page)
	}
}
