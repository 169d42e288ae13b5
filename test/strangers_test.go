package test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/certs"
	"github.com/harborline/tideline/internal/server/transport"
)

var loopback = []string{localcluster.ClientHost.String()}

var freeAddr = clustertest.FreeAddr

// foreignCerts returns a directory for a node of another authority, which trusts ours too.
func (c secureCluster) foreignCerts() string {
	dir := c.t.TempDir()
	authority, err := certs.OpenAuthority(c.t.TempDir())
	check(c.t, err)
	check(c.t, authority.Issue(dir, loopback, certs.NodeLife))
	trustAlso(c.t, dir, c.CA())
	return dir
}

func trustAlso(t *testing.T, dir, caFile string) {
	path := filepath.Join(dir, certs.CAFile)
	own, ownErr := os.ReadFile(path)
	other, otherErr := os.ReadFile(caFile)
	check(t, errors.Join(ownErr, otherErr, os.WriteFile(path, append(own, other...), 0o644)))
}

func identity(t *testing.T, dir string) *tls.Config {
	id, err := certs.Load(dir)
	check(t, err)
	// Show the certificate, even to a node that doesn't list its authority.
	config := id.Client().Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	return config
}

// seal opens a link on conn and sends a seal, whatever the answer. It reports whether the link was taken.
func seal(conn net.Conn, e *peer.Envelope) bool {
	conn.Write(frame.Append(fmt.Appendf(nil, "%s%d-%d %d %s\n", transport.PeerPreamble, peer.OldestVersion, peer.Version, peer.Control, e.From.Addr), e.Encode))
	answer, _ := bufio.NewReader(conn).ReadString('\n')
	return answer == "OK\n"
}

func TestOnlyANodeCanSeal(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	status, err := c.Node(1).Status(deadline(t))
	check(t, err)
	// A node that takes a seal answers to the address in it. The sender is no member, since one is heeded only at its own address.
	forge := func() (*peer.Envelope, chan struct{}) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		t.Cleanup(func() { listener.Close() })
		answered := make(chan struct{}, 1)
		go func() {
			if conn, err := listener.Accept(); err == nil {
				answered <- struct{}{}
				conn.Close()
			}
		}()
		from := peer.Sender{Cluster: status.Cluster, Node: shardmap.NodeID(status.Members[0].Id + 1), Boot: 1, Addr: listener.Addr().String()}
		return &peer.Envelope{From: from, ShardMessages: peer.ShardMessages{Seals: []peer.At{{Epoch: 1}}}}, answered
	}
	must := func(conn net.Conn, err error) net.Conn {
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}

	forged, answered := forge()
	for name, conn := range map[string]net.Conn{
		"no TLS":                          must(net.Dial("tcp", c.addrs[1])),
		"no certificate":                  must(dialTLS(t, c.addrs[1], c.trust())),
		"another authority's certificate": must(dialTLS(t, c.addrs[1], identity(t, c.foreignCerts()))),
		"a certificate that is no node's": must(dialTLS(t, c.addrs[1], c.bystander())),
	} {
		if seal(conn, forged) {
			t.Errorf("a link was opened with %s", name)
		}
	}

	genuine, taken := forge()
	if !seal(must(dialTLS(t, c.addrs[1], identity(t, c.Node(0).Certs()))), genuine) {
		t.Fatal("a node's certificate did not open a link")
	}
	select {
	case <-taken:
	case <-deadline(t).Done():
		t.Fatal("the same seal had no effect from a node, so this test shows nothing")
	}
	if len(answered) > 0 {
		t.Error("a stranger's seal was answered")
	}
	if greet(must(dialTLS(t, c.addrs[1], c.bystander())), "") {
		t.Error("a certificate that is no node's stood in for a token")
	}
}

// bystander returns a certificate that our authority signed for something other than a node.
func (c secureCluster) bystander() *tls.Config {
	ca, err := tls.LoadX509KeyPair(c.CA(), filepath.Join(c.AuthorityDir(), certs.CAKeyFile))
	check(c.t, err)
	public, private, _ := ed25519.GenerateKey(nil)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, ca.Leaf, public, ca.PrivateKey)
	check(c.t, err)
	config := c.trust().Clone()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}
	return config
}

