package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

type namespaceLine struct {
	Prefix, Retention string
	Used              uint64 `json:"used_bytes"`
	Quota             uint64 `json:"quota_bytes"`
	WhenFull          string `json:"when_full"`
	Rate              uint64
	Partial           bool
}

func (s shell) namespaces() map[string]namespaceLine {
	all := map[string]namespaceLine{}
	for text := range s.start("namespace", "list").lines {
		var n namespaceLine
		check(s.t, json.Unmarshal([]byte(text), &n))
		all[n.Prefix] = n
	}
	return all
}

func TestNamespacesKeepTheirOwnLimitsAndSurviveARestore(t *testing.T) {
	t.Parallel()
	c, target := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	cl, err := client.New(client.Config{Addrs: c.addrs, Timeout: patience})
	check(t, err)
	defer cl.Close()
	c.run("append", "brief/a", "gone")
	c.run("append", "ledger/a", "kept")
	c.start("namespace", "set", "brief/", "--retention", "1s").fails("--yes")
	c.run("namespace", "set", "brief/", "--retention", "1s", "--yes")
	c.run("namespace", "set", "empty/", "--retention", "1h") // It has no events to lose.
	c.run("namespace", "set", "ledger/", "--retention", "forever", "--quota", "100KB")
	c.run("namespace", "set", "ring/*", "--quota", "100KB", "--when-full", "trim", "--rate", "100000/s")

	for stored := 0; !errors.Is(err, client.ErrOverQuota); stored++ {
		check(t, err)
		if _, err = cl.Append(deadline(t), "ledger/b", make([]byte, 10_000)); err != nil && stored < 9 {
			t.Fatalf("after %d events: %v", stored, err)
		}
	}
	eventually(t, "HTTP says that the namespace is full", func() bool {
		body := fmt.Sprintf(`{"stream": "ledger/b", "events": [%q]}`, strings.Repeat("A", 20_000))
		answer, err := (&http.Client{Transport: new(http.Transport)}).Post("http://"+c.addrs[0]+"/v1/append", "application/json", strings.NewReader(body))
		check(t, err)
		defer answer.Body.Close()
		return answer.StatusCode == http.StatusTooManyRequests
	})
	for i := range 100 {
		check(t, errOf(cl.Append(deadline(t), "ring/a", fmt.Appendf(nil, "%-5000d", i))))
	}
	eventually(t, "the ring is trimmed, and the brief event is gone", func() bool { return len(c.readShrinking("ring/a")) <= 20 && len(c.readShrinking("brief/a")) == 0 })
	if ring := c.readShrinking("ring/a"); len(ring) < 14 || !strings.HasPrefix(ring[len(ring)-1].Data, "99 ") {
		t.Errorf("the ring has %d events, which should end with the newest", len(ring))
	}

	target.run("restore", c.backUp())
	target.expect("kept", "ledger/a")
	eventually(t, "the new cluster has counted its namespaces", func() bool { return target.namespaces()["ledger/"].Used >= 90_000 })
	restored := target.namespaces()
	for prefix, want := range c.namespaces() {
		got := restored[prefix]
		if got.Used, got.Partial = want.Used, want.Partial; got != want || len(restored) != 5 {
			t.Errorf("one of %d restored namespaces is %+v, want %+v", len(restored), got, want)
		}
	}
}
