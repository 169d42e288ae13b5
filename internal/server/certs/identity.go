package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

const (
	reloadEvery = time.Second
	// A node warns of its certificate's end from expiryNotice before, every warnEvery.
	expiryNotice = 30 * 24 * time.Hour
	warnEvery    = time.Hour
)

// An Identity is a node's directory, as it was last read. It is safe for concurrent use.
type Identity struct {
	dir string
	// host is the name or address that the certificate must be good for, or "" for any.
	host    string
	current atomic.Pointer[loaded]
	// unusable is why the files last failed to load, or nil if they didn't.
	unusable atomic.Pointer[error]
}

type loaded struct {
	files          []byte
	leaf           *x509.Certificate
	server, client *tls.Config
	// ends is when the leaf does, or else an authority that it needs.
	ends time.Time
}

// Load reads a node's directory.
func Load(dir string) (*Identity, error) { return LoadFor(dir, "") }

// LoadFor reads the directory of the node that others reach at a host's name or address.
func LoadFor(dir, host string) (*Identity, error) {
	id := &Identity{dir: dir, host: host}
	if _, err := id.reload(); err != nil {
		return nil, err
	}
	return id, nil
}

// Server returns the configuration for accepting a connection now. It lets in a
// caller without a certificate, so ask IsNode who that is.
func (id *Identity) Server() *tls.Config { return id.current.Load().server }

// Client returns the configuration for dialling a node now, as a node.
func (id *Identity) Client() *tls.Config { return id.current.Load().client }

// Problems says so if the node could not start again on its files, or if its certificate is near
// its end. Either tends to be true of all of a cluster's nodes at once.
func (id *Identity) Problems() (problems []*api.Problem) {
	if err := id.unusable.Load(); err != nil {
		problems = append(problems, api.ProblemCertificateUnusable.Newf("it can't load its certificates, so it goes on with the old ones, and would not start again: %v", *err))
	}
	if ends := id.current.Load().ends; time.Until(ends) < expiryNotice {
		problems = append(problems, api.ProblemCertificateEnding.Newf("its certificate ends at %s, or its authority's does, and then nobody can connect to it: renew it with `tideline certs`",
			ends.UTC().Format(time.RFC3339)))
	}
	return problems
}

// Ends returns when the certificate that is in use ends, or its authority's if that is sooner.
func (id *Identity) Ends() time.Time { return id.current.Load().ends }

// IsNode reports whether the other end of a connection proved to be a node.
func IsNode(state tls.ConnectionState) bool {
	return len(state.VerifiedChains) > 0 && isNodes(state.VerifiedChains[0][0])
}

func isNodes(cert *x509.Certificate) bool {
	return slices.Contains(cert.Subject.OrganizationalUnit, NodeUnit)
}

// Follow takes up new files until ctx ends. They apply to new connections. Files
// that don't fit together, as when only some have been copied, change nothing but Problems.
func (id *Identity) Follow(ctx context.Context, log *slog.Logger) {
	var complaint string
	var warned time.Time
	for {
		changed, err := id.reload()
		if err != nil {
			id.unusable.Store(&err)
		} else {
			id.unusable.Store(nil)
		}
		expires := id.current.Load().ends
		switch {
		case err != nil && err.Error() != complaint:
			complaint = err.Error()
			log.Warn("keeping the old certificates", "error", err)
		case changed:
			complaint = ""
			log.Info("reloaded the certificates", "expires", expires)
		}
		if time.Until(expires) < expiryNotice && time.Since(warned) > warnEvery {
			warned = time.Now()
			log.Warn("this node's certificate is near its end: renew it with `tideline certs`", "expires", expires)
		}
		select {
		case <-time.After(reloadEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (id *Identity) reload() (changed bool, err error) {
	var files [3][]byte
	for i, name := range [...]string{CAFile, CertFile, KeyFile} {
		if files[i], err = input.ReadPEM(filepath.Join(id.dir, name)); err != nil {
			return false, fmt.Errorf("%w: use a node's directory as `tideline certs` made it", err)
		}
	}
	all := slices.Concat(files[:]...)
	if old := id.current.Load(); old != nil && bytes.Equal(old.files, all) {
		return false, nil
	}
	next, err := parse(files[0], files[1], files[2])
	if err != nil {
		return false, fmt.Errorf("the certificates in %s: %w", id.dir, err)
	}
	if id.host != "" {
		if err := next.leaf.VerifyHostname(id.host); err != nil {
			return false, fmt.Errorf("no one would trust this node at %s (%w): make its certificate with `tideline certs DIR %[1]s`", id.host, err)
		}
	}
	next.files = all
	id.current.Store(next)
	return true, nil
}

func parse(caPEM, certPEM, keyPEM []byte) (*loaded, error) {
	trusted := x509.NewCertPool()
	if !trusted.AppendCertsFromPEM(caPEM) {
		return nil, errors.New(CAFile + " has no certificate")
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	if !isNodes(pair.Leaf) {
		return nil, fmt.Errorf("%s lacks OU=%s", CertFile, NodeUnit)
	}
	chain := x509.NewCertPool()
	chain.AppendCertsFromPEM(certPEM)
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if chains, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: trusted, Intermediates: chain, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
			return nil, err
		}
	}

	client := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}, RootCAs: trusted, DynamicRecordSizingDisabled: true}
	server := client.Clone()
	server.ClientAuth, server.ClientCAs = tls.VerifyClientCertIfGiven, trusted
	// Browsers and curl offer both and get the first. So HTTP/2 is left to gRPC, which offers only that.
	server.NextProtos = []string{"http/1.1", "h2"}
	// Connections are long-lived, and a ticket would cost each of them a write.
	server.SessionTicketsDisabled = true
	client.VerifyConnection = func(state tls.ConnectionState) error {
		if !IsNode(state) {
			return errors.New("the certificate that answers there lacks OU=" + NodeUnit)
		}
		return nil
	}
	return &loaded{leaf: pair.Leaf, server: server, client: client, ends: endOf(chains)}, nil
}

// endOf returns when the last of the chains has a certificate that has ended.
func endOf(chains [][]*x509.Certificate) (last time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(last) {
			last = first.NotAfter
		}
	}
	return last
}