func TestOnlyANodeCanJoin(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	for complaint, dir := range map[string]string{"unknown certificate authority|certificate required|only a node's": c.foreignCerts(), "it uses TLS": ""} {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		check(t, err)
		stranger := exec.CommandContext(deadline(t), clustertest.Binary(t),
			"serve", "--data", t.TempDir(), "--listen", freeAddr(t), "--join", strings.Join(c.addrs, ","), "--certs", dir)
		stranger.Stderr = log
		check(t, errors.Join(stranger.Start(), log.Close()))
		t.Cleanup(func() { stranger.Wait() }) // By then the context has killed it.
		eventually(t, "a stranger complains: "+complaint, func() bool {
			text, _ := os.ReadFile(log.Name())
			return regexp.MustCompile(complaint).Match(text)
		})
	}

	added, err := c.Add()
	check(t, err)
	check(t, c.WaitServing(deadline(t)))
	if status, err := added.Status(deadline(t)); len(status.GetMembers()) != 4 {
		t.Errorf("after one node and two strangers, the members are %v (%v)", status.GetMembers(), err)
	}
}

func TestANodeWithoutCertificatesKeepsToLoopback(t *testing.T) {
	t.Parallel()
	for _, listen := range []string{":7400", "0.0.0.0:7400", "[::]:7400", "192.0.2.1:7400"} {
		p := shell{t: t}.start("serve", "--data", t.TempDir(), "--listen", listen, "--advertise", "127.0.0.1:7400", "--join", "127.0.0.1:7400")
		if p.finish(2); !strings.Contains(p.stderr.String(), "--insecure") {
			t.Errorf("--listen %s said: %s", listen, &p.stderr)
		}
	}
	// With --insecure it gets as far as finding that the address is not this machine's.
	shell{t: t}.start("serve", "--data", t.TempDir(), "--listen", "192.0.2.1:7400", "--join", "192.0.2.1:7400", "--insecure").fails("bind")
}

func TestANodeForwardsForAClientThatCannotReachTheWriter(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
	check(t, err)
	cl, err := client.New(client.Config{
		Addrs: c.addrs, TLS: c.trust, Token: c.token("app", writesApp),
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == writer.Addr {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
	})
	check(t, err)
	defer cl.Close()
	check(t, errOf(cl.Append(deadline(t), "app/s", make([]byte, api.DefaultMaxEventBytes))))
}

func TestTheAuthorityIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	pki := t.TempDir()
	if output, err := exec.Command(clustertest.Binary(t), "certs", pki, loopback[0]+",localhost").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	old := identity(t, c.Node(0).Certs())
	fresh := filepath.Join(pki, loopback[0])
	trust, err := client.TrustFile(filepath.Join(pki, certs.CAFile))
	check(t, err)
	for _, n := range c.Nodes() {
		for _, name := range []string{certs.KeyFile, certs.CertFile, certs.CAFile} {
			check(t, os.Remove(filepath.Join(n.Certs(), name)))
		}
		check(t, os.CopyFS(n.Certs(), os.DirFS(fresh)))
		eventually(t, "a node shows its new certificate", func() bool { return errOf(dialTLS(t, n.Addr, trust())) == nil })
	}

	old.RootCAs = trust().RootCAs
	if conn, err := dialTLS(t, c.addrs[0], old); err == nil && greet(conn, "") {
		t.Error("the old authority is still trusted")
	}
	// The gateway's client and the links to a restarted node are dialled with the new files.
	c.trust = trust
	c.Node(1).Kill()
	check(t, errors.Join(c.Node(1).Start(), c.WaitServing(deadline(t))))
	if r := c.https(0, c.root, "/v1/append", `{"stream": "s", "events": ["eA=="]}`); r.StatusCode != http.StatusOK {
		t.Errorf("an append got %s", r.Status)
	}
}
