package link

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
)

// outside is the number of a server beyond the swarm. Each depot has its own, which it can always reach.
const outside = 65_000

// Download keeps one TCP connection fetching from a server outside the swarm, through the Port's link, until ctx ends.
// It returns how much came. The packets are left out of [Port.Traffic].
func (p *Port) Download(ctx context.Context) (bytes int64, err error) {
	server, err := Open(outside, "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer server.Close()
	p.linkTo(server)
	defer p.Change(func(c *Conditions) { c.outside = netip.AddrPort{} })

	addr := netip.AddrPortFrom(Addr(outside), 80).String()
	var listener net.Listener
	err = server.Inside(func() (err error) {
		listener, err = (&net.ListenConfig{Control: useBBR}).Listen(context.WithoutCancel(ctx), "tcp4", addr)
		return err
	})
	if err != nil {
		return 0, err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	serving.Go(func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = io.Copy(conn, Zeros{}) // until it is closed
		}
	})

	conn, err := p.Dial(ctx, "tcp4", addr)
	if err == nil {
		defer conn.Close()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		bytes, err = io.Copy(io.Discard, conn)
	}
	if ctx.Err() != nil {
		return bytes, nil
	}
	return bytes, errors.Join(errors.New("the download ended by itself"), err)
}

// linkTo joins a Port and its server. That has the link's delay and losses, but no limit on its speed.
func (p *Port) linkTo(server *Port) {
	loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	shape := p.conditions.Load().Shape
	shape.DownBytesPerSec, shape.UpBytesPerSec = 0, 0
	peers := make([]netip.AddrPort, p.depot+1)
	peers[p.depot] = netip.AddrPortFrom(loopback, p.UDPPort())
	server.Change(func(c *Conditions) { c.Shape, c.Peers = shape, peers })
	p.Change(func(c *Conditions) { c.outside = netip.AddrPortFrom(loopback, server.UDPPort()) })
}

// Zeros is an endless reader.
type Zeros struct{}

func (Zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}
