package server

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/certs"
)

func TestClocksThatJumpAheadEndNoTokenAndDateNoEvent(t *testing.T) {
	for _, c := range []struct{ wrong, nodes int }{{1, 3}, {2, 5}, {3, 3}} {
		t.Run(fmt.Sprint(c.wrong, " of ", c.nodes), func(t *testing.T) {
			t.Parallel()
			jumpClocks(t, c.wrong, c.nodes)
		})
	}
}

// jumpClocks sets the first nodes' clocks ahead and right again, while a caller with a token that expires uses the first.
func jumpClocks(t *testing.T, wrong, nodes int) {
	authority, err := certs.OpenAuthority(t.TempDir())
	check(t, err)
	dir := t.TempDir()
	check(t, authority.Issue(dir, []string{"127.0.0.1"}, time.Hour))
	id, err := certs.Load(dir)
	check(t, err)
	trust, err := client.TrustFile(filepath.Join(dir, "ca.crt"))
	check(t, err)

	var ahead atomic.Int64
	var addrs []string
	for range nodes {
		addrs = append(addrs, freeAddr(t))
	}
	for i, addr := range addrs {
		config, result := Config{Dir: t.TempDir(), Listen: addr, Certs: dir, Log: slog.New(slog.DiscardHandler), Node: node.Config{Join: addrs, Shards: 8}}, make(chan error)
		if i < wrong {
			config.timeOfDay = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		go func() { result <- Run(t.Context(), config) }()
		t.Cleanup(func() { check(t, <-result) })
	}
	found(t, client.Config{Addrs: addrs, TLS: id.Client})
	operator, err := client.New(client.Config{Addrs: addrs, TLS: id.Client, Timeout: time.Minute})
	check(t, err)
	defer operator.Close()
	token, err := operator.CreateTokenWith(t.Context(), "app", client.Rights{Write: []string{"app/"}}, client.TokenOptions{ExpiresAfter: time.Hour})
	check(t, err)
	caller, err := client.New(client.Config{Addrs: addrs[:1], OnlyAddrs: true, TLS: trust, Token: token, Timeout: time.Minute})
	check(t, err)
	defer caller.Close()

	for _, lead := range []time.Duration{0, 24 * time.Hour, 0} {
		ahead.Store(int64(lead))
		time.Sleep(1500 * time.Millisecond) // The guard looks at the clock each second.
		for i := range 16 {
			stream := fmt.Sprint("app/", i)
			if _, err := caller.Append(t.Context(), stream, nil); err != nil {
				t.Fatalf("with the clocks %v ahead: %v", lead, err)
			}
			page, err := operator.Read(t.Context(), stream, client.ReadOptions{})
			check(t, err)
			if at := page.Events[len(page.Events)-1].Time; time.Until(at) > time.Minute {
				t.Errorf("with the clocks %v ahead, an event is dated %v", lead, at)
			}
		}
		status, err := operator.Status(t.Context())
		check(t, err)
		if lead != 0 && !strings.Contains(fmt.Sprint(status.Nodes), "time synchronization") {
			t.Errorf("status says nothing of the clocks: %v", status.Nodes)
		}
	}
}
