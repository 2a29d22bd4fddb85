package link

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const device = "sky"

// onOwnThread runs f on a thread that ends with it. A namespace belongs to a
// thread, and one that has changed its own must never run another goroutine.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

// Inside runs f in the namespace. The sockets that f opens and the processes
// that it starts stay there, but the goroutines that it starts do not.
func (p *Port) Inside(f func() error) error {
	return onOwnThread(func() error {
		if err := p.enter(); err != nil {
			return fmt.Errorf("enter the namespace: %w", err)
		}
		return f()
	})
}

// enter fails if the Port has been closed. A dial may come that late, since it can outlive its request.
func (p *Port) enter() error {
	raw, err := p.namespace.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return cmp.Or(closed, err)
}

// newNamespace makes a namespace with a loopback and a TUN device that has addr.
func newNamespace(addr netip.Addr) (namespace, tun *os.File, err error) {
	err = onOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		err = errors.Join(control(fd, device, unix.TUNSETIFF, flags(unix.IFF_TUN|unix.IFF_NO_PI)), configure(addr))
		// Go's poller accepts the descriptor only once it is attached to a device.
		tun = os.NewFile(uintptr(fd), device)
		if err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		if err != nil {
			return errors.Join(err, tun.Close())
		}
		return nil
	})
	return namespace, tun, err
}

// configure does what "ip address add" and "ip link set up" would.
func configure(addr netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	address := func(a []byte) func(*unix.Ifreq) {
		return func(r *unix.Ifreq) { _ = r.SetInet4Addr(a) } // fails only if a is not four bytes
	}
	number := func(n uint32) func(*unix.Ifreq) {
		return func(r *unix.Ifreq) { r.SetUint32(n) }
	}
	return errors.Join(
		control(socket, "lo", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		control(socket, device, unix.SIOCSIFADDR, address(addr.AsSlice())),
		control(socket, device, unix.SIOCSIFNETMASK, address([]byte{255, 255, 0, 0})),
		control(socket, device, unix.SIOCSIFMTU, number(mtu)),
		control(socket, device, unix.SIOCSIFTXQLEN, number(maxHeld)),
		control(socket, device, unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		unix.Close(socket))
}

func flags(bits uint16) func(*unix.Ifreq) {
	return func(r *unix.Ifreq) { r.SetUint16(bits) }
}

func control(fd int, name string, request uint, fill func(*unix.Ifreq)) error {
	r, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	fill(r)
	if err := unix.IoctlIfreq(fd, request, r); err != nil {
		return fmt.Errorf("set up %s (request %#x): %w", name, request, err)
	}
	return nil
}
