package test

import (
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestAppendTellsStandardInputFromAPayload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.start("append", "s", "-").feed("a\nb\n").finish(0)
	c.start("append", "s", "-", "--batch").feed("c").finish(0)
	c.start("append", "s", "-").finish(2)
	c.start("append", "s", "x", "--raw").finish(2)
	c.run("append", "s", "--", "-")
	c.expect("a b c -", "s")

	const binary = "\xff\xfe\x00\r\n\n"
	c.start("append", "raw", "--raw").feed(binary).finish(0)
	if events := c.read("raw"); len(events) != 1 || string(events[0].Binary) != binary {
		t.Errorf("%q was stored as %+v", binary, events)
	}
}
