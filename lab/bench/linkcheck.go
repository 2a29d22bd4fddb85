package bench

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// A LinkCheck is what plain TCP transfers achieved on a shaped link.
type LinkCheck struct {
	// DownBytesPerSec is what many depots together could send to one. In a small
	// swarm their uplinks are the limit.
	DownBytesPerSec int64 `json:"down_bytes_per_sec"`
	UpBytesPerSec   int64 `json:"up_bytes_per_sec"`
}

// measureLink checks the link of the last depot, while the nodes are
// stopped. Up to ten others send to it, and then it sends to them.
func (d *depot) measureLink() {
	if d.Link == (link.Shape{}) || d.Hubs > 0 || d.Margin < 5*time.Second {
		return // there is nothing to check, no way to call in, or no time
	}
	const mostSenders = 10
	server := d.Spec.Depots - 1
	clients := min(mostSenders, server)
	// A transfer is timed from its start, so it needs time to reach its speed. Timing
	// only its end would count bytes that had come earlier and waited behind a loss.
	length := 5*time.Second + 10*d.Link.RoundTrip

	var listener net.Listener
	var conns []net.Conn
	d.step("listen for the link's check", func() error {
		if d.index != server {
			return nil
		}
		return d.port.Inside(func() (err error) {
			listener, err = net.Listen("tcp4", peerAddr(server))
			return err
		})
	})
	d.step("dial for the link's check", func() error {
		if d.index >= clients {
			return nil
		}
		conn, err := d.port.Dial(d.ctx, "tcp4", peerAddr(server))
		conns = append(conns, conn)
		return err
	})
	d.step("accept for the link's check", func() error {
		for d.index == server && len(conns) < clients {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			conns = append(conns, conn)
		}
		return nil
	})
	if listener != nil {
		_ = listener.Close() // it has done its work
	}
	if d.halted != nil {
		return
	}

	var received atomic.Int64
	var transfers sync.WaitGroup
	for _, conn := range conns {
		transfers.Go(func() { _, _ = io.Copy(counter{&received}, conn) }) // until it is closed
	}
	transfer := func(sends bool) (bytesPerSec int64) {
		before := received.Load()
		for _, conn := range conns {
			if sends && conn.SetWriteDeadline(time.Now().Add(length)) == nil {
				transfers.Go(func() { _, _ = io.Copy(conn, zeros{}) }) // until the deadline
			}
		}
		sleep(d.ctx, length)
		if !sends {
			bytesPerSec = int64(float64(received.Load()-before) / length.Seconds())
		}
		var sum int64
		for _, part := range share(d, "share the link's speed", bytesPerSec) {
			sum += part
		}
		return sum
	}
	// The uplink goes first: what is left in its buffers does not get in the downlink's way.
	check := LinkCheck{UpBytesPerSec: transfer(d.index == server)}
	check.DownBytesPerSec = transfer(d.index != server)
	for _, conn := range conns {
		_ = conn.(*net.TCPConn).SetLinger(0) // so that nothing is left to send
		_ = conn.Close()
	}
	transfers.Wait()
	d.note(func(r *Record) { r.Link = check })
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return len(b), nil
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}
