package swarm

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// chunkBytes is the most that one connection moves before another gets a
	// turn on a shaped link.
	chunkBytes = 16 << 10
	// chunksInFlight bounds one direction of a connection. When it is full the
	// sender is held back, as by a TCP window.
	chunksInFlight = 512
	// socketBytes keeps our own socket buffers from hiding a slow link.
	socketBytes = 256 << 10
	// firstRetry is when a dial across a cut is tried again. It then doubles,
	// as a kernel's does, so a heal does not complete old dials at once.
	firstRetry = time.Second
)

// The only SOCKS5 (RFC 1928) exchange that a node needs: no authentication,
// and a connection to an IPv4 address.
var (
	socksHello     = []byte{5, 1, 0}
	socksWelcome   = []byte{5, 0}
	socksConnect   = []byte{5, 1, 0, 1} // then the address and the port
	socksConnected = []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}
	socksRefused   = []byte{5, 5, 0, 1, 0, 0, 0, 0, 0, 0}
)

// serve carries one connection dialled by the node at from.
func (nw *network) serve(from *site, caller net.Conn) {
	ctx, hangUp := context.WithCancel(nw.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { caller.Close() })

	addr, ok := readTarget(caller)
	if !ok {
		return
	}
	to := nw.site(addr)
	if to == nil || !nw.knock(caller, from, to) {
		return
	}
	callee, err := net.Dial("tcp", addr)
	if err != nil {
		_, _ = caller.Write(socksRefused)
		return
	}
	context.AfterFunc(ctx, func() { callee.Close() })
	if _, err := caller.Write(socksConnected); err != nil {
		return
	}
	nw.running.Go(func() {
		defer hangUp()
		nw.carry(ctx, callee, caller, to, from)
	})
	nw.carry(ctx, caller, callee, from, to)
}

func readTarget(conn net.Conn) (addr string, ok bool) {
	hello, request := make([]byte, len(socksHello)), make([]byte, len(socksConnect)+6)
	if _, err := io.ReadFull(conn, hello); err != nil || !bytes.Equal(hello, socksHello) {
		return "", false
	}
	if _, err := conn.Write(socksWelcome); err != nil {
		return "", false
	}
	if _, err := io.ReadFull(conn, request); err != nil || !bytes.HasPrefix(request, socksConnect) {
		return "", false
	}
	ip, port := netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])
	return netip.AddrPortFrom(ip, port).String(), true
}

// knock plays TCP's handshake: a round trip if there is a path, and otherwise
// silence until a retry gets through or the caller gives up.
func (nw *network) knock(caller net.Conn, from, to *site) bool {
	for wait := firstRetry; ; wait *= 2 {
		if nw.answers(from, to) {
			return staysFor(caller, 2*nw.delayBetween(from, to))
		}
		if !staysFor(caller, wait) {
			return false
		}
	}
}

// staysFor waits for d, and reports false as soon as a silent caller hangs up.
func staysFor(caller net.Conn, d time.Duration) bool {
	if caller.SetReadDeadline(time.Now().Add(d)) != nil {
		return false
	}
	_, err := caller.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded) && caller.SetReadDeadline(time.Time{}) == nil
}

type chunk struct {
	data    []byte
	arrives time.Time
}

// carry moves one direction of a connection until it ends. Across a cut nothing
// arrives, not even the news that the sender has closed.
func (nw *network) carry(ctx context.Context, src, dst net.Conn, from, to *site) {
	inFlight := make(chan chunk, chunksInFlight)
	nw.running.Go(func() {
		defer close(inFlight)
		nw.send(ctx, src, inFlight, from, to)
	})
	for c := range inFlight {
		time.Sleep(time.Until(c.arrives))
		if !nw.awaitPath(ctx, from, to) {
			return
		}
		to.received.Add(int64(len(c.data)))
		if _, err := dst.Write(c.data); err != nil {
			return
		}
	}
	nw.awaitPath(ctx, from, to)
}

// send takes bytes from src as fast as both ends' links allow.
func (nw *network) send(ctx context.Context, src net.Conn, inFlight chan<- chunk, from, to *site) {
	_ = src.(*net.TCPConn).SetReadBuffer(socketBytes) // a larger buffer is only less exact
	buf := make([]byte, chunkBytes)
	for {
		n, err := src.Read(buf)
		if err != nil || !nw.awaitPath(ctx, from, to) {
			return
		}
		now := time.Now()
		time.Sleep(max(from.up.ReserveN(now, n).DelayFrom(now), to.down.ReserveN(now, n).DelayFrom(now)))
		from.sent.Add(int64(n))
		select {
		case inFlight <- chunk{bytes.Clone(buf[:n]), time.Now().Add(nw.delayBetween(from, to))}:
		case <-ctx.Done():
			return
		}
	}
}
