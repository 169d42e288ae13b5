package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, story := range map[string]func(*testing.T, shell){
		"append and read":    appendAndRead,
		"pipelined lines":    pipelinedLines,
		"conditional append": conditionalAppend,
		"watch":              watchAndResume,
		"saved cursor":       savedCursor,
		"registry":           registerAndDiscover,
		"expiry":             expiry,
		"lock":               lock,
		"status":             healthyStatus,
	} {
		t.Run(name, func(t *testing.T) { story(t, c.in(t)) })
	}
}

func appendAndRead(t *testing.T, sh shell) {
	first := sh.run("append", "letters", "a")[0]
	if first.Cursor == "" || !strings.Contains(strings.Join(sh.addrs, " "), first.Writer) {
		t.Errorf("the acknowledgement is %+v", first)
	}
	sh.start("append", "letters").feed("b\nc\nd").finish(0)

	sh.expect("a b c d", "letters")
	sh.expect("b c d", "letters", "--after", first.Cursor)
	sh.expect("a b", "letters", "--limit", "2")
	sh.expect("c d", "letters", "--last", "2")
	sh.expect("c", "--shard", fmt.Sprint(first.Shard), "--limit", "1", "--after", sh.read("letters")[1].Cursor)
	sh.expect("", "never-written")

	sh.start("append", "binary").feed("\xff\x00\n").finish(0)
	if got := sh.read("binary")[0].Binary; string(got) != "\xff\x00" {
		t.Errorf("binary data came back as %q", got)
	}
}

func pipelinedLines(t *testing.T, sh shell) {
	acks := sh.start("append", "many").feed(numbers(0, 5000)).finish(0)
	if len(acks) != 5000 {
		t.Fatalf("%d of 5000 lines were acknowledged", len(acks))
	}
	expectAcked(t, sh.read("many"), acks)
}

func conditionalAppend(_ *testing.T, sh shell) {
	opened := sh.start("append", "account", "--if-empty").feed("open\ndeposit\n").finish(0)[0]
	sh.start("append", "account", "open", "--if-empty").fails("refused")
	sh.run("append", "account", "withdraw", "--if-last", opened.Cursor)
	sh.start("append", "account", "withdraw-again", "--if-last", opened.Cursor).fails("refused")
	sh.expect("open deposit withdraw", "account")
}

func watchAndResume(t *testing.T, sh shell) {
	sh.run("append", "news", "old")
	watch := sh.start("watch", "--stream", "news")
	watch.next("progress")
	sh.start("append", "news").feed("one\ntwo\n").finish(0)
	one := watch.next("event")
	watch.signal(syscall.SIGINT).finish(0)

	resumed := sh.start("watch", "--stream", "news", "--after", one.Cursor)
	if two := resumed.next("event"); one.Data != "one" || two.Data != "two" {
		t.Errorf("the watches gave %q and %q", one.Data, two.Data)
	}
}

func savedCursor(t *testing.T, sh shell) {
	watch := sh.start("watch", "--stream", "jobs", "--name", "worker", "--", "cat")
	watch.next("progress")
	sh.run("append", "jobs", "seen")
	watch.next("event")
	watch.signal(syscall.SIGTERM).finish(0)

	sh.run("append", "jobs", "missed")
	if got := sh.start("watch", "--stream", "jobs", "--name", "worker", "--", "cat").next("event"); got.Data != "missed" {
		t.Errorf("the consumer went on with %q", got.Data)
	}
}

func registerAndDiscover(t *testing.T, sh shell) {
	a := sh.start("register", "shop/cart", "a", "--endpoint", "10.0.0.1:80", "--meta", "zone=x")
	a.next("registered")
	watch := sh.start("watch", "--prefix", "shop/")
	if live := watch.next("registered"); live.Instance != "a" || live.Staleness == nil {
		t.Errorf("the watch began with %+v", live)
	}
	sh.start("register", "shop/till", "b", "--endpoint", "10.0.0.2:80").next("registered")
	watch.next("registered")

	listing := sh.run("discover", "shop/cart")[0]
	if got := listing.Instances; len(got) != 1 || got[0].Endpoint != "10.0.0.1:80" || got[0].Meta["zone"] != "x" || listing.Staleness == nil {
		t.Errorf("discover gave %+v", listing)
	}
	if got := sh.run("discover", "--prefix", "shop/", "--max-staleness", "1m")[0]; got.Staleness == nil {
		t.Errorf("a stale look-up gave %+v", got)
	}
	if got := sh.run("discover", "--prefix", "shop/", "--meta", "zone=x")[0].Instances; len(got) != 1 {
		t.Errorf("discover by metadata gave %+v", got)
	}

	a.signal(syscall.SIGINT).finish(0)
	if gone := watch.next("deregistered"); gone.Service != "shop/cart" || gone.Instance != "a" {
		t.Errorf("the watch saw %+v", gone)
	}
	if got := sh.run("discover", "shop/cart")[0].Instances; got == nil || len(got) > 0 {
		t.Errorf("after deregistering, discover gave %+v", got)
	}
}

func expiry(t *testing.T, sh shell) {
	holder := sh.start("register", "sleepy", "a", "--endpoint", "10.0.0.1:80", "--ttl", "2s")
	first := holder.next("registered")
	watch := sh.start("watch", "--service", "sleepy")
	watch.next("registered")

	holder.signal(syscall.SIGSTOP)
	if watch.lapse().Type != "expired" {
		watch.next("expired")
	}
	holder.signal(syscall.SIGCONT)
	if again := watch.next("registered"); again.Incarnation <= first.Incarnation {
		t.Errorf("incarnation %d came after %d", again.Incarnation, first.Incarnation)
	}
}

func lock(_ *testing.T, sh shell) {
	take := func(args ...string) *process {
		return sh.start(append([]string{"register", "locks", "nightly", "--endpoint", "here:0"}, args...)...)
	}
	holder := take("--if-absent", "--ttl", "3s", "--", "sleep", "600")
	holder.next("registered")
	take("--if-absent", "--", "true").fails("another process holds")

	take("--", "sh", "-c", `test "$TIDELINE_INCARNATION" -gt 0`).finish(0)
	holder.fails("lost the lease")
	take("--if-absent", "--", "false").fails("exit status 1")
	take("--if-absent", "--", "sh", "-c", "exit 75").finish(75)
	take("--if-absent", "--", "true").finish(0)
}

func healthyStatus(t *testing.T, sh shell) {
	eventually(t, "status shows three nodes and no problem", func() bool {
		status := sh.run("status")[0]
		return len(status.Nodes) == 3 && len(status.Problems) == 0
	})
}
