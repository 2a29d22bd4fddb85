package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// A network carries all bytes between nodes. Each node dials through a SOCKS5 proxy of its own (ALL_PROXY, in docs/networks.md),
// so both ends of every connection are known. A link that is cut is silent, as a real one is: its bytes wait, and no connection is reset.
type network struct {
	mu    sync.Mutex
	up    [][]bool
	delay time.Duration // one way
	rate  float64       // bytes a second on each connection, or 0
	thin  map[int]bool  // nodes whose connections carry only thinRate
	hubs  int           // if not 0, only so many nodes can be dialled
}

func links(n int, up func(a, b int) bool) [][]bool {
	all := make([][]bool, n)
	for a := range n {
		for b := range n {
			all[a] = append(all[a], a == b || up(a, b))
		}
	}
	return all
}

func (w *network) passes(a, b int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.up[a][b]
}

// thinRate is 256 kbit/s, in bytes a second.
const thinRate = 32e3

func (w *network) setThin(node int, thin bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.thin = map[int]bool{node: thin}
}

func (w *network) rateBetween(a, b int) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.thin[a] || w.thin[b] {
		return thinRate
	}
	return w.rate
}

func (w *network) serve(from int, address string, nodeAt func(ip net.IP) int) {
	listener, err := net.Listen("tcp", address)
	must(err)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go w.connect(from, conn, nodeAt)
		}
	}()
}

func (w *network) connect(from int, near net.Conn, nodeAt func(ip net.IP) int) {
	defer near.Close()
	buf := make([]byte, 256)
	if _, err := io.ReadFull(near, buf[:2]); err != nil {
		return
	}
	_, _ = io.ReadFull(near, buf[:buf[1]])
	_, _ = near.Write([]byte{5, 0})
	if _, err := io.ReadFull(near, buf[:10]); err != nil || buf[3] != 1 {
		return
	}
	ip, port := net.IP(buf[4:8]), int(buf[8])<<8|int(buf[9])
	to := nodeAt(ip)
	if to < 0 || w.hubs > 0 && to >= w.hubs {
		_, _ = near.Write([]byte{5, 4, 0, 1, 0, 0, 0, 0, 0, 0})
		return
	}
	// Like TCP's handshake, this needs both directions, and tries once a second.
	for !w.passes(from, to) || !w.passes(to, from) {
		_ = near.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := near.Read(buf[20:21]); !os.IsTimeout(err) {
			return
		}
	}
	_ = near.SetReadDeadline(time.Time{})
	time.Sleep(2 * w.delay)
	far, err := net.Dial("tcp", net.JoinHostPort(ip.String(), fmt.Sprint(port)))
	if err != nil {
		_, _ = near.Write([]byte{5, 5, 0, 1, 0, 0, 0, 0, 0, 0})
		return
	}
	defer far.Close()
	_, _ = near.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	each(2, func(i int) {
		if i == 0 {
			w.carry(near, far, from, to)
		} else {
			w.carry(far, near, to, from)
		}
	})
}

// carry copies one direction of a connection. Its end, too, crosses only while the link is up.
func (w *network) carry(in, out net.Conn, a, b int) {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan piece, 256)
	go func() {
		defer close(queue)
		buf, free := make([]byte, 16<<10), time.Now()
		for {
			n, err := in.Read(buf)
			if rate := w.rateBetween(a, b); n > 0 && rate > 0 {
				if time.Since(free) > 0 {
					free = time.Now()
				}
				free = free.Add(time.Duration(float64(n) / rate * 1e9))
				time.Sleep(time.Until(free) - 5*time.Millisecond)
			}
			queue <- piece{append([]byte(nil), buf[:n]...), time.Now().Add(w.delay)}
			if err != nil {
				return
			}
		}
	}()
	for p := range queue {
		time.Sleep(time.Until(p.due))
		for !w.passes(a, b) {
			time.Sleep(20 * time.Millisecond)
		}
		_, _ = out.Write(p.bytes)
	}
	out.Close()
}
