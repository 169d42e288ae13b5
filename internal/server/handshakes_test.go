package server

import (
	"crypto/tls"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server/certs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newIdentity(t *testing.T) *certs.Identity {
	authority, err := certs.OpenAuthority(t.TempDir())
	check(t, err)
	dir := t.TempDir()
	check(t, authority.Issue(dir, []string{"127.0.0.1"}, time.Hour))
	id, err := certs.Load(dir)
	check(t, err)
	return id
}

// starvable starts three nodes. They are well, except that starve has a crowd take all of
// their turns for handshakes, and get no CPU for the given time.
func starvable(t *testing.T) (connect func() *client.Client, starve func(time.Duration)) {
	id, computing, fed := newIdentity(t), make(chan struct{}, 1000), make(chan struct{})
	starved := id.Server().Clone()
	starved.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == "crowd" {
			computing <- struct{}{}
			select {
			case <-fed:
			case <-t.Context().Done():
			}
		}
		return nil, nil
	}
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for _, addr := range addrs {
		config, result := Config{
			Dir: t.TempDir(), Listen: addr, Log: slog.New(slog.DiscardHandler), Node: node.Config{Join: addrs, Shards: 1},
			serverTLS: func() *tls.Config { return starved }, clientTLS: id.Client,
		}, make(chan error)
		go func() { result <- Run(t.Context(), config) }()
		t.Cleanup(func() { check(t, <-result) })
	}
	found(t, client.Config{Addrs: addrs, TLS: id.Client})
	connect = func() *client.Client {
		c, err := client.New(client.Config{Addrs: addrs, TLS: id.Client, Timeout: time.Minute})
		check(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	return connect, func(length time.Duration) {
		tokens := max(runtime.GOMAXPROCS(0)/4, 1)
		for _, addr := range addrs {
			for range tokens {
				go tls.Dial("tcp", addr, &tls.Config{ServerName: "crowd"})
			}
		}
		for range tokens * len(addrs) {
			<-computing
		}
		time.AfterFunc(length, func() { close(fed) })
	}
}

func TestAHolderThatWaitsForAHandshakeKeepsItsLease(t *testing.T) {
	const ttl = 3 * time.Second
	connect, starve := starvable(t)
	ack, err := connect().RegisterOnce(t.Context(), client.Instance{Service: "s", Name: "a", TTL: ttl}, false)
	check(t, err)
	starve(ttl + 2*time.Second)
	check(t, connect().Renew(t.Context(), "s", "a", ack.Incarnation()))
}

// The caller that waits is not the holder, but the nodes can't know that before its handshake.
func TestADeadHoldersLockPassesOnThoughStrangersKeepHandshakesWaiting(t *testing.T) {
	connect, starve := starvable(t)
	c, lock := connect(), client.Instance{Service: "s", Name: "a", TTL: 3 * time.Second}
	registered, err := c.RegisterOnce(t.Context(), lock, true)
	check(t, err)
	starve(time.Hour)
	go connect().Discover(t.Context(), "s", client.DiscoverOptions{}) // The crowd computes, and this caller waits.

	// The mark may come later after a pause, a slow commit or a change of writer. Appends show each of those.
	due, began := lock.TTL+2*time.Second, time.Now()
	var calm time.Duration // Under this writer. However many pauses there are, they earn one grace together.
	for calmSince, last, epoch := began, began, registered.Epoch; ; time.Sleep(20 * time.Millisecond) {
		asked := time.Now()
		list, err := c.Discover(t.Context(), "s", client.DiscoverOptions{IncludeUnheard: true})
		if check(t, err); len(list.Instances) != 1 {
			t.Fatalf("after %v the lease has expired: %+v", time.Since(began), list)
		}
		if list.Instances[0].Unheard && asked.Sub(began) >= due {
			break
		}
		ack, err := c.Append(t.Context(), "probe", nil)
		if check(t, err); ack.Epoch != epoch || time.Since(last) > timing.LongestGap/2 {
			calmSince = time.Now()
		} else {
			calm += time.Since(last)
		}
		if ack.Epoch != epoch {
			calm = 0
		}
		if last, epoch = time.Now(), ack.Epoch; asked.Sub(calmSince) >= due || calm >= due+timing.Grace || asked.Sub(began) > time.Minute {
			t.Fatalf("after %v, of which the last %v were calm, the lease is not marked: %+v", asked.Sub(began), asked.Sub(calmSince), list)
		}
	}
	_, err = c.RegisterOnce(t.Context(), lock, true)
	check(t, err)
}
