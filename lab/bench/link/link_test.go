package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

// pair returns two Ports. Each runs a server that sends content and hangs up.
func pair(t *testing.T, shape Shape, content []byte) (ports [2]*Port) {
	var peers []netip.AddrPort
	for i := range ports {
		p, err := Open(i, "127.0.0.1:0")
		if err != nil {
			t.Skip(err)
		}
		var listener net.Listener
		err = p.Inside(func() (err error) {
			listener, err = net.Listen("tcp4", ":80")
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close(); p.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				conn.Write(content)
				conn.Close()
			}
		}()
		ports[i] = p
		peers = append(peers, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), p.UDPPort()))
	}
	for _, p := range ports {
		p.Change(func(c *Conditions) { c.Peers, c.Shape = peers, shape })
	}
	return ports
}

func fetch(p *Port, from int, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := p.Dial(ctx, "tcp4", Addr(from).String()+":80")
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return io.ReadAll(conn)
}

// A slow machine can only make a transfer slower, so these bounds are safe.
func TestPacketsAreDelayedCappedAndLost(t *testing.T) {
	content := make([]byte, 500_000)
	rand.Read(content)
	for name, c := range map[string]struct {
		shape Shape
		least time.Duration
	}{
		"uplink":   {Shape{UpBytesPerSec: 1e6}, 500 * time.Millisecond},
		"downlink": {Shape{DownBytesPerSec: 1e6}, 500 * time.Millisecond},
		"delay":    {Shape{RoundTrip: 200 * time.Millisecond}, 400 * time.Millisecond},
		"loss":     {Shape{Loss: 0.05}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ports := pair(t, c.shape, content)
			began := time.Now()
			got, err := fetch(ports[0], 1, time.Minute)
			if err != nil || !bytes.Equal(got, content) {
				t.Fatalf("got %d bytes: %v", len(got), err)
			}
			if took := time.Since(began); took < c.least {
				t.Errorf("it took %v, under %v", took, c.least)
			}
			received, _ := ports[0].Traffic()
			_, sent := ports[1].Traffic()
			if received < int64(len(content)) || c.shape.Loss > 0 && sent < received+mtu {
				t.Errorf("%d bytes were sent, and %d received", sent, received)
			}
		})
	}
}

func TestWhoCanCallWhom(t *testing.T) {
	for name, c := range map[string]struct {
		change          func(*Conditions) // at port 1
		calls, isCalled bool
	}{
		"one group":  {func(c *Conditions) { c.Groups = []int{3, 3} }, true, true},
		"two groups": {func(c *Conditions) { c.Groups = []int{0, 1} }, false, false},
		"down":       {func(c *Conditions) { c.Down = true }, false, false},
		"dial only":  {func(c *Conditions) { c.DialOnly = true }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ports := pair(t, Shape{}, nil)
			ports[1].Change(c.change)
			for from, want := range []bool{c.isCalled, c.calls} {
				patience := 300 * time.Millisecond
				if want {
					patience = time.Minute
				}
				if _, err := fetch(ports[from], 1-from, patience); (err == nil) != want {
					t.Errorf("a call from %d: %v", from, err)
				}
			}
		})
	}
}
