package credential

import (
	"crypto/x509"
	"fmt"
	"net/url"

	"github.com/tidewater-freight/tideline/internal/base/share"
)

// leafMark starts a leaf's common name. No depot's name has a colon, so a release that knows
// nothing of leaves refuses the certificate. An extension would not do: those ignore even critical ones.
const leafMark = "leaf:"

// EnrollLeaves is [Enroll] for nodes that may only be leaves, and have only a share of the keys.
func EnrollLeaves(dir string, keys share.Share, names ...string) error {
	return enroll(dir, names, func(cert *x509.Certificate) {
		cert.Subject.CommonName = leafMark + cert.Subject.CommonName
		cert.URIs = []*url.URL{{Scheme: "tideline", Opaque: "share", RawQuery: keys.Encode()}}
	})
}

// VerifyLeaf is [Credential.Verify] for a node that comes as a leaf, which any depot may also do.
func (c *Credential) VerifyLeaf(cert *x509.Certificate) (Identity, error) {
	id := IdentityOf(cert)
	if cert.IsCA || CheckName(id.Name) != nil || id.Leaf && len(cert.URIs) != 1 || cert.CheckSignatureFrom(c.authority) != nil {
		return Identity{}, fmt.Errorf("%.64q is %w", id.Name, ErrForeign)
	}
	if _, err := share.Parse(id.Share); err != nil {
		return Identity{}, fmt.Errorf("the certificate of %s: %w", id.Name, err)
	}
	return id, nil
}

// Share is the keys that the holder may read and write. It never changes.
func (c *Credential) Share() share.Share {
	keys, _ := share.Parse(c.Identity().Share) // it was checked as the file was read
	return keys
}
