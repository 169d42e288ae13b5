package certs

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"slices"
)

// signedPrefix keeps these signatures apart from those that the same key makes for TLS.
const signedPrefix = "tideline: a node's signed statement\x00"

// A Signature shows that a node has made a statement.
type Signature struct {
	// Chain has the node's certificate, and then any intermediate authorities, in DER.
	Chain [][]byte
	Bytes []byte
}

// Sign signs a statement with the node's key.
func (id *Identity) Sign(statement []byte) (Signature, error) {
	pair := id.Client().Certificates[0]
	key, ok := pair.PrivateKey.(crypto.Signer)
	if !ok {
		return Signature{}, errors.New("the node's key can't sign")
	}
	signed, hash := slices.Concat([]byte(signedPrefix), statement), crypto.Hash(0)
	if _, signsWhole := key.(ed25519.PrivateKey); !signsWhole {
		sum := sha256.Sum256(signed)
		signed, hash = sum[:], crypto.SHA256
	}
	signature, err := key.Sign(rand.Reader, signed, hash)
	return Signature{Chain: pair.Certificate, Bytes: signature}, err
}

// Verify returns nil if a statement was signed by one whose link this node would accept now.
func (id *Identity) Verify(statement []byte, s Signature) error {
	chain, err := x509.ParseCertificates(slices.Concat(s.Chain...))
	if err != nil {
		return err
	}
	if len(chain) == 0 || !isNodes(chain[0]) {
		return errors.New("the signer is no node")
	}
	leaf, intermediates := chain[0], x509.NewCertPool()
	for _, cert := range chain[1:] {
		intermediates.AddCert(cert)
	}
	options := x509.VerifyOptions{Roots: id.Server().ClientCAs, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := leaf.Verify(options); err != nil {
		return err
	}
	return leaf.CheckSignature(algorithmOf[leaf.PublicKeyAlgorithm], slices.Concat([]byte(signedPrefix), statement), s.Bytes)
}

var algorithmOf = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
}
