package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

func TestAStrangerWhoHoldsEveryHandshakeGivesWayToAPeer(t *testing.T) {
	a, b := pair(t)
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}} // Linux has all of 127/8
	var held []net.Conn
	for range maxHandshakes + 1 {
		conn, err := elsewhere.Dial("tcp", b.Addr())
		check(t, err)
		defer conn.Close()
		held = append(held, conn)
	}
	connect(t, a, b, host.Live)

	// Had the peer waited for their time to run out, the oldest would have been the first to go.
	check(t, held[0].SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := held[0].Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the peer got in only once the stranger's first connection had ended: %v", err)
	}
}
