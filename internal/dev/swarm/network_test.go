package swarm

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

// silence is how long a test listens to be satisfied that nothing is coming.
const silence = 100 * time.Millisecond

// A stand is a place on the network with no process behind it.
type stand struct {
	*Node
	listener net.Listener
	dialer   proxy.ContextDialer
}

func newStands(t *testing.T, n int) (*Swarm, []stand) {
	s := &Swarm{net: newNetwork()}
	t.Cleanup(s.Close)
	var stands []stand
	for range n {
		socks, _, listen, _, err := claimPorts()
		must(t, err)
		listener, err := net.Listen("tcp", listen)
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		dialer, err := proxy.SOCKS5("tcp", socks.Addr().String(), nil, nil)
		must(t, err)
		node := &Node{listen: listen, site: s.net.attach(listen, socks)}
		s.nodes = append(s.nodes, node)
		stands = append(stands, stand{node, listener, dialer.(proxy.ContextDialer)})
	}
	return s, stands
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, from, to stand) (caller, callee net.Conn) {
	t.Helper()
	caller, err := from.dialer.DialContext(t.Context(), "tcp", to.listen)
	must(t, err)
	callee, err = to.listener.Accept()
	must(t, err)
	t.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

func TestCutIsSilentBothWaysAndHeals(t *testing.T) {
	s, at := newStands(t, 3)
	caller, callee := connect(t, at[0], at[1])
	s.Cut(at[1].Node, at[2].Node)
	connect(t, at[1], at[2]) // those cut off together still meet

	for _, conn := range []net.Conn{caller, callee} {
		_, err := conn.Write([]byte("hello"))
		must(t, err)
	}
	for _, conn := range []net.Conn{caller, callee} {
		must(t, conn.SetReadDeadline(time.Now().Add(silence)))
		if n, err := conn.Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("read %d bytes across a cut: %v", n, err)
		}
		must(t, conn.SetReadDeadline(time.Time{}))
	}
	for _, pair := range [][2]stand{{at[0], at[2]}, {at[2], at[0]}} {
		ctx, cancel := context.WithTimeout(t.Context(), silence)
		_, err := pair[0].dialer.DialContext(ctx, "tcp", pair[1].listen)
		cancel()
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() {
			t.Fatalf("a dial across a cut gave %v, not silence", err)
		}
	}

	s.Heal(at[1].Node)
	for _, conn := range []net.Conn{caller, callee} {
		_, err := io.ReadFull(conn, make([]byte, len("hello")))
		must(t, err)
	}
}

func TestCloseDoesNotCrossACut(t *testing.T) {
	s, at := newStands(t, 2)
	caller, callee := connect(t, at[0], at[1])
	s.Cut(at[0].Node)
	caller.Close()
	must(t, callee.SetReadDeadline(time.Now().Add(silence)))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across a cut, a close showed as %v", err)
	}
	s.Heal(at[0].Node)
	must(t, callee.SetReadDeadline(time.Time{}))
	if _, err := callee.Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("after the heal, a close showed as %v", err)
	}
}

// A slow machine can only add to the time, so the lower bound is safe to test.
func TestShapedLinkIsNoFasterThanAskedAndIsMetered(t *testing.T) {
	const size = 16 * chunkBytes
	for name, link := range map[string]Link{
		"uplink":   {UpBytesPerSec: 5 * size},
		"downlink": {DownBytesPerSec: 5 * size},
		"delay":    {RoundTrip: 400 * time.Millisecond},
	} {
		s, at := newStands(t, 2)
		caller, callee := connect(t, at[0], at[1])
		s.Shape(link)
		began := time.Now()
		go func() {
			defer caller.Close()
			_, _ = caller.Write(make([]byte, size)) // a failure shows as a short read
		}()
		got, err := io.ReadAll(callee)
		must(t, err)
		_, sent := at[0].Traffic()
		received, _ := at[1].Traffic()
		if took := time.Since(began); took < 180*time.Millisecond || len(got) != size || sent != size || received != size {
			t.Errorf("%s: %d bytes took %v; metered %d sent and %d received", name, len(got), took, sent, received)
		}
	}
}
