package nodetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
)

// Ports come from below the range that kernels hand out, or any connection on
// the machine might take one while its depot is stopped. Package swarm
// uses those above.
const firstPort, portCount = 8000, 4000

var (
	portOffset = rand.Int64N(portCount) // keeps test processes apart
	portsTried atomic.Int64
)

// FreeAddr returns a loopback address on which nothing listens, as FreePorts does.
func FreeAddr(t testing.TB) string {
	t.Helper()
	return loopback(FreePorts(t, 1))
}

// FreePorts returns the first of so many ports in a row on which nothing listens, never the same twice.
// Other test processes pass them over until the test ends, even while they are not in use.
func FreePorts(t testing.TB, count int) int {
	t.Helper()
	for {
		tried := portsTried.Add(int64(count))
		if tried > portCount {
			t.Fatal("no free port")
		}
		first := firstPort + int((portOffset+tried-int64(count))%portCount)
		claimed := 0
		for claimed < count && claim(t, first+claimed) {
			claimed++
		}
		if claimed == count {
			return first
		}
	}
}

// claim takes a port's token, which is a UDP port below the range, and reports whether the port is free.
// It dials rather than listens: a child being forked at that moment would keep a trial listener open.
func claim(t testing.TB, port int) bool {
	if port >= firstPort+portCount {
		return false
	}
	token, err := net.ListenPacket("udp", loopback(port-portCount))
	if err != nil {
		return false
	}
	t.Cleanup(func() { token.Close() })
	conn, err := net.Dial("tcp", loopback(port))
	if err == nil {
		conn.Close()
	}
	return err != nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
