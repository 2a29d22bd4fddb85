package credential

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

const (
	certBlock = "CERTIFICATE"
	keyBlock  = "PRIVATE KEY"
)

// bundle is a PEM file: certificates, and the key of the first.
type bundle struct {
	certs []*x509.Certificate
	key   ed25519.PrivateKey
}

func parseBundle(text []byte, wantCerts int) (bundle, error) {
	var b bundle
	for {
		block, rest := pem.Decode(text)
		if block == nil {
			break
		}
		text = rest
		switch block.Type {
		case certBlock:
			cert, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return bundle{}, fmt.Errorf("certificate %d: %w", len(b.certs)+1, err)
			}
			b.certs = append(b.certs, cert)
		case keyBlock:
			key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
			if err != nil {
				return bundle{}, fmt.Errorf("private key: %w", err)
			}
			b.key, _ = key.(ed25519.PrivateKey)
		default:
			return bundle{}, fmt.Errorf("unexpected PEM block %q", block.Type)
		}
	}
	if len(b.certs) != wantCerts {
		return bundle{}, fmt.Errorf("found %d certificates, want %d", len(b.certs), wantCerts)
	}
	if b.key == nil {
		return bundle{}, errors.New("found no Ed25519 private key")
	}
	if !b.key.Public().(ed25519.PublicKey).Equal(b.certs[0].PublicKey) {
		return bundle{}, errors.New("the private key does not match the certificate")
	}
	return b, nil
}
