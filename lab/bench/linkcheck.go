package bench

import (
	"context"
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
	check := LinkCheck{UpBytesPerSec: d.measureTransfer(true), DownBytesPerSec: d.measureTransfer(false)}
	if len(d.seat.Absent()) == 0 {
		d.note(func(r *Record) { r.Link = check })
	}
}

// measureTransfer times one direction, on connections of its own. Bytes that were left over from
// the other would fill the uplink for many seconds, and hold up this one's acknowledgements.
func (d *depot) measureTransfer(up bool) (bytesPerSec int64) {
	const mostSenders = 10
	server := d.Spec.Depots - 1
	clients := min(mostSenders, server)
	// TCP takes some round trips to reach its speed, and those are not timed.
	warmUp, length := 8*d.Link.RoundTrip, 5*time.Second+8*d.Link.RoundTrip

	var listener net.Listener
	var conns []net.Conn
	// A connection fails only if a machine has been lost. The run goes on, and reports no check.
	const connectWithin = 30 * time.Second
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
		ctx, cancel := context.WithTimeout(d.ctx, connectWithin)
		defer cancel()
		if conn, err := d.port.Dial(ctx, "tcp4", peerAddr(server)); err == nil {
			conns = append(conns, conn)
		}
		return d.ctx.Err()
	})
	d.step("accept for the link's check", func() error {
		for d.index == server && len(conns) < clients {
			_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second)) // all that are coming have dialled
			conn, err := listener.Accept()
			if err != nil {
				break
			}
			conns = append(conns, conn)
		}
		return nil
	})
	if listener != nil {
		_ = listener.Close() // it has done its work
	}
	if d.halted != nil {
		return 0
	}

	var received atomic.Int64
	var transfers sync.WaitGroup
	sends := up == (d.index == server)
	for _, conn := range conns { // each goes on until it is closed
		if sends {
			transfers.Go(func() { _, _ = io.Copy(conn, link.Zeros{}) })
		} else {
			transfers.Go(func() { _, _ = io.Copy(counter{&received}, conn) })
		}
	}
	sleep(d.ctx, warmUp)
	before := received.Load()
	sleep(d.ctx, length)
	for _, part := range share(d, "share the link's speed", int64(float64(received.Load()-before)/length.Seconds())) {
		bytesPerSec += part
	}
	for _, conn := range conns {
		_ = conn.(*net.TCPConn).SetLinger(0) // so that nothing is left to send
		_ = conn.Close()
	}
	transfers.Wait()
	d.pause(3 * d.Link.RoundTrip) // for the modems' buffers to empty
	return bytesPerSec
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return len(b), nil
}
