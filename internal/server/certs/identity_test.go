package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issued(t *testing.T, a *Authority, life time.Duration) *Identity {
	dir := t.TempDir()
	if err := a.Issue(dir, []string{"node"}, life); err != nil {
		t.Fatal(err)
	}
	return must(Load(dir))
}

func TestAnAuthorityThatIsNearItsEndIsAProblemToo(t *testing.T) {
	dir := t.TempDir()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "old"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
	must(0, create(template, time.Hour, nil, filepath.Join(dir, CAFile), filepath.Join(dir, CAKeyFile)))
	if problems := issued(t, must(OpenAuthority(dir)), NodeLife).Problems(); len(problems) != 1 {
		t.Errorf("the problems are %q", problems)
	}
}

// An authority that is shared with other systems may sign for another program on a node's machine.
func TestANodeDialsOnlyNodes(t *testing.T) {
	a, dir := must(OpenAuthority(t.TempDir())), t.TempDir()
	id := issued(t, a, NodeLife)
	template := &x509.Certificate{DNSNames: []string{"node"}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	certPath, keyPath := filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)
	must(0, create(template, NodeLife, &a.pair, certPath, keyPath))
	other := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(certPath, keyPath))}}

	for server, isNode := range map[*tls.Config]bool{id.Server(): true, other: false} {
		listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
		defer listener.Close()
		conn := must(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		accepted := must(listener.Accept())
		defer accepted.Close()
		go accepted.(*tls.Conn).Handshake()
		config := id.Client().Clone()
		config.ServerName = "node"
		if err := tls.Client(conn, config).Handshake(); (err == nil) != isNode {
			t.Errorf("with a node (%t), the handshake gave %v", isNode, err)
		}
	}
}

func TestFilesThatANodeCouldNotStartOnAreAProblemUntilMended(t *testing.T) {
	for want, spoil := range map[string]func(a *Authority, dir string) error{
		"no such file":       func(_ *Authority, dir string) error { return os.Remove(filepath.Join(dir, KeyFile)) },
		"no one would trust": func(a *Authority, dir string) error { return a.Issue(dir, []string{"other"}, NodeLife) },
		"unknown authority": func(_ *Authority, dir string) error {
			return os.WriteFile(filepath.Join(dir, CAFile), must(OpenAuthority(t.TempDir())).trusted, 0o644)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, dir := must(OpenAuthority(t.TempDir())), t.TempDir()
			must(0, a.Issue(dir, []string{"node"}, NodeLife))
			id := must(LoadFor(dir, "node"))
			good := id.Server()
			go id.Follow(t.Context(), slog.New(slog.DiscardHandler))
			synctest.Wait()

			must(0, spoil(a, dir))
			time.Sleep(reloadEvery + 1)
			if problems := id.Problems(); len(problems) != 1 || !strings.Contains(problems[0].Text, want) || id.Server() != good {
				t.Errorf("want the old certificate, and a problem with %q: got %q", want, problems)
			}
			must(0, a.Issue(dir, []string{"node"}, NodeLife))
			time.Sleep(reloadEvery + 1)
			if problems := id.Problems(); len(problems) > 0 {
				t.Errorf("once mended, the problems are %q", problems)
			}
		})
	}
}
