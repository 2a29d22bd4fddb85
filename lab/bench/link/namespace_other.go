//go:build !linux

package link

import (
	"errors"
	"net/netip"
	"os"
	"syscall"
)

// Inside runs f in the namespace, which only Linux has.
func (p *Port) Inside(func() error) error { return errors.ErrUnsupported }

func newNamespace(netip.Addr) (namespace, tun *os.File, err error) {
	return nil, nil, errors.ErrUnsupported
}

func useBBR(_, _ string, _ syscall.RawConn) error { return errors.ErrUnsupported }
