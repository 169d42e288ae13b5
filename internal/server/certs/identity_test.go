package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"path/filepath"
	"testing"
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
