package server

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/certs"
)

func TestOneNodesClockEndsNoTokenByJumpingAhead(t *testing.T) {
	authority, err := certs.OpenAuthority(t.TempDir())
	check(t, err)
	dir := t.TempDir()
	check(t, authority.Issue(dir, []string{"127.0.0.1"}, time.Hour))
	id, err := certs.Load(dir)
	check(t, err)
	trust, err := client.TrustFile(filepath.Join(dir, "ca.crt"))
	check(t, err)

	var ahead atomic.Int64
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for i, addr := range addrs {
		config, result := Config{Dir: t.TempDir(), Listen: addr, Certs: dir, Log: slog.New(slog.DiscardHandler), Node: node.Config{Join: addrs, Shards: 1}}, make(chan error)
		if i == 0 {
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
		if _, err := caller.Append(t.Context(), "app/s", nil); err != nil {
			t.Errorf("with the clock %v ahead: %v", lead, err)
		}
	}
}
