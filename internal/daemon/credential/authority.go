package credential

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// AuthorityFile holds the swarm's certificate and key. It does not end in
// ".pem", so no depot's name can collide with it.
const AuthorityFile = "authority.key"

// enrollAtOnce lets the fsyncs of a large enrolment overlap.
const enrollAtOnce = 16

// noExpiry is how RFC 5280 says that a certificate has no end date.
var noExpiry = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// NewSwarm makes a certificate authority in dir. If there is one already it is
// left alone, and the error is [fs.ErrExist].
func NewSwarm(dir string) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return fmt.Errorf("make the swarm's key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "tideline " + rand.Text()[:8]},
		NotBefore:             time.Now(),
		NotAfter:              noExpiry,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return fmt.Errorf("sign the swarm's certificate: %w", err)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("make the swarm's folder: %w", err)
	}
	// A link, unlike a rename, refuses to replace its target.
	err = writeBundle(filepath.Join(dir, AuthorityFile), os.Link, key, cert)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already holds a swarm's authority: %w", dir, fs.ErrExist)
	}
	if err != nil {
		return err
	}
	return syncDir(dir)
}

// Enroll writes dir/NAME.pem for each name, signed by the authority in dir.
// A name that is already enrolled gets a new key and serial number. If any
// name is unsafe, nothing is written.
func Enroll(dir string, names ...string) error { return enroll(dir, names, func(*x509.Certificate) {}) }

// enroll lets amend change each certificate before it is signed.
func enroll(dir string, names []string, amend func(*x509.Certificate)) error {
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return fmt.Errorf("read the swarm's authority (`tideline swarm new` makes one): %w", err)
	}
	authority, err := parseBundle(text, 1)
	if err != nil {
		return fmt.Errorf("read the swarm's authority in %s: %w", dir, err)
	}
	var group errgroup.Group
	group.SetLimit(enrollAtOnce)
	for _, name := range names {
		group.Go(func() error { return issue(authority, name, filepath.Join(dir, name+".pem"), amend) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return syncDir(dir)
}

func issue(authority bundle, name, path string, amend func(*x509.Certificate)) error {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return fmt.Errorf("make a key for %s: %w", name, err)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now(),
		NotAfter:  noExpiry,
	}
	amend(template)
	root := authority.certs[0]
	cert, err := x509.CreateCertificate(rand.Reader, template, root, public, authority.key)
	if err != nil {
		return fmt.Errorf("sign a certificate for %s: %w", name, err)
	}
	return writeBundle(path, os.Rename, key, cert, root.Raw)
}

// writeBundle writes a private temporary file and lets place give it its name,
// so that a running node never reads half a credential.
func writeBundle(path string, place func(from, to string) error, key ed25519.PrivateKey, certs ...[]byte) error {
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode the key for %s: %w", path, err)
	}
	var text []byte
	for _, cert := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: certBlock, Bytes: cert})...)
	}
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: keyBytes})...)
	return writePrivate(path, place, text)
}

func writePrivate(path string, place func(from, to string) error, text []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*") // mode 0600
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(text)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = place(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func syncDir(dir string) error {
	file, err := os.Open(dir)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("sync %s: %w", dir, err)
	}
	return nil
}
