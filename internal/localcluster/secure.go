package localcluster

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/certs"
)

// AuthorityDir has the authority of a secure cluster.
func (c *Cluster) AuthorityDir() string { return filepath.Join(c.config.Dir, "authority") }

// CA returns the file that a secure cluster's clients trust.
func (c *Cluster) CA() string { return filepath.Join(c.AuthorityDir(), certs.CAFile) }

// Certs returns the directory with the node's certificates, if the cluster is secure.
func (n *Node) Certs() string { return n.Dir + ".certs" }

func (n *Node) host() string {
	host, _, _ := net.SplitHostPort(n.Addr)
	return host
}

func (n *Node) issueCerts() error {
	authority, err := certs.OpenAuthority(n.cluster.AuthorityDir())
	if err == nil {
		err = authority.Issue(n.Certs(), []string{n.host()}, certs.NodeLife)
	}
	return err
}

// dial connects to the node, with every right.
func (n *Node) dial(ctx context.Context) (net.Conn, error) {
	if !n.cluster.config.Secure {
		return new(net.Dialer).DialContext(ctx, "tcp", n.Addr)
	}
	id, err := certs.Load(n.Certs())
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{Config: id.Client()}).DialContext(ctx, "tcp", n.Addr)
}

// operator returns a client with every right, which in a secure cluster is that of node 0's certificate.
func (c *Cluster) operator() (*client.Client, error) {
	config := client.Config{Addrs: c.Addrs()}
	if c.config.Secure {
		id, err := certs.Load(c.Node(0).Certs())
		if err != nil {
			return nil, err
		}
		config.TLS = id.Client
	}
	return client.New(config)
}

// CreateToken makes a token in a secure cluster.
func (c *Cluster) CreateToken(ctx context.Context, name string, rights client.Rights) (string, error) {
	admin, err := c.operator()
	if err != nil {
		return "", err
	}
	defer admin.Close()
	return admin.CreateToken(ctx, name, rights)
}
