package standin

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
)

// nowhere refuses every connection.
const nowhere = "127.0.0.1:0"

// site is the host of one neighbour. It can reach the node and nobody else, so
// all its traffic is the node's.
type site struct {
	*loop.Loop
	net     *transport.Transport
	name    string
	node    string
	severed *atomic.Bool
	log     *slog.Logger

	stop    context.CancelFunc
	running sync.WaitGroup
}

func newSite(credentialFile, node string, severed *atomic.Bool, log *slog.Logger) (*site, error) {
	cred, err := credential.Load(credentialFile)
	if err != nil {
		return nil, err
	}
	net, err := transport.Listen(transport.Config{Credential: cred, Listen: "127.0.0.1:0", Log: log})
	if err != nil {
		return nil, err
	}
	return &site{Loop: loop.New(net), net: net, name: cred.Name(), node: node, severed: severed, log: log, stop: func() {}}, nil
}

// Dial implements [host.Host].
func (s *site) Dial(addr string, class host.Class) host.Link {
	if addr != s.node || s.severed.Load() {
		addr = nowhere
	}
	return s.Loop.Dial(addr, class)
}

func (s *site) run(h host.Handler) {
	var ctx context.Context
	ctx, s.stop = context.WithCancel(context.Background())
	s.running.Go(func() { s.Run(ctx, &gate{Handler: h, site: s, links: map[host.Link]bool{}}) })
}

func (s *site) close() error {
	s.stop()
	s.running.Wait()
	return s.net.Close()
}

// gate closes a handler's links while the site is severed.
type gate struct {
	host.Handler
	site  *site
	links map[host.Link]bool
}

func (g *gate) LinkUp(link host.Link, peer host.Peer) {
	if g.site.severed.Load() {
		g.site.Close(link)
		return
	}
	g.links[link] = true
	g.Handler.LinkUp(link, peer)
}

func (g *gate) LinkDown(link host.Link) {
	delete(g.links, link)
	g.Handler.LinkDown(link)
}

func (g *gate) Tick() {
	if g.site.severed.Load() {
		for link := range g.links {
			g.site.Close(link)
		}
	}
	g.Handler.Tick()
}
