package rejoin

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// process is a Rejoin on real sockets and goroutines.
type process struct {
	*Rejoin
	loop *loop.Loop
	addr string
	stop func()
}

func (p *process) Tick() {
	p.transfer.Tick()
	p.Rejoin.Tick()
}

func (p *process) Receive(link host.Link, f host.Frame) {
	if p.Rejoin.Receive(link, f.Body) != nil {
		p.loop.Close(link)
	}
}

func startProcess(c *credential.Credential, h *history, number int, sources []string) *process {
	net := must(transport.Listen(transport.Config{Credential: c, Listen: "127.0.0.1:0"}))
	p := &process{loop: loop.New(net), addr: net.Addr()}
	shelf := must(snapshot.OpenShelf(h.disks[number].Clone(), "shelf", h.opts))
	p.Rejoin = New(p.loop, Config{Holders: func(epoch.ID) []string { return sources }}, shelf, transfer.New(p.loop, transfer.Config{}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.loop.Run(ctx, p) })
	p.stop = func() {
		cancel()
		running.Wait()
		p.Close()
		_ = net.Close()
	}
	return p
}

// loopback starts two holders of epoch 3. It returns a function that starts some
// nodes on epoch 1, and waits until they have rejoined.
func loopback(t testing.TB) func(nodes int) {
	dir, h := t.TempDir(), smallHistory()
	if err := errors.Join(credential.NewSwarm(dir), credential.Enroll(dir, "d")); err != nil {
		t.Fatal(err)
	}
	c := must(credential.Load(filepath.Join(dir, "d.pem")))
	var sources []string
	for range 2 {
		p := startProcess(c, h, 3, nil)
		t.Cleanup(p.stop)
		sources = append(sources, p.addr)
	}
	return func(nodes int) {
		results := make(chan *snapshot.Snapshot, nodes)
		for range nodes {
			p := startProcess(c, h, 1, sources)
			defer p.stop()
			base := must(p.shelf.Open(h.ids[1]))
			if err := p.loop.Do(t.Context(), func() {
				p.Fetch(h.ids[3], base, func(*snapshot.Manifest) error { return nil }, func(s *snapshot.Snapshot, _ error) { results <- s })
			}); err != nil {
				t.Fatal(err)
			}
		}
		for range nodes {
			if s := <-results; s.ID() != h.ids[3] || s.Verify(t.Context()) != nil {
				t.Fatalf("got a wrong or damaged %s", s.ID())
			}
		}
	}
}

// TestOnRealSockets is where the race detector sees jobs run beside the loop.
func TestOnRealSockets(t *testing.T) { loopback(t)(6) }

func BenchmarkSmallRejoin(b *testing.B) {
	rejoin := loopback(b)
	for b.Loop() {
		rejoin(1)
	}
}
