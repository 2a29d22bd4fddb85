// Package embedded runs a Tideline node inside a Go program.
//
// The node is the same one that `tideline serve` runs, and can be in a swarm with
// those. The program talks to it through the usual [client.Client], over a pipe in
// memory, so no port is opened for clients unless the program serves [Node.Handler].
//
// A swarm is set up once, with [NewSwarm], [Enroll] and [Init], or with the commands
// `tideline swarm new`, `swarm enroll` and `init`, which do the same.
//
// Unlike `tideline serve`, this package leaves the Go runtime's settings alone. On a
// small machine with much data, set GOMEMLIMIT, and GOMAXPROCS to 8 even on one core,
// so that a compaction cannot keep a request waiting.
package embedded

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/server/console"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/metrics"
)

// NewSwarm makes a swarm's certificate authority in dir. Whoever has dir can enroll a depot.
func NewSwarm(dir string) error { return credential.NewSwarm(dir) }

// Enroll lets a depot into the swarm whose authority is in dir, and returns its credential's file.
func Enroll(dir, name string) (credentialFile string, err error) {
	return filepath.Join(dir, name+".pem"), credential.Enroll(dir, name)
}

// Init writes a swarm's first epoch into an empty data folder. Do it for one depot
// only. Every other starts with an empty folder, and joins through a peer.
func Init(ctx context.Context, dataDir, credentialFile string) error {
	_, err := node.Init(ctx, node.InitConfig{DataDir: dataDir, CredentialFile: credentialFile})
	return err
}

// Config describes a node. Its fields mean what the flags of `tideline serve` do.
type Config struct {
	DataDir        string
	CredentialFile string
	// Listen is the address for peers, such as ":7300".
	Listen string
	// Advertise is the address at which peers reach this node, if it is not Listen.
	Advertise string
	// Peers are other nodes' addresses. Any one that is live is enough.
	Peers []string
	// Upstreams, if there are any, make the node a leaf of those, which needs none of the three above. See docs/leaves.md.
	Upstreams []string
	// Pace is the time between a leaf's updates, and zero means 5 s, or 1 s at a partial leaf. MonthlyBudgetBytes is the traffic that it keeps within, if not zero.
	Pace               time.Duration
	MonthlyBudgetBytes int64
	// CompactEvery is the time between epochs. Zero means an hour, and less than zero only on request.
	CompactEvery time.Duration
	// The link's capacity, by which bulk transfers are paced. Zero means unknown, since only the operator can know it. Set
	// it on a link that a return can fill; journal/32-who-gets-the-uplink.md and journal/46-a-long-path.md measure parts of
	// the gain.
	UplinkBytesPerSec, DownlinkBytesPerSec int64
	// NoVote keeps the node from becoming a voter, so that its absence does not count against a majority. It is off because
	// the fewer the voters, the fewer may be lost. Turn it on in a program that is often stopped. The gain has not been
	// measured; journal/08-agreement.md explains the voters.
	NoVote bool
	// NeverPutBack says that this machine and its disk are never put back from a snapshot. Without it, after a reboot, a
	// swarm's only voter and a home that is cut off wait for [client.Client.Vouch]. It is off because one that was put
	// back could fork its swarm, or grant a key twice. See journal/381-a-witness-outside-the-disk.md.
	NeverPutBack bool
	// Log is [slog.Default] if it is nil.
	Log *slog.Logger
}

// Node is a running node. It is safe for concurrent use.
type Node struct {
	inner   *node.Node
	handler http.Handler
	client  *client.Client
	close   func() error
}

// Start opens the data folder and sets the node going. With an empty folder the node
// must first join, and the client's requests wait for that for [client.DefaultRetryFor].
func Start(cfg Config) (*Node, error) {
	if cfg.Pace != 0 && (cfg.Pace < leaf.LeastPace || cfg.Pace > leaf.LongestPace) || cfg.MonthlyBudgetBytes < 0 {
		return nil, errors.New("embedded: Config.Pace is from 100 ms to 24 hours, and the budget cannot be negative")
	}
	if cfg.Listen == "" && len(cfg.Upstreams) == 0 {
		return nil, errors.New("embedded: Config.Listen must name an address for peers")
	}
	if cfg.Log == nil {
		cfg.Log = slog.Default()
	}
	if cfg.CompactEvery == 0 {
		cfg.CompactEvery = time.Hour
	}
	inner, err := node.Start(node.Config{
		DataDir: cfg.DataDir, CredentialFile: cfg.CredentialFile,
		Listen: cfg.Listen, Advertise: cfg.Advertise, Seeds: cfg.Peers,
		Leaf:         leaf.Options{Upstreams: cfg.Upstreams, Pace: cfg.Pace, MonthlyBytes: cfg.MonthlyBudgetBytes},
		CompactEvery: max(cfg.CompactEvery, 0), NoVote: cfg.NoVote, NeverPutBack: cfg.NeverPutBack, Log: cfg.Log, Release: "embedded",
		UplinkBytesPerSec: cfg.UplinkBytesPerSec, DownlinkBytesPerSec: cfg.DownlinkBytesPerSec,
	})
	if err != nil {
		return nil, err
	}
	meter := metrics.New(inner, "embedded", cfg.Log)
	options := httpapi.Options{Metrics: meter.Handler(), Refused: meter.Refused, Console: console.Handler(), Log: cfg.Log}
	if len(cfg.Upstreams) > 0 {
		options.Leaf = inner
	}
	server := httpapi.New(meter.Backend(), options)
	pipes := newPipeListener()
	transport := &http.Transport{DialContext: pipes.dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true}

	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var serveErr error
	running.Go(func() { meter.Run(ctx) })
	running.Go(func() { serveErr = server.Serve(ctx, pipes) })
	return &Node{
		inner:   inner,
		handler: server,
		client:  client.New("http://localhost", client.WithHTTPClient(&http.Client{Transport: transport})),
		close: sync.OnceValue(func() error {
			transport.CloseIdleConnections()
			stop()
			running.Wait()
			return errors.Join(serveErr, inner.Close())
		}),
	}, nil
}

// Client calls this node.
func (n *Node) Client() *client.Client { return n.client }

// Handler is the node's HTTP API, console and metrics. It asks for no token, so
// whoever reaches it is an admin, and it answers only to a loopback name. Stop
// serving it before closing the node.
func (n *Node) Handler() http.Handler { return n.handler }

// PeerAddr is the address on which the node listens for peers.
func (n *Node) PeerAddr() string { return n.inner.PeerAddr() }

// Close stops the node, after a moment for requests in flight. Every write that was
// answered is on disk whether or not Close is called.
func (n *Node) Close() error { return n.close() }
