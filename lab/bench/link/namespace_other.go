//go:build !linux

package link

import (
	"errors"
	"net/netip"
	"os"
)

// Inside runs f in the namespace, which only Linux has.
func (p *Port) Inside(func() error) error { return errors.ErrUnsupported }

func newNamespace(netip.Addr) (namespace, tun *os.File, err error) {
	return nil, nil, errors.ErrUnsupported
}
