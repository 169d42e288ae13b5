//go:build slow

package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// decodeOne runs a command that prints one object.
func decodeOne[T any](s shell, args ...string) (object T) {
	s.t.Helper()
	check(s.t, json.Unmarshal([]byte(s.printed(args...)), &object))
	return object
}

// printed runs a command, and returns its output as it is.
func (s shell) printed(args ...string) (output string) {
	s.t.Helper()
	p := s.start(args...)
	for line := range p.lines {
		output += line + "\n"
	}
	p.finish(0)
	return output
}

// The far zone falls behind under load, and the near zones are then lost. This follows docs/standby.md.
func TestAStandbyZoneHasAllThatItSaysItHas(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Nodes: 7, Args: []string{"--writer-zones", "a,b"}}
	for _, zone := range strings.Fields("a b a b far far far") {
		config.NodeArgs = append(config.NodeArgs, []string{"--zone", zone})
	}
	c := startSecure(t, config)
	near, far := c.Nodes()[:4], c.Nodes()[4:]
	asNode := func(args ...string) []string { return append(args, "--certs", far[0].Certs()) }
	old := c.token("worker", client.Rights{Read: everyName, Write: []string{"s"}})

	acknowledged := map[string]time.Time{}
	appendFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
			event := fmt.Sprint(len(acknowledged))
			_, err := c.admin.Append(deadline(t), fmt.Sprint("s", len(acknowledged)%16), []byte(event))
			check(t, err)
			acknowledged[event] = time.Now()
		}
	}
	appendFor(100 * time.Millisecond)
	first := time.Now()
	eventually(t, "the far zone has the first events", func() bool {
		appendFor(100 * time.Millisecond)
		type zone struct {
			Name     string
			BehindMs *int64 `json:"behind_ms"`
		}
		since := time.Since(first)
		zones := decodeOne[struct{ Zones []zone }](c.shell, asNode("status")...).Zones
		return len(zones) == 3 && zones[2].Name == "far" && zones[2].BehindMs != nil && *zones[2].BehindMs < since.Milliseconds()
	})
	for _, n := range far {
		n.Pause()
	}
	appendFor(400 * time.Millisecond)
	localcluster.Kill(near...)
	for _, n := range far {
		n.Resume()
	}

	var preview struct {
		SyncedBefore  time.Time `json:"synced_before"`
		UnknownShards int       `json:"unknown_shards"`
	}
	eventually(t, "the survivors miss the others", func() bool {
		p := c.start(asNode("recover", lostFlag(near), "--dry-run")...)
		return json.Unmarshal([]byte(<-p.lines), &preview) == nil
	})
	if preview.SyncedBefore.Before(first) || preview.UnknownShards > 0 {
		t.Fatalf("it says %+v, though status had the zone beyond %v", preview, first)
	}
	list := filepath.Join(t.TempDir(), "tokens.json")
	check(t, os.WriteFile(list, []byte("\ufeff"+c.printed(asNode("token", "list", "--unconfirmed")...)), 0o600))
	c.run(asNode("recover", lostFlag(near))...)
	eventually(t, "no loss is left to accept", func() bool {
		problems := fmt.Sprint(c.run(asNode("status")...)[0].Problems)
		if strings.Contains(problems, "accept-loss") {
			c.start(asNode("accept-loss", "--yes")...).wait()
			return false
		}
		return decodeOne[struct {
			Serving int `json:"shards_serving"`
		}](c.shell, asNode("status")...).Serving == shards
	})

	made := c.run(asNode("token", "create", "--from", list)...)
	if len(made) != 2 || made[1].Name != "worker" {
		t.Fatalf("it made %+v", made)
	}
	if again := c.run(asNode("token", "create", "--from", list)...); len(again) != 0 {
		t.Errorf("a second run made %+v", again)
	}
	c.start("append", "s", "x", "--ca", c.CA(), "--token", old).fails("revoked")
	c.start("append", "t", "x", "--ca", c.CA(), "--token", made[1].Token).fails("lacks the write right")
	worker := c.connect(made[1].Token)
	for i := range 16 {
		var options client.ReadOptions
		for more := true; more; {
			page, err := worker.Read(deadline(t), fmt.Sprint("s", i), options)
			if !errors.Is(err, client.ErrLost) {
				check(t, err)
			}
			for _, event := range page.Events {
				delete(acknowledged, string(event.Data))
			}
			if more = err == nil && page.More; more {
				options.After = page.Cursor()
			}
		}
	}
	for event, at := range acknowledged {
		if at.Before(preview.SyncedBefore) {
			t.Errorf("event %s is missing, though it was acknowledged %v before the stated time", event, preview.SyncedBefore.Sub(at))
		}
	}
}

func TestAListOfTokensIsCheckedBeforeAnyIsMade(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	create := func(text string) *process {
		path := filepath.Join(t.TempDir(), "tokens.json")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		return c.start("token", "create", "--from", path, "--certs", c.Node(0).Certs())
	}
	const good = `{"name": "good", "read": [""], "expires": "2999-01-01T00:00:00Z"}` + "\r\n"
	for _, text := range []string{"", "NAME SERIAL\nroot 1\n", good + `{"name": "bare"}`, good + `{"name": "cut`, good + `{"name": "x", "monitor": true, "expires": "soon"}`} {
		create(text).finish(2)
	}
	soon := strings.Replace(good, "2999-01-01T00:00:00Z", time.Now().Add(time.Hour).UTC().Format(time.RFC3339), 1)
	create(`{"name": "ended", "monitor": true, "expires": "2001-01-01T00:00:00Z"}` + soon).finish(0)
	tokens, err := c.admin.Tokens(deadline(t))
	check(t, err)
	if len(tokens) != 2 || tokens[1].Name != "good" || time.Until(tokens[1].Expires).Round(10*time.Minute) != time.Hour {
		t.Errorf("the tokens are %+v", tokens)
	}
}
