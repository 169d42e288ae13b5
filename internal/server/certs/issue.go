// Package certs makes a cluster's certificates, and turns a node's into TLS
// configurations that follow the files as they are replaced.
//
// A node's directory has the three files of a Kubernetes TLS secret:
//
//	ca.crt    the authorities that it trusts; all that a client needs
//	tls.crt   its certificate, as a server and as a client of other nodes
//	tls.key   its key
//
// Only nodes have certificates. Clients have tokens.
package certs

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/tideline/internal/durable"
	"github.com/harborline/tideline/internal/input"
)

// The files of a node's directory, and CAKeyFile, which no node needs.
const (
	CAFile    = "ca.crt"
	CAKeyFile = "ca.key"
	CertFile  = "tls.crt"
	KeyFile   = "tls.key"
)

// NodeUnit is the organizational unit of a node's certificate. An authority that
// is shared with other systems also signs for machines that must not vote here.
const NodeUnit = "tideline-node"

const (
	// AuthorityLife and NodeLife are how long new certificates last.
	AuthorityLife = 20 * 365 * 24 * time.Hour
	NodeLife      = 2 * 365 * 24 * time.Hour
	// backdating allows for clocks that are behind the issuer's.
	backdating = time.Hour
)

// An Authority signs certificates.
type Authority struct {
	pair tls.Certificate
	// trusted is its ca.crt, in which others may follow its own certificate.
	trusted []byte
}

// OpenAuthority returns the authority in dir, and makes one if there is none.
func OpenAuthority(dir string) (*Authority, error) {
	certPath, keyPath := filepath.Join(dir, CAFile), filepath.Join(dir, CAKeyFile)
	if missing(certPath) && missing(keyPath) {
		template := &x509.Certificate{
			// The name differs each time, so that an old and a new one can be trusted together.
			Subject: pkix.Name{CommonName: "Tideline CA " + rand.Text()[:8]},
			IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if err := create(template, AuthorityLife, nil, certPath, keyPath); err != nil {
			return nil, err
		}
	}
	trusted, certErr := input.ReadPEM(certPath)
	key, keyErr := input.ReadPEM(keyPath)
	pair, pairErr := tls.X509KeyPair(trusted, key)
	if err := cmp.Or(certErr, keyErr, pairErr); err != nil {
		return nil, fmt.Errorf("reading the authority in %s: %w", dir, err)
	}
	return &Authority{pair, trusted}, nil
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Issue fills dir with the files for a node that is reached by these names and
// addresses. It replaces any that are there.
func (a *Authority) Issue(dir string, hosts []string, life time.Duration) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0], OrganizationalUnit: []string{NodeUnit}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := create(template, life, &a.pair, filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)); err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, CAFile), a.trusted, 0o644)
}

// create writes a new key and its certificate, which signs itself if signer is nil.
func create(template *x509.Certificate, life time.Duration, signer *tls.Certificate, certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-backdating), time.Now().Add(life), true
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr, os.MkdirAll(filepath.Dir(certPath), 0o755)); err != nil {
		return err
	}
	if err := writeFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return writeFile(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}

// writeFile never shows a running node half a file.
func writeFile(path string, data []byte, mode fs.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return durable.SyncName(path)
}
