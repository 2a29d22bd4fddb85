// Package credential decides who belongs to a swarm.
//
// The operator keeps one authority ([NewSwarm]) and signs a file for each depot
// ([Enroll]). That file is all a depot needs to prove its name and check others'.
// This is mutual TLS under a private certificate authority (X.509, RFC 5280), with one
// level and Ed25519 keys. It differs from the web's in two ways: a certificate names a
// depot and not a host, so it holds behind NAT, and it never expires.
//
// No decision here reads a clock, because a depot may return after months with its clock
// reset to 1970, holding the only copy of its writes, and must be let in. A stolen
// credential is shut out by name or serial number instead, which is the caller's duty.
package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
)

// ErrForeign means that a certificate was not issued to a depot of this swarm.
var ErrForeign = errors.New("not enrolled in this swarm")

// CheckName says why name cannot be a depot's, if it cannot.
func CheckName(name string) error {
	if !api.IsDepotName(name) {
		return fmt.Errorf("depot name %q: %s", name, api.DepotNameRule)
	}
	return nil
}

// Identity is what a certificate proves.
type Identity struct {
	Name   string
	Serial string // in hex; every enrolment has its own
	// Leaf says that its holder may only be a leaf, and Share is then its keys, as package share encodes them.
	Leaf  bool
	Share string
}

// IdentityOf reads whom a certificate names, without checking it.
func IdentityOf(cert *x509.Certificate) Identity {
	id := Identity{Serial: cert.SerialNumber.Text(16)}
	if id.Name, id.Leaf = strings.CutPrefix(cert.Subject.CommonName, leafMark); id.Leaf && len(cert.URIs) > 0 {
		id.Share = cert.URIs[0].RawQuery
	}
	return id
}

// Credential is one depot's file. It is safe for concurrent use.
type Credential struct {
	path      string
	authority *x509.Certificate
	current   atomic.Pointer[tls.Certificate]
}

// Load reads a file written by [Enroll].
func Load(path string) (*Credential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	c, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("read credential %s (`tideline swarm enroll` writes one): %w", path, err)
	}
	c.path = path
	return c, nil
}

func parse(text []byte) (*Credential, error) {
	b, err := parseBundle(text, 2)
	if err != nil {
		return nil, err
	}
	leaf := b.certs[0]
	c := &Credential{authority: b.certs[1]}
	if _, err := c.VerifyLeaf(leaf); err != nil {
		return nil, err
	}
	// Every peer has the authority's certificate, so handshakes leave it out.
	c.current.Store(&tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: b.key, Leaf: leaf})
	return c, nil
}

// Name is the depot's name. It never changes.
func (c *Credential) Name() string { return c.Identity().Name }

// Identity describes the certificate in use.
func (c *Credential) Identity() Identity { return IdentityOf(c.Certificate().Leaf) }

// Certificate is what to present in a handshake.
func (c *Credential) Certificate() *tls.Certificate { return c.current.Load() }

// Reload takes up a renewed file. After an error, which includes a file for
// another depot or another swarm, the old certificate stays in use.
func (c *Credential) Reload() error {
	next, err := Load(c.path)
	switch {
	case err != nil:
		return err
	case !next.authority.Equal(c.authority):
		return fmt.Errorf("credential %s is now for another swarm", c.path)
	case next.Name() != c.Name():
		return fmt.Errorf("credential %s is now for %s, not %s", c.path, next.Name(), c.Name())
	case next.Identity().Leaf != c.Identity().Leaf || next.Identity().Share != c.Identity().Share:
		return fmt.Errorf("credential %s is now for other keys; restart the node to take it up", c.path)
	}
	c.current.Store(next.Certificate())
	return nil
}

// Verify checks that the swarm's authority issued cert to a depot. That the
// peer holds the certificate's key is for the TLS handshake to prove.
func (c *Credential) Verify(cert *x509.Certificate) (Identity, error) {
	id, err := c.VerifyLeaf(cert)
	if id.Leaf {
		return Identity{}, fmt.Errorf("%s is a leaf, and as a depot is %w", id.Name, ErrForeign)
	}
	return id, err
}
