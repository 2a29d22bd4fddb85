package credential

import (
	"crypto"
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
)

// The certificates with which nodes serve clients come from an authority of their
// own. If the swarm's signed them, each would also let its holder in as a depot. They
// use ECDSA and have an end date, because browsers accept nothing else.
const (
	// APIAuthorityFile is what clients must trust. It holds no secret.
	APIAuthorityFile    = "api-authority.crt"
	apiAuthorityKeyFile = "api-authority.key"

	// apiLife is the longest that Apple's systems accept from a private authority.
	apiLife = 825 * 24 * time.Hour
)

// APIFiles names the files that [IssueAPI] writes.
func APIFiles(dir, name string) (certFile, keyFile string) {
	return filepath.Join(dir, name+".api.crt"), filepath.Join(dir, name+".api.key")
}

// IssueAPI writes a certificate with which a depot can serve clients over TLS under
// the given host names or addresses. The first call makes the authority that signs them.
func IssueAPI(dir, name string, hosts []string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	authority, err := apiAuthority(dir)
	if err != nil {
		return fmt.Errorf("read or make the API's authority in %s: %w", dir, err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotAfter:    backdated().Add(apiLife),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certFile, keyFile := APIFiles(dir, name)
	if err := sign(template, &authority, certFile, keyFile); err != nil {
		return fmt.Errorf("issue the API's certificate for %s: %w", name, err)
	}
	return syncDir(dir)
}

// backdated allows for a client whose clock is slow.
func backdated() time.Time { return time.Now().Add(-24 * time.Hour) }

func apiAuthority(dir string) (tls.Certificate, error) {
	certFile, keyFile := filepath.Join(dir, APIAuthorityFile), filepath.Join(dir, apiAuthorityKeyFile)
	if _, err := os.Stat(certFile); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: "Tideline API " + rand.Text()[:8]},
			NotAfter:              noExpiry,
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}
		if err := sign(template, nil, certFile, keyFile); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(certFile, keyFile)
}

// sign makes a key and its certificate. With no authority, the key signs for itself.
func sign(template *x509.Certificate, authority *tls.Certificate, certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore = backdated()
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePrivate(keyFile, os.Rename, pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: keyBytes})); err != nil {
		return err
	}
	return writePrivate(certFile, os.Rename, pem.EncodeToMemory(&pem.Block{Type: certBlock, Bytes: cert}))
}
