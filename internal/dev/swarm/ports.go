package swarm

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// A node must find its ports free again after a restart, so they lie below the
// range that the kernel hands out by itself. They come in blocks of four. The
// proxy holds the first for the swarm's whole life, which keeps other swarms
// on this machine off the other three.
const (
	firstPort     = 12000
	portBlocks    = 4500
	claimAttempts = 200
)

func claimPorts() (proxy net.Listener, api, listen, redis string, err error) {
	for range claimAttempts {
		port := firstPort + 4*rand.IntN(portBlocks)
		if proxy, err = net.Listen("tcp", loopback(port)); err != nil {
			continue
		}
		api, listen, redis = loopback(port+1), loopback(port+2), loopback(port+3)
		if err = checkFree(api, listen, redis); err == nil {
			return proxy, api, listen, redis, nil
		}
		proxy.Close()
	}
	return nil, "", "", "", fmt.Errorf("find free ports: %w", err)
}

// checkFree dials rather than listens: a child being forked at that moment
// would keep a trial listener alive after we closed it.
func checkFree(addrs ...string) error {
	for _, addr := range addrs {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			return fmt.Errorf("%s is in use by another program", addr)
		}
	}
	return nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
